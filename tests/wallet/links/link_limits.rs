//! A socket on the test's own loopback network that sets up links with many keys.

use std::net::UdpSocket;
use std::sync::mpsc::{TryRecvError, channel};
use std::time::Duration;

use meshpay_base::NodeKind;
use meshpay_protocol::Identity;
use meshpay_protocol::codec::{decode, encode, hash};

use crate::links::impersonation::{FRAME, HELLO, Hello, PREFIX, Sender};
use crate::support::network::Network;
use crate::support::process::{retry_interrupted, wait_until};

/// One more than the links of a phone.
const KEY_COUNT: u8 = 129;

/// Sends a keep-alive for each key that has one in `datagrams`, and answers the node's hellos.
fn exchange_datagrams(socket: &UdpSocket, identities: &[Identity], datagrams: &mut [Vec<u8>]) {
    let get_sender = |index: u8| -> Sender {
        (identities[usize::from(index)].key(), NodeKind::Kiosk, false, None)
    };
    let mut buffer = [0; 1500];
    for index in 0..KEY_COUNT {
        let hello = (PREFIX, HELLO, get_sender(index), [index; 8], None, false);
        socket.send(&encode::<Hello>(&hello)).ok();
        socket.send(&datagrams[usize::from(index)]).ok();
        while let Ok(length) = retry_interrupted(|| socket.recv(&mut buffer)) {
            if let Ok((_, HELLO, (key, ..), echo, Some((session, _)), _)) =
                decode::<Hello>(&buffer[..length])
            {
                let (index, sender) = (usize::from(session[0]), get_sender(session[0]));
                let digest = hash("link-hello", &(sender, key, [session, echo]));
                let proof = Some((echo, identities[index].sign(&digest)));
                socket.send(&encode::<Hello>(&(PREFIX, HELLO, sender, session, proof, true))).ok();
                datagrams[index] = encode(&(PREFIX, FRAME, session, echo, Vec::<u8>::new()));
            }
        }
    }
}

#[test]
#[ignore = "slow"]
fn socket_with_all_links_of_a_phone_does_not_exclude_its_channel_peer() {
    let mut network = Network::start_line(2);
    network.nodes[0].kill();
    let target = network.nodes[1].home.read_config().unwrap().udp_listen.unwrap();
    let socket = UdpSocket::bind((target.ip(), 0)).unwrap();
    socket.connect(target).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(4))).unwrap();
    let (_stop_sender, stop_receiver) = channel::<()>();
    std::thread::spawn(move || {
        let identities = Vec::from_iter((0..KEY_COUNT).map(|it| Identity::from_seed(&[it; 32])));
        let mut datagrams = vec![Vec::new(); identities.len()];
        while stop_receiver.try_recv() == Err(TryRecvError::Empty) {
            exchange_datagrams(&socket, &identities, &mut datagrams);
        }
    });
    let payer_address = network.nodes[0].home.read_config().unwrap().udp_listen.unwrap();
    wait_until("the socket has all links", || {
        let status = network.nodes[1].run_json(&["status"])["node"].take();
        let links = status["links"].as_array().unwrap();
        links.iter().filter(|link| link["address"] != payer_address.to_string()).count() == 128
    });
    network.nodes[0].start();
    wait_until("the payer has a link", || {
        !network.nodes[0].run_json(&["status"])["node"]["links"].as_array().unwrap().is_empty()
    });
    assert_eq!(network.pay_invoice(0, 1, "1.00")["status"], "saved");
}
