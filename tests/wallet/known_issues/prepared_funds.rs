//! Payments that need the money of prepared reservations.

use crate::network::{DEPOSIT_CENTS, Network};
use crate::reachable_funds::prepare_at;

#[test]
#[should_panic(expected = "the payment did not take the prepared money")]
fn payment_takes_prepared_money_beside_a_prepared_channel_without_a_route() {
    let network = Network::start_line(5);
    let amount = format!("{}c", DEPOSIT_CENTS - prepare_at(&network, [2, 4]) / 2);
    prepare_at(&network, [2, 0]);
    network.pay_invoice(1, 2, "50.00");
    let (_, invoice) = network.nodes[3].create_invoice(&amount, "");
    let payment = network.nodes[2].run(&["pay", &invoice, "--json"]).parse_json();
    assert_ne!(payment["status"], "failed", "the payment did not take the prepared money");
}
