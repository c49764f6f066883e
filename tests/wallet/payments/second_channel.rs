//! A second channel that cannot carry a payment does not keep it from prepared money.

use std::fs;

use crate::payments::prepared_funds::list_open_reservations;
use crate::payments::reachable_funds::prepare_at;
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network};
use crate::support::process::{Process, TIMEOUT, assert_contains, wait_until};

/// Node 1 has channels with 0 and 2, and has prepared through 2. Returns an amount that its channel
/// with 2 covers only with that money.
fn start_prepared_network() -> (Network, String) {
    let network = Network::start_line(4);
    let cents = DEPOSIT_CENTS - prepare_at(&network, [1, 3]) / 2;
    (network, format!("{}.{:02}", cents / 100, cents % 100))
}

#[test]
fn short_payment_takes_prepared_money_after_a_reboot_with_a_channel_peer_off() {
    let (mut network, amount) = start_prepared_network();
    let (_, invoice) = network.nodes[2].create_invoice(&amount, "");
    network.nodes[0].kill();
    network.nodes[1].kill();
    network.nodes[1].start();
    let payer = &network.nodes[1];
    wait_until("the quote passes", || payer.run(&["pay", &invoice, "--quote"]).code == Some(0));
    let payment = payer.run(&["pay", &invoice, "--json", "--timeout=4"]).parse_json();
    assert_ne!(payment["status"], "failed", "{payment}");
    payer.wait_for_payment_status(payment["id"].as_str().unwrap(), "saved");
}

#[test]
fn payment_takes_prepared_money_right_after_a_channel_peer_stops() {
    // On a loaded machine the mesh may detect the stop before the payment starts.
    for _ in 0..3 {
        let (mut network, amount) = start_prepared_network();
        let (_, invoice) = network.nodes[2].create_invoice(&amount, "");
        network.pay_invoice(1, 0, "0.01");
        network.nodes[0].kill();
        let payment =
            network.nodes[1].run(&["pay", &invoice, "--json", "--timeout=3"]).parse_json();
        assert_ne!(payment["status"], "failed", "{payment}");
        network.nodes[1].wait_for_payment_status(payment["id"].as_str().unwrap(), "saved");
    }
}

#[test]
fn payment_takes_prepared_money_while_its_lock_waits_for_a_stopped_peer() {
    let mut network = Network::start(5, &[[1, 2], [1, 3], [2, 3], [3, 4]]);
    let amount = format!("{}c", DEPOSIT_CENTS - prepare_at(&network, [2, 4]) / 2);
    let (_, invoice) = network.nodes[3].create_invoice(&amount, "");
    network.nodes[1].kill();
    network.nodes[2].run_json(&["pay", &invoice]);
}

#[test]
fn quote_and_payment_take_prepared_money_beside_a_channel_without_a_route() {
    let (network, amount) = start_prepared_network();
    let (_, invoice) = network.nodes[2].create_invoice(&amount, "");
    network.nodes[1].run_json(&["pay", &invoice, "--quote"]);
    assert_eq!(list_open_reservations(&network.nodes[1]).len(), 1);
    network.nodes[1].run_json(&["pay", &invoice]);
}

#[test]
fn batch_takes_prepared_money_beside_a_channel_without_a_route() {
    let (network, amount) = start_prepared_network();
    let (path, address) =
        (network.directory.path().join("list.csv"), network.nodes[2].get_address());
    fs::write(&path, format!("address,amount\n{address},{amount}\n")).unwrap();
    for option in ["--dry-run", "--timeout=30"] {
        let arguments = ["pay-all", path.to_str().unwrap(), "--batch=one", option];
        network.nodes[1].run(&arguments).expect_code(0);
    }
}

#[test]
fn short_payment_takes_prepared_money_beside_a_channel_without_a_route() {
    let (network, amount) = start_prepared_network();
    let (_, invoice) = network.nodes[2].create_invoice(&amount, "");
    let payment = network.nodes[1].run(&["pay", &invoice, "--json", "--timeout=5"]).parse_json();
    assert_ne!(payment["status"], "failed", "{payment}");
    network.nodes[1].wait_for_payment_status(payment["id"].as_str().unwrap(), "saved");
}

