//! A node inside another program: this one, and the examples in Python and Kotlin. The Kotlin
//! example needs `kotlinc`, `java` and Debian's `libjna-java`.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, LazyLock, Mutex, mpsc};
use std::time::{Duration, Instant};

use meshpay_base::{LinkId, LinkKind};
use meshpay_protocol::PaymentId;
use meshpay_protocol::ledger::ChannelList;
use meshpay_runtime::link::{LinkEvent, Radio, RadioDriver, RadioError, RadioEvents};
use meshpay_runtime::model::{ErrorCode, PayRequest, PaymentStatus, Wait};
use meshpay_runtime::{Config, EmbeddedNode, Home, HomeError, RunError, Seed};

use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node};
use crate::support::process::{Exit, Process, wait_until};

const JNA_JAR: &str = "/usr/share/java/jna.jar";
const BINDINGS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/crates/bindings");
/// Keeps a receipt from reaching an example before it has stopped.
const FRAME_DELAY: Duration = Duration::from_millis(150);

/// A frame, and when to write it.
type DelayedFrame = (Instant, Vec<u8>);

/// The examples' link, from the town's side. A link's id is its connection's index.
#[derive(Default)]
struct TcpRadio {
    writers: Mutex<Vec<mpsc::Sender<DelayedFrame>>>,
    events: Arc<RadioEvents>,
}

impl Radio for TcpRadio {
    fn send_frame(&self, link: u32, bytes: Vec<u8>) -> Result<(), RadioError> {
        self.writers.lock().unwrap()[link as usize]
            .send((Instant::now() + FRAME_DELAY, bytes))
            .ok();
        self.events.push_event(LinkEvent::Drained { link: LinkId(link), frame_count: 1 });
        Ok(())
    }

    fn reset_links(&self) -> Result<(), RadioError> {
        panic!("the gateway's storage has failed");
    }

    fn stop_scanning(&self, _check_in_delay_ms: u64) -> Result<(), RadioError> {
        Ok(())
    }

    fn start_scanning(&self) -> Result<(), RadioError> {
        Ok(())
    }
}

impl TcpRadio {
    /// Returns when the connection ends.
    fn serve_connection(&self, link: LinkId, mut stream: TcpStream) {
        stream.set_nodelay(true).unwrap();
        let (mut output, (sender, receiver)) =
            (stream.try_clone().unwrap(), mpsc::channel::<DelayedFrame>());
        self.writers.lock().unwrap().push(sender);
        std::thread::spawn(move || {
            for (time, frame) in receiver {
                std::thread::sleep(time.saturating_duration_since(Instant::now()));
                output.write_all(&[&(frame.len() as u16).to_be_bytes(), &frame[..]].concat()).ok();
            }
        });
        let (kind, mtu_bytes, mut header) = (LinkKind::Radio, 244, [0; 2]);
        self.events.push_event(LinkEvent::LinkUp { link, kind, mtu_bytes });
        while stream.read_exact(&mut header).is_ok() {
            let mut bytes = vec![0; u16::from_be_bytes(header).into()];
            if stream.read_exact(&mut bytes).is_ok() {
                self.events.push_event(LinkEvent::Frame { link, bytes });
            }
        }
        self.events.push_event(LinkEvent::LinkDown { link });
    }
}

/// Starts a node with two drivers: UDP to `neighbor`, and TCP at the returned address.
fn start_gateway(directory: &Path, neighbor: &Node) -> (EmbeddedNode, SocketAddr) {
    let address = neighbor.home.read_config().unwrap().udp_listen.unwrap();
    let config = format!("udp_listen = '{}:7600'\nneighbors = ['{address}']", address.ip());
    let (home, radio) = (Home::new(directory), Arc::<TcpRadio>::default());
    home.create_without_key(&ChannelList::default()).unwrap();
    let driver = RadioDriver { radio: radio.clone(), events: radio.events.clone() };
    let node =
        EmbeddedNode::start(home, config.parse().unwrap(), Some(Seed::new([9; 32])), || driver);
    let listener = TcpListener::bind((address.ip(), 0)).unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for (index, stream) in (0..).zip(listener.incoming()) {
            radio.serve_connection(LinkId(index), stream.unwrap());
        }
    });
    (node.unwrap(), address)
}

/// Builds the library and its foreign sources once, and returns their directory.
pub fn generate_bindings() -> &'static Path {
    static DIRECTORY: LazyLock<PathBuf> = LazyLock::new(|| {
        let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join("bindings");
        let mut command = Command::new(format!("{BINDINGS_DIRECTORY}/generate"));
        Exit::run(command.arg(&directory).arg("dev")).expect_code(0);
        directory
    });
    &DIRECTORY
}

/// Waits for the example's line that starts with `label`, and returns the rest of it.
fn read_line(example: &mut Process, label: &str) -> String {
    let find_line = |log: String| {
        log.lines().find_map(|line| Some(line.strip_prefix(label)?.trim().to_owned()))
    };
    wait_until(&format!("the example prints {label:?}"), || {
        find_line(example.get_log()).is_some() || example.has_failed()
    });
    find_line(example.get_log()).expect("the example has failed")
}

