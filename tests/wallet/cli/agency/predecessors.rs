//! `--after` accounts only for the payments that are proven to precede it, and no spelling makes a batch new.

use std::fs;

use meshpay_protocol::text::Contact;
use meshpay_runtime::model::derive_payment_ids;
use serde_json::json;

use super::{Agency, LIST};
use crate::api::http::send_request;
use crate::cli::outcomes::wipe_store;
use crate::support::network::{DEPOSIT_CENTS, PAYMENT_ID, get_text};
use crate::support::process::Process;
use crate::support::process::assert_contains;

impl Agency {
    /// Wipes the store once its channels hold no receipt of a payment to an address.
    pub(super) fn erase_history(&mut self) {
        self.network.wait_until_idle();
        for index in [0, 2] {
            self.network.pay_invoice(1, index, "0.01");
        }
        self.network.wait_until_idle();
        wipe_store(&mut self.network.nodes[1]);
        self.network.wait_until_idle();
    }
}

#[test]
fn slow_payment_does_not_account_for_the_batch_that_named_it() {
    for is_cancelled in [false, true] {
        let mut agency = Agency::start();
        agency.network.nodes[2].kill();
        let request = json!({
            "id": PAYMENT_ID, "is_first": true, "target": agency.addresses[1], "amount_cents": 1000,
            "timeout_ms": 600_000, "wait": "none"
        });
        send_request(&agency.network.nodes[1], "POST", "/v1/payments", &request.to_string());
        agency.write_list("address,amount\n{0},10\n");
        agency.run("Week 2", &["--after", PAYMENT_ID]).expect_code(0);
        agency.write_list("address,amount\n{0},10\n{2},10\n");
        let assert_refusal = |agency: &Agency| {
            let rerun = agency.run("Weak 2", &["--after", PAYMENT_ID, "--timeout=2"]);
            rerun.expect_error(1, "--after \"Week 2\"");
        };
        assert_refusal(&agency);
        if is_cancelled {
            agency.network.nodes[1].run(&["cancel", PAYMENT_ID]);
        }
        agency.network.nodes[2].start();
        let status = if is_cancelled { "failed" } else { "saved" };
        agency.network.nodes[1].wait_for_payment_status(PAYMENT_ID, status);
        assert_refusal(&agency);
        assert_eq!(agency.network.get_idle_balances()[0], DEPOSIT_CENTS + 1000);
    }
}

#[test]
fn recovered_batch_does_not_account_for_the_batch_that_named_it() {
    let mut agency = Agency::start();
    agency.write_list(LIST);
    agency.run("Week 1", &[]).expect_code(0);
    agency.erase_history();
    fs::remove_file(agency.path.with_extension("week-1.result.csv")).unwrap();
    agency.run("Week 2", &["--after=Week 1", "--force"]).expect_code(0);
    agency.run("Week 1", &["--after=Week 2", "--force"]).expect_code(0);
    agency.run("Weak 2", &["--after=Week 1", "--force"]).expect_error(1, "--after \"Week 2\"");
    agency.expect_received([2001, 2501]);
}

#[test]
fn batch_starts_with_its_first_payment_to_anybody() {
    let agency = Agency::start();
    agency.write_list("address,amount\n{2},10\n");
    agency.run("Week 1", &[]).expect_code(0);
    agency.write_list("address,amount\n{0},10\n");
    agency.run("Week 2", &["--after=Week 1"]).expect_code(0);
    agency.run("Week 1", &["--after=Week 2"]).expect_code(0);
    agency.run("Weak 2", &["--after=Week 1"]).expect_error(1, "--after \"Week 2\"");
    agency.expect_received([2000, 1000]);
}

#[test]
fn predecessor_that_has_not_started_is_refused() {
    let agency = Agency::start();
    agency.write_list(LIST);
    agency
        .run("Week 2", &["--after=Week 1", "--force"])
        .expect_error(1, "names no batch or payment");
    agency.expect_received([0, 0]);
}

