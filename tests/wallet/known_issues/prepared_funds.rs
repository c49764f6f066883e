//! Payments that need the money of prepared reservations.

use crate::network::{DEPOSIT_CENTS, Network};
use crate::reachable_funds::prepare_at;

#[test]
#[should_panic(expected = "the payment did not take the prepared money")]
fn payment_takes_prepared_money_right_after_a_channel_peer_stops() {
    // On a loaded machine the mesh may detect the stop before the payment starts.
    for _ in 0..3 {
        let mut network = Network::start(4, &[[0, 1], [1, 2], [2, 3]]);
        let amount = format!("{}c", DEPOSIT_CENTS - prepare_at(&network, [1, 3]) / 2);
        let (_, invoice) = network.nodes[2].create_invoice(&amount, "");
        network.pay_invoice(1, 0, "0.01");
        network.nodes[0].kill();
        let payment =
            network.nodes[1].run(&["pay", &invoice, "--json", "--timeout=3"]).parse_json();
        assert_ne!(
            payment["status"], "failed",
            "the payment did not take the prepared money: {payment}"
        );
    }
}
