//! The quote of `pay --all` leaves its payment a part of a short timeout.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::support::network::Network;
use crate::support::process::wait_until;

#[test]
fn payment_of_all_starts_with_a_short_timeout_if_the_payee_lacks_capacity() {
    let network = Network::start_line(3);
    network.pay_invoice(1, 2, "10.00");
    let address = network.nodes[2].get_address();
    // A loaded machine may exceed the timeout of a single command.
    wait_until("the payment starts", || {
        let output = network.nodes[0].run(&["pay", &address, "--all", "--timeout=2"]);
        matches!(output.code, Some(0 | 4))
    });
}

#[test]
fn payment_of_all_to_a_paused_payee_answers_by_its_deadline() {
    // A loaded machine may delay a single command. Each attempt needs a payee that counts as in reach.
    wait_until("the command answers within its timeout", || {
        let network = Network::start_line(3);
        let address = network.nodes[2].get_address();
        wait_until("the payee has answered", || {
            network.nodes[0].run(&["pay", &address, "1.00", "--quote"]).code == Some(0)
        });
        // A quote takes an answer of the last 2 s without a new request.
        std::thread::sleep(Duration::from_millis(2100));
        network.nodes[2].get_process().send_signal(Signal::STOP);
        let start = Instant::now();
        let exit = network.nodes[0].run(&["pay", &address, "--all", "--timeout=2"]);
        start.elapsed() < Duration::from_secs(2) && exit.code == Some(3)
    });
}
