//! The reservation policy counts only money that a payment can reach, and only reservations that are open.

use std::fs;

use serde_json::Value;

use crate::ledger::closes::{close_channel, wait_for_payout};
use crate::payments::prepared_funds::list_open_reservations;
use crate::support::network::{DEPOSIT_CENTS, Network, Node, get_text};
use crate::support::process::{Exit, Process, assert_contains, wait_until};

/// Runs `prepare` at `payer` with one past purchase at the address `vendor`.
fn run_prepare(network: &Network, payer: usize, vendor: &str, options: &[&str]) -> Exit {
    let path = network.directory.path().join("purchases.csv");
    fs::write(&path, format!("address,amount\n{vendor},2.00\n")).unwrap();
    let arguments = ["prepare", "--purchases", path.to_str().unwrap()];
    network.nodes[payer].run(&[&arguments, options].concat())
}

/// Returns the cents that `payer` has prepared at `vendor`.
pub fn prepare_at(network: &Network, [payer, vendor]: [usize; 2]) -> i64 {
    let exit = run_prepare(network, payer, &network.nodes[vendor].get_address(), &["--json"]);
    let result = exit.expect_code(0).parse_json();
    result["results"][0]["available_cents"].as_i64().expect("the vendor is in the plan")
}

fn list_phases(node: &Node) -> Vec<Value> {
    let list = node.run_json(&["reservation", "list"]);
    list.as_array().unwrap().iter().map(|it| it["phase"].clone()).collect()
}

/// Node 0 has reserved 20.00 through node 1 at node 3, which is off. Returns the reservation's id.
fn start_with_absent_vendor() -> (Network, String) {
    let mut network = Network::start(4, &[[0, 1], [1, 2], [1, 3]]);
    let address = network.nodes[3].get_address();
    let reservation = network.nodes[0].run_json(&["reservation", "open", &address, "20.00"]);
    network.nodes[3].kill();
    (network, get_text(&reservation["id"]))
}

#[test]
fn reservation_on_a_closed_channel_is_neither_payable_nor_in_the_budget() {
    let (mut network, _) = start_with_absent_vendor();
    network.start_ledger();
    close_channel(&network, [0, 1], &[]);
    for ends in [[0, 1], [1, 0]] {
        wait_for_payout(&network, ends);
    }
    network.open_channel([0, 1]);
    let payer = &network.nodes[0];
    wait_until("the new channel can pay", || payer.run_json(&["balance"])["payable_cents"] != 0);
    // The budget of 15.00 is less than the old reservation.
    let amount = format!("{}c", DEPOSIT_CENTS - 3000);
    payer.run_json(&["pay", &network.nodes[1].get_address(), &amount]);
    assert_eq!(list_phases(payer), ["closing"]);
    let payable_cents = payer.run_json(&["balance"])["payable_cents"].as_i64().unwrap();
    assert!(payable_cents <= 3000, "payable_cents is {payable_cents}");
    assert!(prepare_at(&network, [0, 2]) > 0);
}

#[test]
fn payment_takes_prepared_money_beside_a_close_that_cannot_finish() {
    let (network, id) = start_with_absent_vendor();
    let (payer, reserved_cents) = (&network.nodes[0], prepare_at(&network, [0, 2]));
    let _close = Process::spawn(payer.create_command(&["reservation", "close", &id]));
    wait_until("the close has started", || list_phases(payer).contains(&"closing".into()));
    network.pay_invoice(0, 1, &format!("{}c", payer.get_balance() + reserved_cents / 2));
}

#[test]
fn payment_takes_prepared_money_beside_a_channel_out_of_reach() {
    let mut network = Network::start(4, &[[0, 1], [1, 2], [2, 3]]);
    let reserved_cents = prepare_at(&network, [1, 3]);
    network.nodes[0].kill();
    wait_until("one channel is out of reach", || {
        network.nodes[1].run_json(&["balance"])["payable_cents"].as_i64().unwrap() <= DEPOSIT_CENTS
    });
    let amount = format!("{}c", DEPOSIT_CENTS - reserved_cents / 2);
    let (_, invoice) = network.nodes[2].create_invoice(&amount, "");
    network.nodes[1].run_json(&["pay", &invoice, "--quote"]);
    network.nodes[1].run_json(&["pay", &invoice]);
}