#[test]
#[ignore = "slow"]
fn competing_rows_take_prepared_money_beside_a_channel_without_a_route() {
    // A search gives up after half of its timeout. With the second timeout that is later than the end
    // of `wait_for_exit`, so the reservations must be closed while the searches run.
    [30, 3 * TIMEOUT.as_secs()].into_iter().for_each(pay_competing_rows);
}

fn pay_competing_rows(timeout_s: u64) {
    let network = Network::start(7, &[[0, 1], [1, 2], [2, 3], [2, 4], [2, 5], [2, 6]]);
    prepare_at(&network, [1, 6]);
    prepare_at(&network, [1, 3]);
    let reservations = list_open_reservations(&network.nodes[1]);
    let cents =
        reservations.iter().map(|it| it["available_cents"].as_u64().unwrap()).sum::<u64>() * 9 / 10;
    // The free balance covers one row, and each other row needs another reservation.
    let balance = network.nodes[1].run_json(&[
        "pay",
        &network.nodes[2].get_address(),
        "--all",
        "--quote",
    ])["amount_cents"]
        .as_u64()
        .unwrap();
    network.pay_invoice(1, 2, &format!("{}c", balance - 2 * cents + 10));
    let rows = [4, 5, 2].map(|index| {
        // A quote can time out while the mesh has yet to locate its payee.
        network.pay_invoice(1, index, "0.01");
        format!("{},{}.{:02}\n", network.nodes[index].get_address(), cents / 100, cents % 100)
    });
    let path = network.directory.path().join("list.csv");
    fs::write(&path, format!("address,amount\n{}", rows.concat())).unwrap();
    for option in ["--dry-run", &format!("--timeout={timeout_s}")] {
        let arguments = ["pay-all", path.to_str().unwrap(), "--batch=one", option];
        let mut command = Process::spawn(network.nodes[1].create_command(&arguments));
        assert_eq!(command.wait_for_exit(), Some(0), "{option}: {}", command.get_log());
    }
}

#[test]
fn purchase_takes_the_money_prepared_at_its_vendor_beside_a_channel_without_a_route() {
    let (network, amount) = start_prepared_network();
    let (_, invoice) = network.nodes[3].create_invoice(&amount, "");
    network.nodes[1].run_json(&["pay", &invoice, "--quote"]);
    network.nodes[1].run_json(&["pay", &invoice]);
}

#[test]
#[ignore = "slow"]
fn invoice_that_excludes_the_only_live_channel_fails_as_refused() {
    // On a loaded machine the mesh may detect the stop before the payment starts.
    for _ in 0..5 {
        let mut network = Network::start(3, &[[0, 1], [0, 2]]);
        let address = network.nodes[2].get_address();
        [0, 2].into_iter().for_each(|index| network.nodes[index].kill());
        network.nodes[2].start();
        let (_, invoice) = network.nodes[2].create_invoice("3.00", "");
        network.start_ledger();
        network.open_channel([1, 2]);
        network.nodes[0].start();
        network.wait_until_idle();
        wait_until("the payer knows both routes", || {
            network.nodes[1].run(&["pay", &address, "150.00", "--quote"]).code == Some(0)
        });
        network.nodes[0].kill();
        let payment = network.nodes[1].run(&["pay", &invoice, "--json"]).parse_json();
        assert_ne!(
            payment["failure"]["reason"], "timeout",
            "the failure hid the payee's refusal: {payment}"
        );
    }
}

#[test]
#[ignore = "slow"]
fn payment_of_all_uses_the_live_route_after_a_relay_stops() {
    // On a loaded machine the mesh may detect the stop before the quote starts.
    for _ in 0..3 {
        let mut network = Network::start(4, &[[1, 2], [2, 3], [1, 0], [0, 3]]);
        let address = network.nodes[3].get_address();
        wait_until("the payer knows both routes", || {
            network.nodes[1].run(&["pay", &address, "150.00", "--quote"]).code == Some(0)
        });
        network.nodes[0].kill();
        let payment = network.nodes[1].run_json(&["pay", &address, "--all"]);
        assert_eq!(payment["amount_cents"], DEPOSIT_CENTS - FEE_CENTS, "{payment}");
    }
}

