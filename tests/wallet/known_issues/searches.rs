//! Route searches of a payer with two channels.

use crate::network::{DEPOSIT_CENTS, Network};
use crate::prepared_funds::list_open_reservations;
use crate::process::wait_until;
use crate::reachable_funds::prepare_at;

#[test]
#[should_panic(expected = "the failed payment left no reservation")]
fn payment_without_a_route_keeps_the_prepared_reservation() {
    // Node 4 answers echo requests, and has no channel.
    let network = Network::start(5, &[[0, 1], [1, 2], [2, 3]]);
    let prepared_cents = prepare_at(&network, [1, 3]);
    // The relay's funding limit then admits no replacement of the reservation.
    network.pay_invoice(2, 3, &format!("{}c", DEPOSIT_CENTS - 2 * prepared_cents));
    let (payer, address) = (&network.nodes[1], network.nodes[4].get_address());
    assert_eq!(list_open_reservations(payer).len(), 1);
    let amount = format!("{}c", DEPOSIT_CENTS - prepared_cents / 2);
    // On a loaded machine the echo replies may arrive too late for a close.
    for _ in 0..3 {
        payer.run(&["pay", &address, &amount, "--timeout=10"]).expect_code(3);
        let mut phases = Vec::new();
        wait_until("a reservation is open or has failed", || {
            let list = payer.run_json(&["reservation", "list"]);
            phases = list.as_array().unwrap().iter().map(|it| it["phase"].clone()).collect();
            phases.iter().any(|phase| phase == "open" || phase == "failed")
        });
        assert!(phases.contains(&"open".into()), "the failed payment left no reservation");
    }
}
