//! One figure for what a wallet owns, and one verdict from the balance, the quote, the dry run and
//! the payment.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::payments::reservations::{start_town_of, trigger_automatic_reservation};
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node, get_text};
use crate::support::process::{Process, assert_contains, wait_until};

/// Returns `fields` of the balance, after checking that its parts add up to its headline figure.
#[track_caller]
pub fn get_figures<const N: usize>(node: &Node, fields: [&str; N]) -> [i64; N] {
    let funds = node.run_json(&["balance"]);
    let parts = funds["parts"].as_array().unwrap().iter();
    let sum: i64 = parts.map(|part| part["amount_cents"].as_i64().unwrap()).sum();
    let headline_cents = funds["owned_cents"].as_i64().or(funds["channel_funds_cents"].as_i64());
    assert_eq!(headline_cents, Some(sum), "{funds}");
    fields.map(|field| funds[field].as_i64().unwrap_or_else(|| panic!("{field}: {funds}")))
}

/// Stops the kiosk of a town of three, and waits until both phones know.
pub fn stop_kiosk(network: &mut Network) {
    network.nodes[1].kill();
    wait_until("the kiosk is out of reach", || {
        [0, 2].iter().all(|&it| get_figures(&network.nodes[it], ["max_receivable_cents"]) == [0])
    });
}

#[test]
#[ignore = "slow"]
fn owned_figure_moves_only_by_what_is_paid_or_received() {
    let mut network = start_town_of(3);
    let get_owned = |node: &Node| get_figures(node, ["channel_funds_cents"])[0] - DEPOSIT_CENTS;
    assert!(trigger_automatic_reservation(&network) > 0);
    let mut expected = -600 - FEE_CENTS;
    assert_eq!([0, 2].map(|it| get_owned(&network.nodes[it])), [expected, 600]);
    assert_contains(&network.nodes[0].run(&["balance"]).stdout, "Automatic reservation ");
    network.nodes[2].run_json(&["pay", &network.nodes[0].get_address(), "60.00"]);
    expected += 6000;
    assert_eq!([0, 2].map(|it| get_owned(&network.nodes[it])), [expected, -5400 - FEE_CENTS]);

    // The link outlives the kiosk by seconds, so these locks are signed or queued, and stay open.
    let kiosk_address = network.nodes[1].get_address();
    network.nodes[1].kill();
    let payer = &network.nodes[0];
    payer.run(&["pay", &kiosk_address, "5.00", "--timeout=1"]).expect_code(3);
    for _ in 0..2 {
        payer.run(&["reservation", "open", &kiosk_address, "7.00", "--timeout=1"]);
        assert_eq!(get_owned(payer), expected);
    }
    let payment = network.pay_invoice(0, 2, "1.00");
    expected -= 100 + payment["fee_cents"].as_i64().unwrap();
    assert_eq!([0, 2].map(|it| get_owned(&network.nodes[it])), [expected, -5300 - FEE_CENTS]);
}

#[test]
#[ignore = "slow"]
fn balance_quote_and_payment_agree_while_the_kiosk_is_off() {
    let mut network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "15.00"]);
    assert_eq!(get_figures(&network.nodes[0], ["max_receivable_cents"]), [DEPOSIT_CENTS]);
    stop_kiosk(&mut network);
    network.nodes[0].run(&["pay", "Water", "--all", "--quote"]).expect_code(3);
    network.nodes[2].run(&["invoice", "18.00"]).expect_error(0, "is out of reach, last heard");
    for has_restarted in [false, true] {
        if has_restarted {
            network.nodes[0].kill();
            network.nodes[0].start();
        }
        let payer = &network.nodes[0];
        wait_until("the vendor is in reach", || {
            payer.run(&["balance"]).stdout.contains(") from reservations\n")
        });
        let peers = &payer.run_json(&["balance"])["peers"];
        let states = [0, 1]
            .map(|it| ["kind", "is_in_reach", "reserved_cents"].map(|field| &peers[it][field]));
        assert_eq!(json!(states), json!([["kiosk", false, 0], [null, true, 1500]]));
        assert!(has_restarted || peers[0]["last_heard_at"].is_u64(), "{peers}");
        let invoice = network.nodes[2].create_invoice("18.00", "").1;
        for option in ["--quote", "--timeout=5"] {
            let exit = payer.run(&["pay", &invoice, option]).expect_code(3);
            assert_contains(&exit.stdout, "15.00 can be paid now. Of your 100.00, 84.98 waits for");
            assert_eq!(
                get_figures(payer, ["channel_funds_cents", "payable_cents"]),
                [DEPOSIT_CENTS, 0]
            );
        }
    }
    let [quote, payment] = ["--quote", "--timeout=30"]
        .map(|option| network.nodes[0].run_json(&["pay", "Water", "15.00", option]));
    assert_eq!([&quote["fee_cents"], &payment["fee_cents"]], [FEE_CENTS; 2]);
}

