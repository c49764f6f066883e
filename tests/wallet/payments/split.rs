//! Payments that need several routes.

use crate::cli::outcomes::wipe_store;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, PAYMENT_ID, get_text};

const PAYER: usize = 0;
const PAYEE: usize = 4;

/// Payer and payee each have a channel with each of three kiosks, and uneven balances in them.
fn start_network() -> Network {
    let network =
        Network::start(5, &[[0, 1], [0, 2], [0, 3], [1, 4], [2, 4], [3, 4], [1, 2], [2, 3]]);
    for (payer, payee, amount) in [(PAYER, 1, "7.77"), (3, PAYER, "3.33"), (2, PAYEE, "11.11")] {
        let payment = network.pay_invoice(payer, payee, amount);
        assert_eq!(payment["part_count"], 1);
    }
    network.wait_until_idle();
    network
}

#[test]
fn wallet_pays_its_whole_balance_less_the_quoted_fee() {
    let network = start_network();
    let payer = &network.nodes[PAYER];
    // The payee makes room for all of it.
    network.pay_invoice(PAYEE, 2, "50.00");
    let (before, address) = (network.get_idle_balances(), network.nodes[PAYEE].get_address());
    let quote = payer.run_json(&["pay", &address, "--all", "--quote"]);
    assert_eq!(network.get_idle_balances(), before);
    let payment = payer.run_json(&["pay", &address, "--all"]);
    assert_eq!(payment["amount_cents"], quote["amount_cents"]);
    assert_eq!(payment["fee_cents"], quote["fee_cents"]);
    let (after, fee_cents) = (network.get_idle_balances(), payment["fee_cents"].as_i64().unwrap());
    assert_eq!((after[PAYER], after[PAYEE]), (0, before[PAYEE] + before[PAYER] - fee_cents));
    payer.run(&["receipt", "verify", &get_text(&payment["receipt"])]).expect_code(0);
}

#[test]
fn wallet_receives_its_whole_inbound_capacity_on_one_invoice() {
    let network = start_network();
    let payee = &network.nodes[PAYEE];
    let max_cents = 3 * DEPOSIT_CENTS - 1111;
    assert_eq!(payee.run_json(&["balance"])["max_receivable_cents"], max_cents);
    let (_, too_large) = payee.create_invoice(&format!("{}c", max_cents + 1), "");
    let exit = network.nodes[PAYER].run(&["pay", &too_large, "--json"]).expect_code(3);
    assert_eq!(exit.parse_json()["failure"]["party"], "payee", "{}", exit.stdout);

    let (id, invoice) = payee.create_invoice(&format!("{max_cents}c"), "");
    let payment = network.nodes[PAYER].run_json(&["pay", &invoice]);
    assert!(payment["part_count"].as_u64() >= Some(3), "{payment}");
    assert_eq!(payee.run_json(&["status", &id, "--wait"])["status"], "paid");
    network.wait_until_idle();
    assert_eq!(payee.run_json(&["balance"])["max_receivable_cents"], 0);
}

#[test]
fn wallet_pays_what_it_says_it_can_send() {
    let network = Network::start(4, &[[0, 1], [0, 2], [1, 3], [2, 3]]);
    let (payer, address) = (&network.nodes[0], network.nodes[3].get_address());
    // The quote teaches the payer the fees, if no table has yet.
    payer.run_json(&["pay", &address, "--all", "--quote"]);
    let max_cents = payer.run_json(&["balance"])["max_sendable_cents"].as_i64().unwrap();
    assert_eq!(max_cents, 2 * (DEPOSIT_CENTS - FEE_CENTS));
    let exit = payer.run(&["pay", &address, &format!("{}c", max_cents + 1)]).expect_code(3);
    crate::support::process::assert_contains(&exit.stdout, "with the relays' fee of");
    assert_eq!(payer.run_json(&["pay", &address, &format!("{max_cents}c")])["part_count"], 2);
    assert_eq!(network.get_idle_balances()[0], 0);
}

#[test]
fn second_request_for_the_whole_balance_reports_the_first_payment() {
    let mut network = Network::start_line(2);
    let address = network.nodes[1].get_address();
    let arguments = ["pay", &address, "--all", "--id", PAYMENT_ID];
    let repeat_arguments = [&arguments[..], &["--repeat"]].concat();
    let payer = &network.nodes[0];
    payer.run(&repeat_arguments).expect_error(1, "no payment has id");
    let payment = payer.run_json(&arguments);
    assert_eq!(payer.run_json(&arguments), payment);
    network.pay_invoice(1, 0, "1.00");
    assert_eq!(payer.run_json(&arguments), payment);
    assert_eq!(payer.run_json(&repeat_arguments), payment);

    network.pay_invoice(0, 1, "1.00");
    network.wait_until_idle();
    wipe_store(&mut network.nodes[0]);
    assert_eq!(network.get_idle_balances()[0], 0);
    network.nodes[0].run(&arguments).expect_error(4, "cannot know");
}
