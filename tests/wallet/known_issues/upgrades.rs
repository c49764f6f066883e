//! Facts that earlier releases did not store (`journal/bugs/version-1-loss.md`, `journal/bugs/unused-channel-close.md`).

use crate::ledger::closes::{close_channel, find_channel};
use crate::support::network::Node;
use crate::upgrade::compatibility::{VERSION_1_LOST, unpack_town, wait_for_history_state};

const VERSION_3_UNUSED: &[u8] = include_bytes!("../upgrade/releases/version-3-unused.tar.gz");

#[test]
#[should_panic(expected = "the node knows of its loss")]
fn loss_under_version_1_is_found_although_its_payments_sum_to_zero() {
    let (mut network, _) = unpack_town(VERSION_1_LOST);
    network.start_ledger();
    network.nodes.iter_mut().for_each(Node::start);
    assert_eq!(wait_for_history_state(&network.nodes[3]), "lost", "the node knows of its loss");
}

#[test]
#[should_panic(expected = "one close pays the channel out")]
fn unused_channel_of_version_3_is_paid_out_at_the_second_ends_sync() {
    let (mut network, _) = unpack_town(VERSION_3_UNUSED);
    network.start_ledger();
    [0, 2].into_iter().for_each(|index| network.nodes[index].start());
    let close_and_get_phase = |ends| {
        close_channel(&network, ends, &[]);
        for index in [0, 2, 0, 2, 2] {
            network.nodes[index].run_json(&["channel", "sync"]);
        }
        find_channel(&network, 2, 0)["phase"].clone()
    };
    let [first_phase, second_phase] = [[0, 2], [2, 0]].map(close_and_get_phase);
    assert_eq!(second_phase, "closed");
    assert_eq!(first_phase, "closed", "one close pays the channel out");
}
