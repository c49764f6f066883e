//! The quotas of neighbors that have no credential.

use meshpay_base::NodeKind;
use meshpay_mesh::{Carry, DropReason, Message};

use crate::network::{LEDGER, Network, create_message, get_credential, get_key};

const BUSY_PHONE: usize = 2;
const QUIET_PHONE: usize = 3;

/// Kiosks 0 and 1, and `phone_count` uncertified phones at kiosk 0.
fn create_network(phone_count: usize, has_channels: bool, is_udp: bool) -> Network {
    let mut network = Network::new(&format!("KK{}", "P".repeat(phone_count)));
    network.is_drained_at_once = is_udp;
    network.connect(0, 1);
    for phone in 2..2 + phone_count {
        network.uncertified_nodes.push(phone);
        network.reboot(phone);
        if has_channels {
            network.meshes[0].add_peer(get_key(phone), NodeKind::Phone);
        }
        network.connect(0, phone);
    }
    network.run_for_ms(10_000);
    network
}

/// Sends kiosk 1 a load of 10 kB/s from the busy phone, and of 400 B/s from the quiet one, for 40 s.
/// Returns how many messages each has lost.
fn count_lost_messages(network: &mut Network) -> [usize; 2] {
    for index in 0..1000 {
        network.send(BUSY_PHONE, create_message(1, &[BUSY_PHONE as u8; 400]));
        if index % 25 == 0 {
            network.send(QUIET_PHONE, create_message(1, &[QUIET_PHONE as u8; 400]));
        }
        network.run_for_ms(40);
    }
    network.run_for_ms(2000);
    [(BUSY_PHONE, 1000), (QUIET_PHONE, 40)].map(|(phone, sent_count)| {
        sent_count - network.iter_deliveries(1).filter(|it| it.1[0] == phone as u8).count()
    })
}

#[test]
fn busy_channel_peer_loses_no_message() {
    assert_eq!(count_lost_messages(&mut create_network(2, true, true)), [0, 0]);
}

#[test]
fn busy_stranger_is_limited_and_displaces_no_other() {
    let [busy_count, quiet_count] = count_lost_messages(&mut create_network(2, false, true));
    assert!(busy_count > 500, "{busy_count}");
    assert_eq!(quiet_count, 0);
}

/// With a `retry_count` of 0, the two kinds of messages are one flood.
#[test]
fn repeats_beyond_the_quota_displace_no_newer_message_of_their_source() {
    for (retry_count, expects_loss) in [(0, true), (1, false), (100, false)] {
        let mut network = create_network(1, false, true);
        let carry = Some(Carry { retry_count, ..Carry::default() });
        for index in 0..1000u16 {
            let create_payload = |marker| [&[marker; 398][..], &index.to_le_bytes()].concat();
            network.send(BUSY_PHONE, Message { carry, ..create_message(1, &create_payload(0)) });
            if index % 25 == 0 {
                network.send(BUSY_PHONE, create_message(1, &create_payload(1)));
            }
            network.run_for_ms(40);
        }
        network.run_for_ms(2000);
        let delivered_count = network.iter_deliveries(1).filter(|it| it.1[0] == 1).count();
        assert_eq!(delivered_count < 40, expects_loss, "{delivered_count} at {retry_count}");
    }
}

#[test]
fn channel_peers_that_flood_share_one_quota() {
    let mut network = create_network(8, true, false);
    for _ in 0..400 {
        (2..10).for_each(|phone| network.send(phone, create_message(1, &[0; 1000])));
        network.run_for_ms(100);
    }
    let refused_count =
        network.meshes[0].get_statistics().drop_counts.get_count(DropReason::RateLimit);
    assert!(refused_count > 1600, "{refused_count}");
}

/// Without a channel, a neighbor cannot tell a busy vendor from a flood. A credential lifts the limit.
#[test]
fn busy_stranger_loses_no_message_once_it_has_a_credential() {
    let mut network = create_network(2, false, true);
    let certification = (Some(get_key(LEDGER)), Some(get_credential(BUSY_PHONE, NodeKind::Phone)));
    network.meshes[BUSY_PHONE].set_certification(network.now, certification);
    network.drain_outputs(BUSY_PHONE);
    assert_eq!(count_lost_messages(&mut network), [0, 0]);
}
