//! Facts that earlier releases did not store (`journal/version-1-loss.md`, `journal/unused-channel-close.md`).

use meshpay_protocol::text::Contact;
use meshpay_runtime::model::derive_payment_ids;

use crate::closes::{close_channel, find_channel};
use crate::compatibility::{VERSION_1_LOST, unpack_town, wait_for_history_state};
use crate::network::{DEPOSIT_CENTS, Network, Node};
use crate::repeats::erase_history;

const VERSION_3_UNUSED: &[u8] = include_bytes!("../releases/version-3-unused.tar.gz");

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
fn unused_channel_of_version_3_is_paid_out_at_the_second_ends_visit() {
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

/// See `journal/forced-batch-of-version-2.md`.
#[test]
#[should_panic(expected = "the batch pays its recipient once")]
fn forced_batch_finds_a_payment_with_an_id_of_version_2_after_a_disk_loss() {
    let mut network = Network::start_line(3);
    let (path, address) =
        (network.directory.path().join("list.csv"), network.nodes[2].get_address());
    std::fs::write(&path, format!("address,amount\n{address},2\n")).unwrap();
    let key = address.parse::<Contact>().unwrap().key;
    // Release 0.2 derived the id from the name with its typographic apostrophe.
    let id = derive_payment_ids("batch", key, 0, "lucia’s-aid")[1].to_string();
    network.nodes[0].run_json(&["pay", &address, "2.00", "--id", &id]);
    erase_history(&mut network);
    network.nodes[0].run_json(&[
        "pay-all",
        path.to_str().unwrap(),
        "--batch=Lucia’s aid",
        "--force",
    ]);
    assert_eq!(
        network.get_idle_balances()[2],
        DEPOSIT_CENTS + 200,
        "the batch pays its recipient once"
    );
}