/// Acts as the town of an example, which pays node 2 through nodes 0 and 1.
fn check_example(mut command: Command) {
    let mut network = Network::start_line(3);
    network.start_ledger();
    let [peer, relay, payee] = &network.nodes[..] else { panic!("expected three nodes") };
    let directory = network.directory.path();
    let (_gateway, gateway_address) = start_gateway(&directory.join("gateway"), relay);
    let ledger = peer.get_ledger_address();
    command.arg(directory.join("app")).args([ledger, gateway_address].map(|it| it.to_string()));
    command.args([peer, payee].map(Node::get_address));
    let mut example = Process::spawn(command);

    network.run_ledger_command(&["fund", &read_line(&mut example, "address"), "50.00"]);
    wait_until("the peer has accepted the channel", || {
        let channels = peer.run_json(&["channel", "sync"]);
        channels.as_array().unwrap().iter().filter(|it| it["phase"] == "open").count() == 2
    });
    assert_eq!(read_line(&mut example, "payment"), "SAVED");
    payee.run_json(&["pay", &read_line(&mut example, "invoice")]);
    assert_eq!(read_line(&mut example, "received"), "100");
    assert_eq!(read_line(&mut example, "stopping at"), "COMMITTED");
    let receipt = read_line(&mut example, "restarted SAVED");
    let verdict = payee.run_json(&["receipt", "verify", &receipt, "--payee", &payee.get_address()]);
    assert_eq!(verdict["receipt"]["amount_cents"], 400);
    assert_eq!(read_line(&mut example, "balance"), (5000 - 550 - 4 * FEE_CENTS).to_string());
    assert_eq!(example.wait_for_exit(), Some(0));
    assert!(!example.get_log().contains("Exception in thread"), "{}", example.get_log());
    wait_until("the payee is idle", || payee.is_idle());
    assert_eq!(payee.get_balance(), DEPOSIT_CENTS + 550 - 2 * FEE_CENTS);
}

#[test]
#[ignore = "builds the bindings, and needs python3"]
fn python_example_pays_receives_and_restarts_in_mid_payment() {
    let mut command = Command::new("python3");
    command
        .env("PYTHONPATH", generate_bindings())
        .arg(format!("{BINDINGS_DIRECTORY}/examples/wallet.py"));
    check_example(command);
}

#[test]
#[ignore = "builds the bindings, and needs Kotlin and JNA"]
fn kotlin_example_pays_receives_and_restarts_in_mid_payment() {
    let directory = generate_bindings();
    let jar = directory.join("wallet.jar");
    let mut compiler = Command::new("kotlinc");
    compiler.arg(directory.join("uniffi")).arg(format!("{BINDINGS_DIRECTORY}/examples/Wallet.kt"));
    compiler.args(["-classpath", JNA_JAR, "-nowarn", "-include-runtime", "-d"]).arg(&jar);
    Exit::run(compiler.env("JAVA_OPTS", "-Xmx2g")).expect_code(0);
    let mut command = Command::new("java");
    command.arg(format!("-Djna.library.path={}", directory.display()));
    command.arg("-Djna.boot.library.name=jnidispatch.system");
    command
        .arg(format!("-Djna.boot.library.path=/usr/lib/{}-linux-gnu/jni", std::env::consts::ARCH));
    command.args(["-classpath", &format!("{}:{JNA_JAR}", jar.display()), "WalletKt"]);
    check_example(command);
}

#[test]
fn embedded_node_starts_again_on_its_home_and_port_and_serves_no_http() {
    let mut network = Network::start_line(2);
    network.nodes[0].kill();
    let (home, address) = (&network.nodes[0].home, network.nodes[1].get_address());
    let config: Config = home.read_config().unwrap();
    let start_node =
        || EmbeddedNode::start(home.clone(), config.clone(), None, || None::<RadioDriver>);
    for index in 0..3 {
        let node = start_node().unwrap();
        assert!(matches!(start_node(), Err(RunError::Home(HomeError::InUse(_)))));
        assert!(TcpStream::connect(config.api_listen).is_err());
        let request = PayRequest {
            amount_cents: Some(100),
            wait: Some(Wait::Final),
            ..PayRequest::new(PaymentId([index; 16]), &address)
        };
        let payment = node.start_call(async |wallet| wallet.create_payment(request).await)();
        assert_eq!(payment.unwrap().status, PaymentStatus::Saved);
        let wallet = node.get_wallet();
        let mut events = wallet.subscribe_events();
        node.stop().unwrap();
        while events.wait_for_event().is_some() {}
        assert_eq!(wallet.subscribe_events().wait_for_event(), None);
        let executor = tokio::runtime::Builder::new_current_thread().build().unwrap();
        assert_eq!(executor.block_on(wallet.get_info()).unwrap_err().code, ErrorCode::Unavailable);
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let caught_signals = status.lines().find_map(|line| line.strip_prefix("SigCgt:\t")).unwrap();
    assert_eq!(u64::from_str_radix(caught_signals, 16).unwrap() & (1 << (libc::SIGTERM - 1)), 0);
    network.nodes[0].start();
    assert_eq!(network.get_idle_balances(), [DEPOSIT_CENTS - 300, DEPOSIT_CENTS + 300]);
}

#[test]
#[ignore = "builds the bindings, and needs python3"]
fn every_route_is_a_method_of_the_bindings() {
    let (node, directory) = crate::support::network::start_single_node(|_| {});
    let body = crate::api::http::send_request(&node, "GET", "/openapi.json", "").body;
    let document: serde_json::Value = serde_json::from_str(&body).unwrap();
    let routes = document["paths"].as_object().unwrap().values();
    let operations = routes.flat_map(|route| route.as_object().unwrap().values());
    let mut command = Command::new("python3");
    command.env("PYTHONPATH", generate_bindings());
    command.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/wallet/api/operations.py"));
    command.arg(directory.path().join("app"));
    command.args(operations.map(|operation| operation["operationId"].as_str().unwrap()));
    Exit::run(&mut command).expect_code(0);
}
