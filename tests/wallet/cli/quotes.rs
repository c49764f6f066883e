//! Quotes and dry runs give the verdicts that only the payee or a relay knows.

use std::fs;

use crate::cli::outcomes::wipe_store;
use crate::cli::quoted_fees::{set_relay_fee, wait_for_quote};
use crate::ledger::closes::{close_channel, find_channel, wait_for_payout};
use crate::payments::prepared_funds::list_open_reservations;
use crate::payments::reservations::{start_town_of, trigger_automatic_reservation};
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node, get_text};
use crate::support::process::{Exit, Process, wait_until};

/// Expects the quote and the payment of `invoice` to fail with the same cause.
#[track_caller]
fn expect_refusal(payer: &Node, invoice: &str, expected_reason: &str) {
    let [quote, payment] = ["--quote", "--timeout=8"].map(|option| {
        let answer = payer.run(&["pay", invoice, "--json", option]).expect_code(3).parse_json();
        ["reason", "remedy"].map(|field| get_text(&answer["failure"][field]))
    });
    assert_eq!(quote, payment);
    assert_eq!(quote[0], expected_reason);
}

fn wait_until_resumed(node: &Node) {
    wait_until("the channel has resumed", || {
        node.run_json(&["channel", "list"])[0]["phase"] == "open"
    });
}

fn check_invoice_verdicts(has_reservation: bool) {
    let mut network = start_town_of(3);
    let [payer, kiosk, vendor] = &network.nodes[..] else { unreachable!() };
    payer.run_json(&["reservation", "automatic", "off"]);
    if has_reservation {
        payer.run_json(&["reservation", "open", "Water", "15.00"]);
    }
    let [cancelled, paid, interrupted, replaced] = [(); 4].map(|()| {
        let (id, text) = vendor.create_invoice("1.00", "");
        payer.run_json(&["pay", &text, "--quote"]);
        (id, text)
    });
    vendor.run(&["cancel", &cancelled.0]);
    expect_refusal(payer, &cancelled.1, "invalid_invoice");
    kiosk.run_json(&["pay", &paid.1]);
    expect_refusal(payer, &paid.1, "invoice_taken");

    network.nodes[2].kill();
    network.nodes[2].start();
    wait_until_resumed(&network.nodes[2]);
    let (payer, vendor) = (&network.nodes[0], &network.nodes[2]);
    let replacement = vendor.run_json(&["invoice", "1.00", "--replaces", &replaced.0]);
    vendor.run(&["status", &interrupted.0, "--wait"]).expect_code(3);
    expect_refusal(payer, &interrupted.1, "invalid_invoice");
    expect_refusal(payer, &replaced.1, "invalid_invoice");
    for option in ["--quote", "--timeout=30"] {
        payer.run_json(&["pay", &get_text(&replacement["text"]), option]);
    }

    let lost = vendor.create_invoice("2.00", "").1;
    wipe_store(&mut network.nodes[2]);
    wait_until_resumed(&network.nodes[2]);
    expect_refusal(&network.nodes[0], &lost, "invalid_invoice");
}

#[test]
fn quote_of_a_route_has_the_verdict_of_the_payee() {
    check_invoice_verdicts(false);
}

#[test]
fn quote_of_a_voucher_has_the_verdict_of_the_payee() {
    check_invoice_verdicts(true);
}

#[test]
fn quote_refuses_an_invoice_that_is_checking() {
    let mut network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "15.00"]);
    let (id, invoice) = network.nodes[2].create_invoice("1.00", "");
    // The absent funder may have paid the invoice.
    network.nodes[0].kill();
    network.nodes[2].kill();
    network.nodes[2].start();
    wait_until_resumed(&network.nodes[2]);
    assert_eq!(network.nodes[2].run(&["status", &id, "--json"]).parse_json()["status"], "checking");
    expect_refusal(&network.nodes[1], &invoice, "invalid_invoice");
}

/// Runs `pay-all` on node 0. Each row is the index of a node and its amount.
fn run_batch(network: &Network, rows: &[(usize, &str)], options: &str) -> Exit {
    let path = network.directory.path().join("list.csv");
    let lines = rows
        .iter()
        .map(|&(index, amount)| format!("{},{amount}\n", network.nodes[index].get_address()));
    fs::write(&path, "address,amount\n".to_owned() + &String::from_iter(lines)).unwrap();
    let mut arguments = vec!["pay-all", path.to_str().unwrap(), "--batch=wages"];
    arguments.extend(options.split(' '));
    network.nodes[0].run(&arguments)
}

/// Starts a network of `channels` in which node 1 can send only 40.00 to node 2.
fn start_with_bottleneck(channels: &[[usize; 2]]) -> Network {
    let network = Network::start(5, channels);
    network.nodes[1].run_json(&["pay", &network.nodes[2].get_address(), "60.00"]);
    network.wait_until_idle();
    network
}

