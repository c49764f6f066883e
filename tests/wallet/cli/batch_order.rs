//! Batches whose rows compete for a channel.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;

use crate::support::network::Network;

/// Returns the exit codes of a dry run and of its batch, each with another recipient paused. The payer
/// has `spare_channel_count` more channels, which lead to no recipient.
fn run_competing_rows(spare_channel_count: usize) -> [Option<i32>; 2] {
    let mut channels = vec![[2, 1], [2, 3], [1, 0], [3, 0], [3, 4]];
    channels.extend((0..spare_channel_count).map(|index| [2, 5 + index]));
    let network = Network::start(5 + spare_channel_count, &channels);
    for (payer, payee, amount) in [(2, 1, "50.00"), (0, 3, "100.00")] {
        network.nodes[payer].run_json(&["pay", &network.nodes[payee].get_address(), amount]);
    }
    // Node 4 is reached only through node 3, whose channel the other row takes if it comes first.
    let [first, second] = [0, 4].map(|index| network.nodes[index].get_address());
    let path = network.directory.path().join("list.csv");
    fs::write(&path, format!("address,amount\n{first},90.00\n{second},50.00\n")).unwrap();
    [(4, "--dry-run"), (0, "--timeout=30")].map(|(paused_index, option)| {
        let process = network.nodes[paused_index].get_process();
        process.send_signal(Signal::STOP);
        let arguments = ["pay-all", path.to_str().unwrap(), "--batch=one", option];
        let mut command = network.nodes[2].create_command(&arguments);
        let output = std::thread::spawn(move || command.output().unwrap());
        std::thread::sleep(Duration::from_millis(1500));
        process.send_signal(Signal::CONT);
        output.join().unwrap().status.code()
    })
}

#[test]
#[ignore = "slow"]
fn dry_run_passes_a_batch_whose_failed_row_fits_if_it_comes_first() {
    // On a loaded machine the paused recipient may answer too late for its quote.
    let has_agreed = (0..5).any(|_| run_competing_rows(0) == [Some(0); 2]);
    assert!(has_agreed, "the dry run or the batch failed");
}

#[test]
#[ignore = "slow"]
fn dry_run_of_a_smaller_batch_is_undecided_if_the_order_of_the_answers_decides_a_row() {
    // On a loaded machine a pause may end before the quotes start, or after they have failed.
    let is_undecided = (0..5).any(|_| run_competing_rows(2) == [Some(4), Some(0)]);
    assert!(is_undecided, "the dry run has never exited with 4 before a paid batch");
}
