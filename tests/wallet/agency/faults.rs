//! A payout under signals, limits, lost history and ambiguous input.

use std::process::Command;

use meshpay_base::NodeKind;
use meshpay_protocol::Identity;
use meshpay_protocol::limits::MAX_ACTIVE_PAYMENT_COUNT;
use meshpay_protocol::text::Contact;
use rustix::process::Signal;
use serde_json::json;

use super::{Agency, LIST};
use crate::api::send_request;
use crate::network::DEPOSIT_CENTS;
use crate::outcomes::wipe_store;
use crate::process::{Exit, Process, assert_contains, wait_until};

/// Returns a list of 0.01 for each of `row_count` wallets that do not run.
fn format_absent_recipients(row_count: usize) -> String {
    let rows = (0..row_count).map(|_| {
        let (key, kind) = (Identity::from_seed(&rand::random()).key(), NodeKind::Phone);
        format!("{},0.01\n", Contact { key, kind, locator: Vec::new(), hints: Vec::new() })
    });
    format!("address,amount\n{}", String::from_iter(rows))
}

#[test]
fn name_that_differs_from_an_earlier_batch_only_in_symbols_is_refused() {
    let agency = Agency::start();
    agency.write_list("address,amount\n{0},10\n");
    agency.run("Children <5", &[]).expect_code(0);
    for list in ["address,amount\n{0},10\n", "address,amount\n{2},10\n"] {
        agency.write_list(list);
        agency.run("Children >5", &["--force"]).expect_error(1, "batch \"Children <5\"");
    }
    agency.run("children < 5", &[]).expect_code(0);
    agency.expect_received([1000, 1000]);
}

#[test]
fn compressed_list_with_an_address_outside_its_column_is_refused() {
    let mut agency = Agency::start();
    agency.write_list("address,amount,,address 2,amount 2\n{0},2.00,,{2},3.00\n");
    Exit::run(Command::new("gzip").arg(&agency.path)).expect_code(0);
    agency.path.set_extension("csv.gz");
    agency.run("Week 1", &[]).expect_error(1, "holds 2 addresses");
}

#[test]
fn killed_run_leaves_no_paid_recipient_as_failed() {
    let mut agency = Agency::start();
    agency.write_list(LIST);
    for index in [0, 2] {
        agency.network.nodes[index].kill();
    }
    agency.run("Week 1", &["--timeout=1"]).expect_code(3);
    agency.network.nodes[0].start();
    let mut run = Process::spawn(agency.create_command("Week 1", &["--timeout=600"]));
    wait_until("node 0 is paid", || agency.network.nodes[0].get_balance() > DEPOSIT_CENTS);
    run.send_signal(Signal::KILL);
    run.wait_for_exit();
    assert_eq!(agency.read_column("status"), ["running"; 2]);
}

#[test]
fn unwritable_result_file_stops_the_run_before_any_payment() {
    let agency = Agency::start();
    agency.write_list(LIST);
    let option = format!("--out={}/results/", agency.network.directory.path().display());
    agency.run("Week 1", &[&option, "--json"]).expect_error(1, "choose another --out");
    agency.expect_received([0, 0]);
}

#[test]
fn wallet_that_has_lost_history_reruns_a_later_batch() {
    let mut agency = Agency::start();
    wipe_store(&mut agency.network.nodes[1]);
    for list in ["address,amount\n{0},10\n", LIST, "address,amount\n{2},12.5\n"] {
        agency.network.wait_until_idle();
        agency.write_list(list);
        agency.run("Week 1", &["--force"]).expect_code(0);
    }
    agency.expect_received([1000, 1250]);
}

#[test]
fn history_requests_of_a_long_list_wait_for_the_rate_limit() {
    let mut agency = Agency::start();
    let node = &mut agency.network.nodes[1];
    node.edit_config(|it| it.api_limits.max_requests_per_s = 50.try_into().unwrap());
    wipe_store(node);
    agency.write_list(&format_absent_recipients(200));
    agency.run("Week 1", &["--force", "--dry-run"]).expect_code(3);
}

#[test]
fn run_ends_at_the_limit_of_unfinished_payments() {
    const THREAD_COUNT: usize = 16;
    let mut agency = Agency::start();
    agency.network.nodes[2].kill();
    let (node, address) = (&agency.network.nodes[1], &agency.addresses[1]);
    let send_repeats = || {
        for _ in 0..MAX_ACTIVE_PAYMENT_COUNT / THREAD_COUNT {
            let id = format!("{:032x}", rand::random::<u128>());
            let request = json!({
                "id": id, "target": address, "amount_cents": 1, "is_repeat": true, "wait": "none"
            });
            wait_until("the node admits the repeat", || {
                send_request(node, "POST", "/v1/payments", &request.to_string()).status == 200
            });
        }
    };
    std::thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| _ = scope.spawn(send_repeats)));
    agency.write_list("address,amount\n{0},10\n");
    let run_batch = |timeout| {
        let mut run = Process::spawn(agency.create_command("Week 1", &[timeout]));
        assert_eq!(run.wait_for_exit(), Some(3));
        agency.read_column("note").remove(0)
    };
    // A request expires if the machine stalls for `--timeout`. Only that answer starts another run.
    wait_until("a run with a timeout of 5 s has ended at the limit", || {
        let note = run_batch("--timeout=5");
        let is_at_limit = note.contains("unfinished payments");
        assert!(is_at_limit || note.contains("to reach the node"), "unexpected note {note:?}");
        is_at_limit
    });
    assert_contains(&run_batch("--timeout=30"), "unfinished payments");
    wait_until("a payment with a fresh id is saved", || {
        node.run(&["pay", &agency.addresses[0], "0.01"]).code == Some(0)
    });
}