const TREE: [[usize; 2]; 4] = [[0, 1], [1, 2], [2, 3], [2, 4]];

#[test]
#[ignore = "slow"]
fn dry_run_fails_rows_that_together_exhaust_a_channel() {
    // The channel leads to a relay, or to a payee that also relays.
    for rows in [[(3, "20.00"), (4, "19.97")], [(2, "20.00"), (4, "19.99")]] {
        let network = start_with_bottleneck(&TREE);
        let exit = run_batch(&network, &rows, "--dry-run").expect_code(3);
        assert_eq!(exit.stderr.matches("would not be paid").count(), 1, "{}", exit.stderr);
        let plan = run_batch(&network, &rows, "--dry-run --json").expect_code(3).parse_json();
        assert_eq!(plan["failures"].as_array().unwrap().len(), 1, "{plan}");
        assert_eq!(plan["failures"][0]["failure"]["reason"], "no_liquidity");
        run_batch(&network, &rows, "--timeout=5").expect_code(3);
    }
}

#[test]
fn dry_run_passes_rows_that_exactly_fill_a_channel() {
    let network = start_with_bottleneck(&TREE);
    for option in ["--dry-run", "--dry-run", "--timeout=30"] {
        run_batch(&network, &[(3, "20.00"), (4, "19.96")], option).expect_code(0);
    }
}

#[test]
fn dry_run_takes_another_route_when_one_is_exhausted() {
    let network = Network::start(5, &[[0, 1], [0, 2], [1, 3], [2, 3], [3, 4]]);
    for option in ["--dry-run", "--timeout=30"] {
        run_batch(&network, &[(3, "90.00"), (4, "90.00")], option).expect_code(0);
    }
}

#[test]
fn batch_counts_all_fees_and_the_reservations_that_it_closes() {
    let network = start_town_of(3);
    assert!(trigger_automatic_reservation(&network) > 0);
    // The reservation's unspent fee returns with its capacity.
    for option in ["--dry-run", "--timeout=30"] {
        run_batch(&network, &[(1, "50.00"), (2, "43.97")], option)
            .expect_error(1, "in fees, and you have 93.98");
    }
    for option in ["--dry-run", "--timeout=30"] {
        run_batch(&network, &[(1, "50.00"), (2, "43.96")], option).expect_code(0);
    }
}

#[test]
fn dry_run_counts_a_release_for_a_quote_that_a_later_one_overtakes() {
    let network = Network::start(5, &TREE);
    assert!(trigger_automatic_reservation(&network) > 0);
    // The first two rows need no release. The last needs no probe, so its quote finishes first.
    for option in ["--dry-run", "--dry-run", "--dry-run", "--timeout=30"] {
        run_batch(&network, &[(3, "10.00"), (4, "10.00"), (1, "73.90")], option).expect_code(0);
    }
    assert_eq!(network.get_idle_balances()[0], 0);
}

#[test]
fn batch_counts_a_reservation_once_if_it_pays_from_it_and_closes_it() {
    let network = start_town_of(3);
    assert!(trigger_automatic_reservation(&network) > 500);
    for option in ["--dry-run", "--timeout=30"] {
        run_batch(&network, &[(2, "5.00"), (1, "90.00")], option)
            .expect_error(1, "needs 95.00 and the relays' fees, and you have 93.98");
    }
    for option in ["--dry-run", "--timeout=30"] {
        run_batch(&network, &[(2, "5.00"), (1, "88.96")], option).expect_code(0);
    }
}

#[test]
#[ignore = "slow"]
fn payment_names_a_channel_that_opened_after_its_start() {
    let mut network = Network::start(3, &[[0, 1]]);
    network.start_ledger();
    let (payer, payee) = (&network.nodes[0], network.nodes[2].get_address());
    let arguments = ["pay", &payee, "20.00", "--timeout=40"];
    let mut payment = Process::spawn(payer.create_command(&arguments));
    wait_until("the payment is pending", || {
        payer.run_json(&["status"])["active_payments"][0]["status"] == "pending"
    });
    network.open_channel([0, 2]);
    assert_eq!(payment.wait_for_exit(), Some(3));
    payment.wait_for_log("opened after this payment began");
    payer.run(&arguments).expect_code(0);
}

/// Prepares a reservation of node 0 at node `vendor`.
fn prepare_at(network: &Network, vendor: usize) {
    let path = network.directory.path().join("purchases.csv");
    let address = network.nodes[vendor].get_address();
    fs::write(&path, format!("address,amount\n{address},2.00\n")).unwrap();
    let payer = &network.nodes[0];
    payer.run_json(&["prepare", "--purchases", path.to_str().unwrap()]);
    wait_until("the vendor answers", || payer.run_json(&["balance"])["releasable_cents"] != 0);
}

