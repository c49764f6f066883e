//! A lock toward a channel whose close only the ledger can show.

use std::fs;

use rustix::process::Signal;

use crate::ledger::closes::find_channel;
use crate::recovery::stuck_locks::{
    KIOSK, close_payee_channel, count_locks, sign_undelivered_lock,
};
use crate::support::network::Network;
use crate::support::process::wait_until;

/// `journal/bugs/lock-between-two-restored-lists.md`
#[test]
#[ignore = "slow"]
#[should_panic(expected = "the lock is refunded without the ledger")]
fn relay_refunds_a_lock_toward_a_reopened_channel_between_two_restored_lists() {
    let mut network = Network::start_line(3);
    close_payee_channel(&mut network);
    network.open_channel([KIOSK, 2]);
    network.kill_ledger();
    network.wait_until_idle();
    let _payment = sign_undelivered_lock(&mut network);
    network.nodes[2].kill();
    // Without its witness file, a channel list counts as restored.
    let list_path = network.nodes[2].home.get_channel_list_path();
    for entry in fs::read_dir(list_path.parent().unwrap()).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("channels.witness-") {
            fs::remove_file(entry.path()).unwrap();
        }
    }
    network.nodes[2].start();
    fs::remove_file(network.nodes[KIOSK].home.get_channel_list_path()).unwrap();
    network.nodes[KIOSK].start();
    network.nodes[0].get_process().send_signal(Signal::CONT);
    wait_until("the kiosk has resumed", || {
        [0, 2].iter().all(|peer| find_channel(&network, KIOSK, *peer)["phase"] == "open")
    });
    // The nodes have time to release the lock.
    std::thread::sleep(std::time::Duration::from_secs(10));
    assert_eq!(count_locks(&network, 0, KIOSK), 0, "the lock is refunded without the ledger");
}