#[test]
fn payment_of_all_warns_of_the_money_that_it_leaves() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    network.nodes[0].kill();
    for options in [&["--quote"][..], &["--json"]] {
        let exit = network.nodes[1].run(&[&["pay", &address, "--all"], options].concat());
        assert_contains(
            &exit.expect_code(0).stderr,
            "--all leaves 100.00 in this wallet, because the channels in reach cannot carry more",
        );
    }
    let address = network.nodes[1].get_address();
    wait_until("the payee has the payment", || network.nodes[2].is_idle());
    let exit = network.nodes[2].run(&["pay", &address, "--all", "--json"]).expect_code(0);
    let expected = format!("Payment {}\n", exit.parse_json()["id"].as_str().unwrap());
    assert_eq!(exit.stderr, expected, "a payment of the whole balance has no warning");
}

#[test]
fn quote_that_needs_prepared_money_is_refused_if_its_invoice_excludes_the_only_route() {
    let mut network = Network::start(6, &[[0, 1], [1, 2], [2, 3], [4, 5]]);
    let (_, invoice) = network.nodes[4].create_invoice("99.00", "");
    network.nodes[5].kill();
    network.start_ledger();
    network.open_channel([2, 4]);
    network.kill_ledger();
    assert!(prepare_at(&network, [1, 3]) > 100);
    let (payer, address) = (&network.nodes[1], network.nodes[4].get_address());
    wait_until("the payer knows the route", || {
        payer.run(&["pay", &address, "10.00", "--quote"]).code == Some(0)
    });
    // On a loaded machine the echo replies may arrive too late for the second search.
    let is_refused = (0..5).any(|_| {
        let quote = payer.run(&["pay", &invoice, "--quote", "--json"]).expect_code(3).parse_json();
        quote["failure"]["reason"] == "refused"
    });
    assert!(is_refused, "no quote named the payee's refusal");
}

#[test]
#[ignore = "slow"]
fn quote_counts_prepared_money_right_after_a_channel_peer_stops() {
    // On a loaded machine the mesh may detect the stop before the quote starts.
    for _ in 0..3 {
        let mut network = Network::start(5, &[[1, 2], [2, 3], [2, 4], [1, 0], [0, 4]]);
        let amount = format!("{}c", DEPOSIT_CENTS - prepare_at(&network, [1, 3]) / 2);
        let (_, invoice) = network.nodes[4].create_invoice(&amount, "");
        network.pay_invoice(1, 0, "0.01");
        network.nodes[0].kill();
        let codes =
            ["--quote", "--json"].map(|it| network.nodes[1].run(&["pay", &invoice, it]).code);
        assert_eq!(codes, [Some(0), Some(0)], "the quote and its payment succeed");
    }
}

#[test]
#[ignore = "slow"]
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

#[test]
#[ignore = "slow"]
fn payment_to_a_full_channel_keeps_the_prepared_reservation() {
    let mut network = Network::start(5, &[[0, 1], [1, 2], [2, 3]]);
    // Node 4 can receive 10.00.
    network.start_ledger();
    let [relay, payee] = [2, 4].map(|index| network.nodes[index].get_address());
    network.run_ledger_command(&["fund", &relay, "10.00"]);
    network.run_ledger_command(&["fund", &payee, "90.00"]);
    network.nodes[2].run_json(&["channel", "open", &payee, "10.00", "--peer-deposit", "90.00"]);
    network.nodes[4].run_json(&["channel", "open", &relay, "90.00", "--peer-deposit", "10.00"]);
    network.nodes[2].run_json(&["channel", "sync"]);
    network.kill_ledger();
    network.wait_until_idle();
    let amount = format!("{}c", DEPOSIT_CENTS - prepare_at(&network, [1, 3]) / 2);
    let payer = &network.nodes[1];
    let reservations = list_open_reservations(payer);
    let (_, invoice) = network.nodes[4].create_invoice(&amount, "");
    payer.run(&["pay", &invoice]).expect_code(3);
    assert_eq!(list_open_reservations(payer), reservations, "the failed payment closed one");
}

#[test]
#[ignore = "slow"]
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