#[test]
fn forced_run_after_a_loss_needs_a_predecessor_that_a_recipient_lists() {
    let mut agency = Agency::start();
    agency.write_list("address,amount\n{0},10\n");
    agency.run("Week 1", &[]).expect_code(0);
    agency.erase_history();
    agency.write_list("address,amount\n{2},10\n{0},10\n");
    let run = agency.run("Week 2", &["--after=Week 1", "--after=Food 2", "--force"]);
    run.expect_error(1, "--after \"Food 2\" names no batch or payment");
    agency.run("Week 2", &["--after=Week 1", "--force"]).expect_code(0);
    agency.expect_received([2001, 1001]);
}

/// The wallet has lost "Week 1", and the list starts with 40 absent recipients.
fn create_lost_predecessor_behind_absent_recipients() -> Agency {
    let mut agency = Agency::start();
    agency.write_list("address,amount\n{0},10\n");
    agency.run("Week 1", &[]).expect_code(0);
    agency.erase_history();
    let contact: Contact = agency.network.nodes[2].get_address().parse().unwrap();
    let absent_rows = String::from_iter((1..=40).map(|seed| {
        let key = meshpay_protocol::Identity::from_seed(&[seed; 32]).key();
        format!("{},0.01\n", Contact { key, ..contact.clone() })
    }));
    agency.write_list(&format!("address,amount\n{absent_rows}{{0}},10\n"));
    agency
}

#[test]
#[ignore = "slow"]
fn dry_run_does_not_reject_a_lost_predecessor_behind_absent_recipients() {
    let agency = create_lost_predecessor_behind_absent_recipients();
    let run = agency
        .run("Week 2", &["--after=Week 1", "--force", "--timeout=5", "--parallel=10", "--dry-run"]);
    assert_ne!(run.code, Some(1), "{}", run.stderr);
    assert_contains(&run.stderr, "needs a recipient that lists a payment of --after");
}

#[test]
#[ignore = "slow"]
fn absent_recipients_do_not_hide_the_one_that_lists_a_lost_predecessor() {
    let agency = create_lost_predecessor_behind_absent_recipients();
    let run = agency.run("Week 2", &["--after=Week 1", "--force", "--timeout=5"]);
    assert_ne!(run.code, Some(1), "{}", run.stderr);
    agency.expect_received([2001, 1]);
}

#[test]
fn resumed_predecessor_does_not_account_for_a_new_member_without_a_sync() {
    let mut agency = Agency::start();
    agency.write_list("address,amount\n{2},10\n");
    agency.run("Week 2", &[]).expect_code(0);
    // To a wallet without a sync, this may be the last row of a batch that it has lost.
    agency.write_list("address,amount\n{0},10\n");
    agency.run("Week 1", &[]).expect_code(0);
    agency.network.nodes[1].restart_with(|_| {});
    agency.network.wait_until_idle();
    agency.write_list("address,amount\n{2},10\n");
    agency.run("Weak 2", &["--after=Week 1", "--force"]).expect_error(1, "--after \"Week 2\"");
    agency.expect_received([1000, 1000]);
}

#[test]
fn name_with_other_word_boundaries_needs_the_earlier_name() {
    let agency = Agency::start();
    let names =
        [("Week 1", "Week1"), ("Lucia's", "lucias"), ("payout", "Pay-out"), ("1/11", "11/1")];
    for (cents, (first, second)) in (10..).step_by(2).zip(names) {
        agency.write_list(&format!("address,amount\n{{0}},0.{cents}\n"));
        agency.run(first, &[]).expect_code(0);
        agency.write_list(&format!("address,amount\n{{0}},0.{}\n", cents + 1));
        agency.run(second, &["--force"]).expect_error(1, &format!("pass --batch \"{first}\""));
    }
    agency.expect_received([52, 0]);
    for options in [&["--after=1/11"][..], &[]] {
        agency.run("11/1", options).expect_code(0);
    }
    agency.expect_received([69, 0]);
}