#[test]
#[ignore = "slow"]
fn quote_and_dry_run_refuse_what_the_payment_refuses() {
    let mut network = start_town_of(3);
    let (payer, vendor) = (&network.nodes[0], &network.nodes[2]);
    let paid = vendor.create_invoice("49.97", "").1;
    payer.run_json(&["pay", &paid]);
    network.wait_until_idle();
    assert_eq!(get_figures(payer, ["payable_cents"]), [4999]);
    let invoice = vendor.run_json(&["invoice", "1.00", "--lifetime=1"]);
    wait_until("the invoice has expired", || {
        payer.run_json(&["status"])["node"]["time"].as_u64() > invoice["expires_at"].as_u64()
    });
    for (arguments, expected_code, expected_reason) in [
        (&["Water", "50.00"][..], 3, json!("no_liquidity")),
        (&["Water", "1.00", "--max-fee=0.01"], 3, json!("fee_too_high")),
        (&[&get_text(&invoice["text"])], 3, json!("invalid_invoice")),
        (&[&paid], 1, Value::Null),
    ] {
        for option in ["--quote", "--timeout=8"] {
            let exit = payer.run(&[&["pay", "--json", option], arguments].concat());
            assert_eq!(
                exit.expect_code(expected_code).parse_json()["failure"]["reason"],
                expected_reason
            );
        }
    }
    network.wait_until_idle();

    let (path, address) = (network.directory.path().join("list.csv"), vendor.get_address());
    let run_batch = |payer: &Node, amount: &str, option: &str| {
        fs::write(&path, format!("address,amount\n{address},{amount}\n")).unwrap();
        payer.run(&["pay-all", path.to_str().unwrap(), "--batch=wages", option])
    };
    for option in ["--dry-run", "--timeout=30"] {
        run_batch(payer, "50.00", option).expect_error(1, "and 0.02 in fees, and you have 50.01");
    }
    run_batch(payer, "49.99", "--dry-run").expect_code(0);
    stop_kiosk(&mut network);
    for option in ["--dry-run", "--timeout=2"] {
        run_batch(&network.nodes[0], "10.00", option).expect_code(3);
    }
}

#[test]
fn switch_of_automatic_reservations_survives_a_restart() {
    let mut network = Network::start_line(2);
    let node = &mut network.nodes[0];
    assert_eq!(node.run_json(&["reservation", "automatic"])["is_enabled"], true);
    node.run_json(&["reservation", "automatic", "off"]);
    node.kill();
    node.start();
    assert_eq!(node.run_json(&["reservation", "automatic"])["is_enabled"], false);
}

#[test]
fn prepared_wallet_pays_with_the_kiosk_off() {
    let mut network = start_town_of(3);
    let (payer, path) = (&network.nodes[0], network.directory.path().join("purchases.csv"));
    let arguments = ["prepare", "--purchases", path.to_str().unwrap()];
    fs::write(&path, "address,amount\nWater,2.50\nBaker,1.00\n").unwrap();
    payer.run(&arguments).expect_error(1, "line 3: address is \"Baker\"");
    // The body exceeds the limit of other requests.
    fs::write(&path, "address,amount\n".to_owned() + &"Water,2.50\n".repeat(200)).unwrap();
    let plan = payer.run_json(&[&arguments[..], &["--dry-run"]].concat())["plan"].clone();
    let planned_cents = plan["reservations"][0]["amount_cents"].as_i64().unwrap();
    assert!((500..=DEPOSIT_CENTS / 4).contains(&planned_cents), "{plan}");
    assert_eq!(payer.run_json(&["reservation", "list"]), json!([]));

    assert_eq!(payer.run_json(&arguments)["results"][0]["available_cents"], planned_cents);
    assert_eq!(payer.run_json(&arguments)["results"], json!([]));
    assert_eq!(get_figures(payer, ["channel_funds_cents"]), [DEPOSIT_CENTS]);
    let room = &network.nodes[2].run_json(&["prepare", "--dry-run"])["plan"]["room"];
    assert_eq!(
        [&room["reserved_cents"], &room["free_cents"]],
        [planned_cents, 8000 - planned_cents]
    );
    stop_kiosk(&mut network);
    network.pay_invoice(0, 2, "2.50");
}

