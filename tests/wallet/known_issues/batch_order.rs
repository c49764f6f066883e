//! Batches whose rows compete for a channel.

use std::fs;
use std::time::Duration;

use rustix::process::Signal;

use crate::network::Network;

#[test]
#[should_panic(expected = "the dry run failed, and the batch was paid")]
fn dry_run_agrees_with_a_batch_whose_recipients_answer_in_another_order() {
    // On a loaded machine a pause may end before the quotes start.
    for _ in 0..3 {
        let network = Network::start(5, &[[2, 1], [2, 3], [1, 0], [3, 0], [3, 4]]);
        for (payer, payee, amount) in [(2, 1, "50.00"), (0, 3, "100.00")] {
            network.nodes[payer].run_json(&["pay", &network.nodes[payee].get_address(), amount]);
        }
        // Node 4 is reached only through node 3, whose channel the other row takes if it comes first.
        let [first, second] = [0, 4].map(|index| network.nodes[index].get_address());
        let path = network.directory.path().join("list.csv");
        fs::write(&path, format!("address,amount\n{first},90.00\n{second},50.00\n")).unwrap();
        let codes = [(4, "--dry-run"), (0, "--timeout=30")].map(|(paused_index, option)| {
            let process = network.nodes[paused_index].get_process();
            process.send_signal(Signal::STOP);
            let arguments = ["pay-all", path.to_str().unwrap(), "--batch=one", option];
            let mut command = network.nodes[2].create_command(&arguments);
            let output = std::thread::spawn(move || command.output().unwrap());
            std::thread::sleep(Duration::from_millis(1500));
            process.send_signal(Signal::CONT);
            output.join().unwrap().status.code()
        });
        assert_ne!(codes, [Some(3), Some(0)], "the dry run failed, and the batch was paid");
    }
}
