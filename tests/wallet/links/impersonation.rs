//! A device on the test's own loopback network that claims the vendor's address.

use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, LinkKind, NodeKind};
use meshpay_mesh::interception::{LinkMessage, Received};
use meshpay_mesh::{Mesh, MeshConfig};
use meshpay_protocol::codec::{decode, encode, hash};
use meshpay_protocol::{Credential, Identity, NodeKey, Signature};

use crate::support::network::Network;
use crate::support::process::{retry_interrupted, wait_until};

pub const PREFIX: [u8; 3] = *b"MP\x06";
pub const FRAME: u8 = 0;
pub const HELLO: u8 = 2;
const LINK: LinkId = LinkId(0);

type Session = [u8; 8];
pub type Sender = (NodeKey, NodeKind, bool, Option<Credential>);
pub type Hello = ([u8; 3], u8, Sender, Session, Option<(Session, Signature)>, bool);

/// Sets up a UDP link to `target` with a new key, and says in its mesh hello that it is `victim`. It
/// acknowledges and drops everything while the returned count of the target's hellos exists.
fn start_impersonator(target: SocketAddr, victim: Address) -> Arc<AtomicUsize> {
    let (socket, identity) =
        (UdpSocket::bind((target.ip(), 0)).unwrap(), Identity::from_seed(&rand::random()));
    socket.connect(target).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let sender: Sender = (identity.key(), NodeKind::Phone, false, None);
    let (session, mut buffer) = ([7; 8], [0; 1500]);
    socket.send(&encode::<Hello>(&(PREFIX, HELLO, sender, session, None, false))).unwrap();
    let length = retry_interrupted(|| socket.recv(&mut buffer)).unwrap();
    let (_, _, (key, ..), echo, ..): Hello = decode(&buffer[..length]).unwrap();
    let signature = identity.sign(&hash("link-hello", &(sender, key, [session, echo])));
    socket
        .send(&encode::<Hello>(&(PREFIX, HELLO, sender, session, Some((echo, signature)), true)))
        .unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(20))).unwrap();

    let mut mesh = Mesh::new(MeshConfig::new(identity, NodeKind::Phone), [0; 32], Instant(0));
    mesh.set_hello(victim, NodeKind::Phone);
    mesh.handle_link_up(Instant(0), LINK, LinkKind::Radio, 1200);
    let (hello_count, start) = (Arc::new(AtomicUsize::new(0)), std::time::Instant::now());
    let shared_count = Arc::downgrade(&hello_count);
    std::thread::spawn(move || {
        while let Some(hello_count) = shared_count.upgrade() {
            let now = Instant(0) + start.elapsed();
            mesh.handle_timeout(now);
            let frame = mesh.poll_frame(now).map(|frame| frame.bytes).unwrap_or_default();
            socket.send(&encode(&(PREFIX, FRAME, session, echo, frame))).ok();
            mesh.handle_link_drained(now, LINK, 1);
            if let Ok(length) = retry_interrupted(|| socket.recv(&mut buffer))
                && let Ok((.., frame)) =
                    decode::<([u8; 4], [Session; 2], Vec<u8>)>(&buffer[..length])
            {
                let mut messages = mesh.intercept_frame(now, LINK, &frame);
                messages.retain(|it| matches!(it, Received::Link(LinkMessage::Hello { .. })));
                hello_count.fetch_add(messages.len(), Ordering::Relaxed);
            }
        }
    });
    hello_count
}

#[test]
fn hello_with_the_vendors_address_fails_no_payment() {
    let network = Network::start(4, &[[0, 1], [1, 3]]);
    let vendor: meshpay_protocol::text::Contact = network.nodes[3].get_address().parse().unwrap();
    let hello_counts = [0, 1, 2].map(|index| {
        let target = network.nodes[index].home.read_config().unwrap().udp_listen.unwrap();
        start_impersonator(target, vendor.key.to_address())
    });
    wait_until("every impersonator has a link", || {
        hello_counts.iter().all(|count| count.load(Ordering::Relaxed) > 0)
    });
    for _ in 0..10 {
        assert_eq!(network.pay_invoice(0, 3, "1.00")["status"], "saved");
    }
    network.wait_until_idle();
}