#[test]
fn crossing_proposals_open_one_channel_with_both_deposits() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let addresses = [0, 1].map(|index| network.nodes[index].get_address());
    for (node, address) in network.nodes.iter().zip(&addresses) {
        network.run_ledger_command(&["fund", address, "50.00"]);
        node.run_json(&["channel", "sync"]);
    }
    network.nodes[0].run_json(&["channel", "open", &addresses[1], "30.00"]);
    network.nodes[1].run_json(&["channel", "open", &addresses[0], "20.00"]);
    for index in [0, 1, 0] {
        network.nodes[index].run_json(&["channel", "sync"]);
        assert_eq!(crate::cli::owned::get_owned_cents(&network.nodes[index]), 5000);
        for node in &network.nodes {
            assert!(crate::cli::owned::find_total_cents(node).is_none_or(|cents| cents == 5000));
        }
    }
    assert_eq!(network.get_idle_balances(), [3000, 2000]);
}

#[test]
#[ignore = "slow"]
fn quote_and_balance_test_nodes_that_are_several_links_away() {
    // Node 1 only relays frames.
    let mut network = Network::start(4, &[[0, 2], [2, 3]]);
    let vendor = network.nodes[3].get_address();
    network.nodes[0].run_json(&["reservation", "open", &vendor, "15.00"]);
    network.nodes[3].kill();
    for amount in ["5.00", "20.00"] {
        let quote = network.nodes[0].run(&["pay", &vendor, amount, "--quote", "--json"]);
        assert_eq!(quote.expect_code(3).parse_json()["failure"]["reason"], "timeout");
    }
    for expected_cents in [0, 8500 - 2 * FEE_CENTS] {
        if expected_cents == 0 {
            network.nodes[2].kill()
        } else {
            network.nodes[2].start()
        }
        wait_until(&format!("payable_cents is {expected_cents}"), || {
            get_figures(&network.nodes[0], ["payable_cents"]) == [expected_cents]
        });
    }
}

#[test]
#[ignore = "slow"]
fn customer_learns_that_a_restarted_vendor_waits_for_its_kiosk() {
    let mut network = start_town_of(3);
    network.nodes[0].run_json(&["reservation", "open", "Water", "15.00"]);
    stop_kiosk(&mut network);
    for index in [0, 2] {
        network.nodes[index].kill();
        network.nodes[index].start();
    }
    wait_until("the two have a link", || {
        network.nodes[0].run_json(&["status"])["node"]["statistics"]["link_count"] == 1
    });
    network.nodes[2].run(&["invoice", "1.00"]).expect_error(0, "has restarted, and waits for");
    for option in ["--quote", "--timeout=5"] {
        let exit = network.nodes[0].run(&["pay", "Water", "1.00", option]).expect_code(3);
        assert_contains(&exit.stdout, "in contact with its channel peer. 0.00 can be paid now.");
    }
}

#[test]
#[ignore = "slow"]
fn saved_payment_is_not_owned_while_its_lock_is_still_open() {
    let mut network = start_town_of(4);
    // The payer's secret reaches the payee only after the first relay is off.
    network.nodes[3].get_process().send_signal(Signal::STOP);
    let arguments = ["pay", "Water", "10.00", "--timeout=80"];
    let mut payment = Process::spawn(network.nodes[0].create_command(&arguments));
    wait_until("the lock is forwarded", || {
        get_figures(&network.nodes[2], ["locked_cents"]) == [1000]
    });
    network.nodes[1].kill();
    network.nodes[3].get_process().send_signal(Signal::CONT);
    assert_eq!(payment.wait_for_exit(), Some(0));
    let figures =
        [0, 2].map(|it| get_figures(&network.nodes[it], ["channel_funds_cents", "locked_cents"]));
    let cost_cents = 1000 + 2 * FEE_CENTS;
    assert_eq!(
        figures,
        [[DEPOSIT_CENTS - cost_cents, cost_cents], [2 * DEPOSIT_CENTS + FEE_CENTS, 0]]
    );
}

#[test]
fn crossing_proposal_that_asks_for_more_moves_no_money() {
    let mut network = Network::start(2, &[]);
    network.start_ledger();
    let addresses = [0, 1].map(|index| network.nodes[index].get_address());
    for address in &addresses {
        network.run_ledger_command(&["fund", address, "50.00"]);
    }
    network.nodes[0].run_json(&["channel", "open", &addresses[1], "30.00", "--peer-deposit=25.00"]);
    let exit = network.nodes[1].run(&["channel", "open", &addresses[0], "20.00"]);
    exit.expect_error(0, "accepting one drops the other");
    for index in [0, 1, 0] {
        let channels = network.nodes[index].run_json(&["channel", "sync"]);
        assert_eq!([&channels[0]["phase"], &channels[1]["phase"]], ["proposed"; 2]);
        assert_eq!(get_figures(&network.nodes[index], ["account_cents"]), [5000]);
    }
}
