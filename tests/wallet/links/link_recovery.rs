//! A link carries payments again after a fault.

use meshpay_protocol::Identity;

use crate::support::link::Link;
use crate::support::network::Network;
use crate::support::process::wait_until;

#[test]
fn link_recovers_from_a_corrupted_key_in_its_handshake() {
    let mut network = Network::start_line(3);
    let link = Link::insert(&mut network, [1, 2]);
    network.nodes[2].kill();
    let key = Identity::from_seed(&network.nodes[2].home.read_seed().unwrap()).key();
    link.corrupt_next_frame(&key.0);
    network.nodes[2].start();
    wait_until("a frame is corrupted", || !link.is_corruption_pending());
    network.wait_until_idle();
    assert_eq!(network.pay_invoice(0, 2, "1.00")["status"], "saved");
}
