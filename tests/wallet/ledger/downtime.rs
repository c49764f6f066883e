//! A ledger that was down for weeks.

use std::time::Duration;

use meshpay_protocol::limits::{CLAIM_PERIOD, DISPUTE_WINDOW};

use crate::cli::outcomes::wipe_store;
use crate::ledger::clock::DAY_S;
use crate::ledger::old_ledger::get_path;
use crate::recovery::filings::{
    AMOUNT_CENTS, PAYER, RELAY, VENDOR, get_account_gain, pass_intervals, try_losing_settlement,
};
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node};
use crate::support::process::{build_clock_shim, wait_until};

#[test]
fn close_with_an_old_state_is_answered_after_a_downtime_longer_than_its_window() {
    let mut network = Network::start_line(2);
    network.pay_invoice(0, 1, "10.00");
    network.wait_until_idle();
    network.nodes.iter_mut().for_each(Node::kill);
    network.start_ledger();
    wipe_store(&mut network.nodes[0]);
    network.nodes[0].run_json(&["channel", "sync"]);
    network.nodes[0].run_json(&["channel", "close", "--all", "--force", "--accept-risk"]);
    assert_eq!(network.nodes[0].run_json(&["channel", "sync"])[0]["phase"], "disputed");
    network.nodes[0].kill();

    let (library, downtime) = (build_clock_shim(network.directory.path()), 2 * DISPUTE_WINDOW);
    // The second start has only the stored record of the downtime.
    for options in [&["--accept-clock-jump"][..], &[]] {
        network.start_ledger_with(|command| {
            command.args(options).env("LD_PRELOAD", &library);
            command.env("WALL_OFFSET_S", downtime.as_secs().to_string());
        });
        network.run_ledger_command(&["audit"]);
    }
    network.nodes[1].start();
    for _ in 0..2 {
        network.nodes[1].run_json(&["channel", "sync"]);
    }
    network.advance_ledger_clock(DISPUTE_WINDOW);
    network.nodes[1].run_json(&["channel", "sync"]);
    assert_eq!(network.nodes[1].run_json(&["balance"])["account_cents"], DEPOSIT_CENTS + 1000);
}

/// The ledger's system clock starts `start_day` days from now, and is set to day 6 after a close with an old state.
/// The ledger then restarts, after a request if `has_request`. The payee answers 25 days later.
fn answer_close_after_clock_step(start_day: i64, has_request: bool) {
    let mut network = Network::start_line(2);
    network.pay_invoice(0, 1, "10.00");
    network.wait_until_idle();
    network.nodes.iter_mut().for_each(Node::kill);
    let library = build_clock_shim(network.directory.path());
    let step_path = network.directory.path().join("clock-step");
    let start_ledger = |network: &mut Network| {
        network.start_ledger_with(|command| {
            command.env("LD_PRELOAD", &library).env("CLOCK_STEP_FILE", &step_path);
            command.env("WALL_OFFSET_S", (start_day * DAY_S).to_string());
        });
    };
    start_ledger(&mut network);
    wipe_store(&mut network.nodes[0]);
    network.nodes[0].run_json(&["channel", "sync"]);
    network.nodes[0].run_json(&["channel", "close", "--all", "--force", "--accept-risk"]);
    assert_eq!(network.nodes[0].run_json(&["channel", "sync"])[0]["phase"], "disputed");
    network.nodes[0].kill();
    if !has_request {
        network.kill_ledger();
    }
    std::fs::write(&step_path, vec![0; (6 - start_day) as usize]).unwrap();
    if has_request {
        network.run_ledger_command(&["audit"]);
    }
    start_ledger(&mut network);
    network.advance_ledger_clock(Duration::from_hours(25 * 24));
    network.nodes[1].start();
    for _ in 0..2 {
        network.nodes[1].run_json(&["channel", "sync"]);
    }
    network.advance_ledger_clock(DISPUTE_WINDOW);
    network.nodes[1].run_json(&["channel", "sync"]);
    let cents = &network.nodes[1].run_json(&["balance"])["account_cents"];
    assert_eq!(*cents, DEPOSIT_CENTS + 1000, "the dispute window ended after 24 days");
}

#[test]
fn correction_of_a_saved_clock_shortens_no_dispute_window() {
    answer_close_after_clock_step(0, true);
}

#[test]
fn correction_of_a_stopped_ledger_clock_shortens_no_dispute_window() {
    answer_close_after_clock_step(0, false);
}

#[test]
fn setting_an_unset_clock_shortens_no_dispute_window() {
    answer_close_after_clock_step(-10_000, true);
}

#[test]
fn relay_that_lost_a_settlement_is_paid_after_a_downtime_longer_than_the_claim_period() {
    let mut network = (0..10).find_map(|_| try_losing_settlement()).expect("a link is cut in time");
    let library = build_clock_shim(network.directory.path());
    network.start_ledger_with(|command| {
        command.arg("--accept-clock-jump").env("LD_PRELOAD", &library);
        command.env("WALL_OFFSET_S", (CLAIM_PERIOD + DISPUTE_WINDOW).as_secs().to_string());
    });
    [PAYER, VENDOR].into_iter().for_each(|index| network.nodes[index].start());
    pass_intervals(&network, 4);
    network.nodes[VENDOR].kill();
    network.nodes[RELAY].start();
    assert_eq!(get_account_gain(&network.nodes[RELAY]), AMOUNT_CENTS + FEE_CENTS);
}

#[test]
fn proof_that_became_due_since_the_last_sync_is_filed_before_the_next_periodic_one() {
    let mut network = (0..10).find_map(|_| try_losing_settlement()).expect("a link is cut in time");
    network.nodes.iter_mut().for_each(Node::kill);
    network.start_ledger();
    network.advance_ledger_clock(2 * DISPUTE_WINDOW);
    let path = get_path(&network, "ledger.revision");
    let old_revision = std::fs::read(&path).unwrap();
    network.nodes[VENDOR].start();
    // The vendor has no open lock, so the filing is the only change that it can cause.
    wait_until("the vendor has filed its proof", || std::fs::read(&path).unwrap() != old_revision);
}
