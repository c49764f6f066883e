use std::cell::RefCell;
use std::sync::{Mutex, mpsc};

use futures_util::FutureExt;

use super::*;

const NAME: &str = "ledger.test:7400";
const FAILOVER: Failover =
    Failover { delay: Duration::from_millis(1), lookup_timeout: Duration::from_secs(600) };

type Answer = io::Result<Vec<SocketAddr>>;

/// Returns a resolver each of whose lookups blocks until the test sends its answer.
fn create_resolver() -> (Resolver, mpsc::Sender<Answer>) {
    let (sender, receiver) = mpsc::channel();
    let receiver = Mutex::new(receiver);
    let look_up = move |_: &str| receiver.lock().unwrap().recv().map_err(io::Error::other)?;
    let (entries, look_up) = (watch::Sender::default(), Arc::new(look_up));
    (Resolver { entries, look_up, min_lookup_interval: Duration::ZERO }, sender)
}

fn list_addresses(ports: impl IntoIterator<Item = u16>) -> Vec<SocketAddr> {
    ports.into_iter().map(|port| ([127, 0, 0, 1], port).into()).collect()
}

/// Returns the ports that were tried. `live_port` answers, and the others are silent or refuse.
async fn reach_port(resolver: &Resolver, live_port: u16, is_silent: bool) -> Vec<u16> {
    let ports = RefCell::new(Vec::new());
    let attempt = |_, address: SocketAddr| {
        ports.borrow_mut().push(address.port());
        async move {
            match address.port() == live_port {
                true => Ok(()),
                false if is_silent => std::future::pending().await,
                false => Err(()),
            }
        }
    };
    resolver.try_addresses(&[NAME], FAILOVER, attempt).await.unwrap();
    ports.into_inner()
}

#[tokio::test]
async fn every_address_is_tried_and_the_last_good_one_needs_no_name_server() {
    for (live_port, is_silent) in (1..=4).flat_map(|port| [(port, false), (port, true)]) {
        let (resolver, answers) = create_resolver();
        answers.send(Ok(list_addresses(1..=4))).unwrap();
        resolver.wait_for_address(NAME, FAILOVER.lookup_timeout).await.unwrap();
        let ports = reach_port(&resolver, live_port, is_silent).await;
        assert!(ports.starts_with(&Vec::from_iter(1..=live_port)), "{ports:?}");
        assert_eq!(reach_port(&resolver, live_port, is_silent).await[0], live_port);
        for answer in [Err(io::ErrorKind::NotFound.into()), Ok(Vec::new())] {
            let mut lookup = Box::pin(resolver.look_up_addresses(NAME));
            assert!(lookup.as_mut().now_or_never().is_none());
            answers.send(answer).unwrap();
            assert!(lookup.await.is_err());
            assert_eq!(reach_port(&resolver, live_port, is_silent).await[0], live_port);
        }
    }
}

#[tokio::test]
async fn new_address_is_tried_in_the_call_that_finds_the_old_one_dead() {
    for is_silent in [false, true] {
        let (resolver, answers) = create_resolver();
        answers.send(Ok(list_addresses([1]))).unwrap();
        resolver.look_up_addresses(NAME).await.unwrap();
        let mut call = Box::pin(reach_port(&resolver, 2, is_silent));
        assert!(call.as_mut().now_or_never().is_none());
        answers.send(Ok(list_addresses([2]))).unwrap();
        assert_eq!(call.await, [1, 2]);
        assert_eq!(resolver.get_addresses(NAME), list_addresses([2]));
    }
}

#[tokio::test]
async fn callers_that_time_out_share_one_lookup_whose_result_is_kept() {
    let (resolver, answers) = create_resolver();
    let failover = Failover { lookup_timeout: Duration::from_millis(1), ..FAILOVER };
    for _ in 0..3 {
        let call = resolver.try_addresses(&[NAME], failover, async |_, _| Ok::<_, ()>(()));
        let errors = call.await.unwrap_err();
        assert!(matches!(errors[..], [AttemptError::Lookup { endpoint: NAME, .. }]), "{errors:?}");
    }
    assert_eq!(Arc::strong_count(&resolver.look_up), 2, "each thread holds one reference");
    answers.send(Ok(list_addresses([1]))).unwrap();
    assert_eq!(reach_port(&resolver, 1, false).await, [1]);
}

#[tokio::test]
async fn silent_name_does_not_delay_another_endpoint() {
    let (resolver, _answers) = create_resolver();
    let call =
        resolver.try_addresses(&[NAME, "127.0.0.1:1"], FAILOVER, async |_, _| Ok::<_, ()>(()));
    assert_eq!(call.now_or_never().unwrap().unwrap().0, "127.0.0.1:1");
}
