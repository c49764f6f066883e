//! The quote of `pay --all` leaves its payment a part of a short timeout.

use crate::network::Network;
use crate::process::wait_until;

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
