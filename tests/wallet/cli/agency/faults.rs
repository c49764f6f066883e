//! A payout under signals, limits, lost history and ambiguous input.

use std::process::Command;
use std::time::{Duration, Instant};

use meshpay_base::NodeKind;
use meshpay_protocol::Identity;
use meshpay_protocol::limits::MAX_ACTIVE_PAYMENT_COUNT;
use meshpay_protocol::text::Contact;
use rustix::process::Signal;
use serde_json::json;

use super::{Agency, LIST};
use crate::api::http::send_request;
use crate::cli::outcomes::wipe_store;
use crate::support::network::{DEPOSIT_CENTS, Node};
use crate::support::process::{Exit, Process, assert_contains, wait_until};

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
fn forced_rerun_under_a_mistyped_name_pays_nothing_after_a_disk_loss() {
    // The wallet recovers its last payments from its channel, and then refuses the whole run.
    for (has_later_batch, expected_code, later_cents) in [(true, 3, 100), (false, 1, 0)] {
        let mut agency = Agency::start();
        agency.write_list(LIST);
        // The earlier batch has the later deadline.
        agency.run("Week 1", &["--timeout=3600"]).expect_code(0);
        agency.run("Week 2", &["--timeout=30", "--after=Week 1", "--parallel=1"]).expect_code(0);
        if has_later_batch {
            agency.network.wait_until_idle();
            agency.write_list("address,amount\n{0},1\n{2},1\n");
            agency.run("Extra", &["--parallel=1"]).expect_code(0);
            agency.write_list(LIST);
        }
        agency.network.wait_until_idle();
        wipe_store(&mut agency.network.nodes[1]);
        agency.network.wait_until_idle();
        for options in [&["--force"][..], &["--force", "--after=Week 1"]] {
            agency.run("Weak 2", options).expect_code(expected_code);
            agency.expect_received([2000, 2500].map(|cents| cents + later_cents));
        }
        agency.run("Week 3", &["--force", "--after=Week 1", "--after=Week 2"]).expect_code(0);
        agency.expect_received([3000, 3750].map(|cents| cents + later_cents));
    }
}

#[test]
fn forced_dry_run_lists_the_rows_that_repeat_a_lost_payment() {
    let mut agency = Agency::start();
    for (batch, list) in [("Week 1", LIST), ("Extra", "address,amount\n{0},1\n{2},1\n")] {
        agency.write_list(list);
        agency.run(batch, &["--parallel=1"]).expect_code(0);
        agency.network.wait_until_idle();
    }
    wipe_store(&mut agency.network.nodes[1]);
    agency.network.wait_until_idle();
    agency.write_list(LIST);
    let dry_run = agency.run("Weak 1", &["--force", "--dry-run"]);
    agency.run("Weak 1", &["--force"]).expect_code(3);
    agency.expect_received([1100, 1350]);
    dry_run.expect_error(3, "which this wallet has lost");
}

#[test]
#[ignore = "slow"]
fn history_requests_of_a_long_list_wait_for_the_rate_limit() {
    let mut agency = Agency::start();
    let node = &mut agency.network.nodes[1];
    node.edit_config(|it| it.api_limits.max_requests_per_s = 50.try_into().unwrap());
    wipe_store(node);
    agency.write_list(&format_absent_recipients(200));
    let dry_run = agency.run("Week 1", &["--force", "--dry-run", "--json"]).expect_code(3);
    assert_eq!(dry_run.stdout.matches("20 other recipients did not answer").count(), 180);
}

/// Starts `payment_count` repeats, which stay unfinished while the payee at `address` is absent.
fn start_repeats(node: &Node, address: &str, payment_count: usize) {
    const THREAD_COUNT: usize = 16;
    let send_repeats = || {
        for _ in 0..payment_count / THREAD_COUNT {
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
}

#[test]
#[ignore = "slow"]
fn payments_to_an_absent_payee_cause_no_quadratic_work() {
    /// Includes the mesh's reports for the first transmission of each payment and for its first repeat.
    const OBSERVATION_DURATION: Duration = Duration::from_secs(10);
    let mut agency = Agency::start();
    agency.network.nodes[2].kill();
    let node = &agency.network.nodes[1];
    start_repeats(node, &agency.addresses[1], MAX_ACTIVE_PAYMENT_COUNT);
    let admission_cpu_time = node.get_process().get_cpu_time();
    std::thread::sleep(OBSERVATION_DURATION);
    let cpu_time = node.get_process().get_cpu_time() - admission_cpu_time;
    assert!(
        cpu_time <= 2 * admission_cpu_time,
        "the node ran for {cpu_time:?} while it waited, and for {admission_cpu_time:?} before"
    );
}

#[test]
#[ignore = "slow"]
fn run_ends_at_the_limit_of_unfinished_payments() {
    let mut agency = Agency::start();
    agency.network.nodes[2].kill();
    let node = &agency.network.nodes[1];
    start_repeats(node, &agency.addresses[1], MAX_ACTIVE_PAYMENT_COUNT);
    agency.write_list("address,amount\n{0},10\n");
    let run_batch = |timeout| {
        let mut run = Process::spawn(agency.create_command("Week 1", &[timeout]));
        run.wait_for_exit()
    };
    // Only a stall of the machine starts another run: the request expires, or the client stops waiting.
    wait_until("a run with a timeout of 5 s has ended at the limit", || {
        let (start, start_cpu_time) = (Instant::now(), node.get_process().get_cpu_time());
        let code = run_batch("--timeout=5");
        if code == Some(4) && start.elapsed() >= Duration::from_secs(10) {
            let cpu_time = node.get_process().get_cpu_time() - start_cpu_time;
            assert!(cpu_time < Duration::from_secs(5), "the node ran for {cpu_time:?}");
            return false;
        }
        assert_eq!(code, Some(3));
        let note = agency.read_column("note").remove(0);
        let is_at_limit = note.contains("unfinished payments");
        assert!(is_at_limit || note.contains("to reach the node"), "unexpected note {note:?}");
        is_at_limit
    });
    assert_eq!(run_batch("--timeout=30"), Some(3));
    assert_contains(&agency.read_column("note")[0], "unfinished payments");
    wait_until("a payment with a fresh id is saved", || {
        node.run(&["pay", &agency.addresses[0], "0.01"]).code == Some(0)
    });
}