#[test]
#[ignore = "slow"]
fn split_row_closes_a_reservation_after_another_row_took_its_balance() {
    // The order of the rows' locks varies between runs.
    for _ in 0..3 {
        let channels = [[0, 1], [0, 2], [1, 3], [2, 3], [1, 4], [2, 4], [1, 5]];
        let network = Network::start(6, &channels);
        prepare_at(&network, 5);
        assert!(network.nodes[0].get_balance() < 19_500);
        for option in ["--dry-run", "--timeout=60"] {
            run_batch(&network, &[(3, "50.00"), (4, "145.00")], option).expect_code(0);
        }
    }
}

#[test]
fn batch_pays_from_a_reservation_before_another_row_closes_it() {
    let mut network = Network::start(4, &[[0, 1], [1, 2], [1, 3]]);
    set_relay_fee(&mut network, 40);
    wait_for_quote(&network.nodes[0], &network.nodes[3].get_address(), "10.00", 40);
    prepare_at(&network, 3);
    // The funds cover the fee of one route and of a voucher, but not of two routes.
    for options in ["--dry-run", "--timeout=30 --parallel=1"] {
        run_batch(&network, &[(2, "98.40"), (3, "1.00")], options).expect_code(0);
    }
}

#[test]
#[ignore = "slow"]
fn close_of_the_last_hop_ends_a_reservation_without_the_ledger() {
    for (closing_index, is_relay_running) in [(1, true), (2, true), (2, false)] {
        let mut network = start_town_of(3);
        network.nodes[0].run_json(&["reservation", "open", "Water", "15.00"]);
        let id = get_text(&find_channel(&network, 2, 1)["id"]);
        if !is_relay_running {
            network.nodes[1].kill();
        }
        network.nodes[closing_index].run(&["channel", "close", &id]);
        let payer = &network.nodes[0];
        wait_until("the reservation is not open", || list_open_reservations(payer).is_empty());
        payer.run(&["pay", "Water", "1.00", "--quote"]).expect_code(3);
    }
}

/// Returns the id and the text of an invoice that node 2 has issued before it reopened its channel.
fn reopen_after_invoice() -> (Network, String, String) {
    let mut network = Network::start_line(3);
    let (id, invoice) = network.nodes[2].create_invoice("3.00", "");
    network.start_ledger();
    close_channel(&network, [2, 1], &[]);
    for ends in [[2, 1], [1, 2]] {
        wait_for_payout(&network, ends);
    }
    network.open_channel([1, 2]);
    network.wait_until_idle();
    let (payer, vendor) = (&network.nodes[0], &network.nodes[2]);
    wait_for_quote(payer, &vendor.get_address(), "1.00", FEE_CENTS);
    (network, id, invoice)
}

#[test]
fn invoice_that_a_reopening_makes_unpayable_expires() {
    let (network, id, invoice) = reopen_after_invoice();
    assert_eq!(network.nodes[2].run(&["status", &id, "--json"]).parse_json()["status"], "expired");
    network.nodes[0].run(&["pay", &invoice]).expect_code(3);
    network.pay_invoice(0, 2, "3.00");
}

#[test]
fn quote_refuses_an_invoice_that_predates_every_open_channel() {
    let (network, id, invoice) = reopen_after_invoice();
    let (payer, vendor) = (&network.nodes[0], &network.nodes[2]);
    expect_refusal(payer, &invoice, "invalid_invoice");
    let replacement = vendor.run_json(&["invoice", "3.00", "--replaces", &id]);
    payer.run_json(&["pay", &get_text(&replacement["text"])]);
}

#[test]
#[ignore = "slow"]
fn quote_of_all_funds_probes_a_route_through_a_phone() {
    let mut network = Network::start(4, &[[0, 3], [3, 2], [2, 1]]);
    let addresses =
        [0, 3].map(|it| network.nodes[it].home.read_config().unwrap().udp_listen.unwrap());
    for (index, neighbor) in [(0, addresses[1]), (3, addresses[0])] {
        let node = &mut network.nodes[index];
        node.kill();
        node.edit_config(|config| config.neighbors.push(neighbor.into()));
        node.start();
    }
    network.wait_until_idle();
    let address = network.nodes[1].get_address();
    let arguments = ["pay", &address, "--all", "--quote"];
    wait_for_quote(&network.nodes[0], &address, "1.00", 2 * FEE_CENTS);
    let quote = network.nodes[0].run_json(&arguments);
    assert_eq!(quote["amount_cents"], DEPOSIT_CENTS - 2 * FEE_CENTS);
    network.nodes[2].kill();
    network.nodes[0].run(&arguments).expect_code(3);
}