#[test]
fn lost_batch_is_not_paid_again_with_other_amounts_and_another_word_boundary() {
    let mut agency = Agency::start();
    for (name, row) in [("Week 1", "{0},10"), ("Payout", "{2},10")] {
        agency.write_list(&format!("address,amount\n{row}\n"));
        agency.run(name, &[]).expect_code(0);
    }
    agency.erase_history();
    for (name, row) in [("Week1", "{0},12"), ("pay-out", "{2},12")] {
        agency.write_list(&format!("address,amount\n{row}\n"));
        agency.run(name, &["--force"]).expect_code(3);
    }
    agency.expect_received([1001, 1001]);
    agency.run("pay-out", &["--force", "--after=Payout"]).expect_code(0);
    agency.expect_received([1001, 2201]);
}

#[test]
#[should_panic(expected = "the batch has paid twice")]
fn lost_batch_of_version_2_is_not_paid_again_with_other_amounts_under_another_spelling() {
    let mut agency = Agency::start();
    // Release 0.2 derived the id from the name with its typographic apostrophe.
    let key = agency.addresses[0].parse::<Contact>().unwrap().key;
    let legacy_id = derive_payment_ids("batch", key, 0, "lucia’s-aid")[1].to_string();
    agency.network.nodes[1].run_json(&["pay", &agency.addresses[0], "10.00", "--id", &legacy_id]);
    agency.erase_history();
    agency.write_list("address,amount\n{0},12\n");
    agency.run("Lucia's aid", &["--force"]);
    assert_eq!(
        agency.network.get_idle_balances()[0],
        DEPOSIT_CENTS + 1001,
        "the batch has paid twice"
    );
}

#[test]
fn payment_during_a_run_is_not_taken_for_a_lost_one() {
    let mut agency = Agency::start();
    agency.network.nodes[1].restart_with(|_| {});
    agency.network.wait_until_idle();
    agency.network.nodes[2].kill();
    agency.write_list("address,amount\n{2},1\n{0},10\n");
    let mut run =
        Process::spawn(agency.create_command("Week 1", &["--parallel=1", "--timeout=600"]));
    run.wait_for_log("Recipients left");
    agency.network.nodes[1].run_json(&["pay", &agency.addresses[0], "3.00"]);
    agency.network.nodes[2].start();
    assert_eq!(run.wait_for_exit(), Some(0));
    agency.expect_received([1300, 100]);
}

#[test]
fn refusal_names_a_batch_as_it_must_be_typed() {
    let agency = Agency::start();
    agency.write_list(LIST);
    agency.run("सप्ताह 1 $5", &[]).expect_code(0);
    agency.run("सप्ताह 2", &[]).expect_error(1, "--after \"सप्ताह 1 \\$5\"");
}

#[test]
fn json_refusal_has_the_code_and_the_summary_of_the_api() {
    let agency = Agency::start();
    agency.write_list(LIST);
    agency.run("Week 1", &[]).expect_code(0);
    let error = &agency.run("Week 2", &["--json"]).expect_code(1).parse_json()["error"];
    assert_eq!([&error["code"], &error["summary"]["code"]], ["conflict", "error_batch_repeats"]);
}

#[test]
fn json_payment_prints_its_id_before_it_ends() {
    let mut agency = Agency::start();
    agency.network.nodes[2].kill();
    let arguments =
        ["pay", &agency.addresses[1], "1.00", "--id", PAYMENT_ID, "--timeout=600", "--json"];
    Process::spawn(agency.network.nodes[1].create_command(&arguments)).wait_for_log(PAYMENT_ID);
}

#[test]
fn refund_needs_force_after_an_equal_payment_that_the_history_has_before_the_sale() {
    let agency = Agency::start();
    let vendor = &agency.network.nodes[1];
    vendor.run_json(&["pay", &agency.addresses[0], "7.35"]);
    let receipt = get_text(&agency.network.pay_invoice(0, 1, "7.35")["receipt"]);
    vendor.run(&["refund", &receipt]).expect_error(1, "the same amount recently");
}