#[test]
fn quote_counts_a_reservation_only_while_its_later_relay_answers() {
    let mut network = Network::start(5, &[[0, 1], [1, 3], [3, 2]]);
    let reserved_cents = prepare_at(&network, [0, 2]);
    let amount = format!("{}c", DEPOSIT_CENTS - reserved_cents / 2);
    let (_, invoice) = network.nodes[1].create_invoice(&amount, "");
    network.nodes[3].kill();
    network.nodes[0].run(&["pay", &invoice, "--quote"]).expect_code(3);
    assert_eq!(network.nodes[0].run_json(&["balance"])["releasable_cents"], 0);
    network.nodes[3].start();
    let payer = &network.nodes[0];
    wait_until("the path answers", || {
        payer.run(&["pay", &invoice, "--quote", "--json"]).parse_json()["failure"].is_null()
    });
    payer.run_json(&["pay", &invoice]);
}

#[test]
fn saved_payment_reopens_a_reservation_whose_money_it_did_not_use() {
    let network = Network::start_line(3);
    let (payer, reserved_cents) = (&network.nodes[0], prepare_at(&network, [0, 2]));
    network.pay_invoice(0, 1, &format!("{}c", payer.get_balance() - 50));
    wait_until("the reservation is open again", || {
        list_open_reservations(payer).iter().any(|it| it["available_cents"] == reserved_cents)
    });
}

#[test]
fn repeated_preparation_follows_the_reservation_that_is_opening() {
    let mut network = Network::start_line(3);
    let vendor = network.nodes[2].get_address();
    network.nodes[2].kill();
    let [first, second] = [(); 2].map(|()| {
        let exit = run_prepare(&network, 0, &vendor, &["--json", "--timeout=1"]);
        exit.expect_code(4).parse_json()["plan"]["reservations"].clone()
    });
    assert_eq!(second, first);
    assert_eq!(second[0]["existing_cents"], 0);
    assert_eq!(list_phases(&network.nodes[0]), ["opening"]);
    let dry_run = run_prepare(&network, 0, &vendor, &["--dry-run"]).expect_code(0);
    assert_contains(&dry_run.stdout, "opening");
}

#[test]
fn preparation_fails_if_the_budget_has_room_for_no_past_payee() {
    let (network, _) = start_with_absent_vendor();
    network.pay_invoice(0, 1, "70.00");
    let exit = run_prepare(&network, 0, &network.nodes[2].get_address(), &[]).expect_code(3);
    assert_contains(&exit.stdout, "has no room for 1 of your past payees");
}

#[test]
fn batch_takes_prepared_money_beside_a_channel_out_of_reach() {
    let mut network = Network::start(6, &[[0, 1], [1, 2], [2, 3], [2, 4], [2, 5]]);
    let reserved_cents = prepare_at(&network, [1, 3]);
    network.nodes[0].kill();
    let payer = &network.nodes[1];
    wait_until("one channel is out of reach", || {
        payer.run_json(&["balance"])["payable_cents"].as_i64().unwrap() <= DEPOSIT_CENTS
    });
    // The free balance in reach covers either row, but not both.
    let row_cents = (DEPOSIT_CENTS - reserved_cents / 2) / 2;
    let rows = [4, 5].map(|index| {
        let address = network.nodes[index].get_address();
        format!("{address},{}.{:02}\n", row_cents / 100, row_cents % 100)
    });
    let path = network.directory.path().join("list.csv");
    fs::write(&path, format!("address,amount\n{}", rows.concat())).unwrap();
    let arguments = ["pay-all", path.to_str().unwrap(), "--batch", "one"];
    wait_until("the dry run finds both recipients", || {
        payer.run(&[&arguments[..], &["--dry-run"]].concat()).code == Some(0)
    });
    payer.run(&arguments).expect_code(0);
}

#[test]
fn preparation_adds_to_a_small_reservation_that_is_opening() {
    let mut network = Network::start_line(3);
    let vendor = network.nodes[2].get_address();
    network.nodes[2].kill();
    let payer = &network.nodes[0];
    let arguments = ["reservation", "open", &vendor, "1.00", "--timeout=300"];
    let _open = Process::spawn(payer.create_command(&arguments));
    wait_until("the reservation is opening", || list_phases(payer) == ["opening"]);
    let [first, second] = [(); 2].map(|()| {
        let exit = run_prepare(&network, 0, &vendor, &["--json", "--timeout=1"]);
        exit.expect_code(4).parse_json()["plan"]["reservations"].clone()
    });
    let added_cents = first[0]["amount_cents"].as_i64().unwrap();
    assert!(added_cents >= 200, "amount_cents is {added_cents} for a purchase of 200");
    assert_eq!(second, first);
}
