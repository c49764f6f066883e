//! Payments that need the money of prepared reservations.

use crate::payments::prepared_funds::list_open_reservations;
use crate::payments::reachable_funds::prepare_at;
use crate::support::network::{DEPOSIT_CENTS, Network};
use crate::support::process::wait_until;

#[test]
#[ignore = "slow"]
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

#[test]
#[ignore = "slow"]
#[should_panic(expected = "the split did not take the prepared money")]
fn split_takes_prepared_money_beside_a_route_that_carries_a_part() {
    let network = Network::start(5, &[[1, 2], [2, 3], [2, 4], [1, 0], [0, 4]]);
    let amount = format!("{}c", DEPOSIT_CENTS + 1000 - prepare_at(&network, [1, 3]) / 2);
    network.pay_invoice(0, 4, &format!("{}c", DEPOSIT_CENTS - 1000));
    let (_, invoice) = network.nodes[4].create_invoice(&amount, "");
    let payment = network.nodes[1].run(&["pay", &invoice, "--json"]).parse_json();
    assert_ne!(payment["status"], "failed", "the split did not take the prepared money");
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "the preparation waited for a reservation without funds")]
fn preparation_ends_after_the_only_channel_with_a_route_is_spent() {
    let network = Network::start_line(4);
    prepare_at(&network, [1, 3]);
    let payer = &network.nodes[1];
    let address = network.nodes[2].get_address();
    let free_cents =
        payer.run_json(&["pay", &address, "--all", "--quote"])["amount_cents"].as_u64();
    let prepared_cents = list_open_reservations(payer)[0]["available_cents"].as_u64();
    network.pay_invoice(1, 2, &format!("{}c", free_cents.unwrap() + prepared_cents.unwrap() - 10));
    let code = payer.run(&["prepare"]).code;
    assert_ne!(code, Some(4), "the preparation waited for a reservation without funds");
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "the failed payment left no reservation")]
fn payment_over_one_channel_keeps_the_prepared_reservation_if_it_fails() {
    // Node 3 answers echo requests, and has no channel.
    let network = Network::start(4, &[[0, 1], [1, 2]]);
    let prepared_cents = prepare_at(&network, [0, 2]);
    // The relay's funding limit then admits no replacement of the reservation.
    network.pay_invoice(1, 2, &format!("{}c", DEPOSIT_CENTS - 2 * prepared_cents));
    let (payer, address) = (&network.nodes[0], network.nodes[3].get_address());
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
