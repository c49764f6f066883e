//! An aid agency pays a spreadsheet of recipients.

mod control_total;
mod faults;
mod forecasts;
mod lost_records;
mod predecessors;
mod shared_files;

use std::collections::HashMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use meshpay_protocol::PaymentId;
use rustix::process::Signal;

use crate::cli::outcomes::wipe_store;
use crate::support::network::{DEPOSIT_CENTS, Network, Node, get_text};
use crate::support::process::{Exit, Process, assert_contains, wait_until};

/// Node 1 is the agency, with a channel to each of its neighbors 0 and 2.
struct Agency {
    network: Network,
    path: PathBuf,
    addresses: [String; 2],
}

impl Agency {
    fn start() -> Self {
        let network = Network::start_line(3);
        let addresses = [0, 2].map(|index| network.nodes[index].get_address());
        Self { path: network.directory.path().join("list.csv"), network, addresses }
    }

    /// Writes `template`, in which `{0}` and `{2}` stand for those nodes' addresses.
    fn write_list(&self, template: &str) {
        let text = template.replace("{0}", &self.addresses[0]).replace("{2}", &self.addresses[1]);
        fs::write(&self.path, text).unwrap();
    }

    fn create_command(&self, batch: &str, options: &[&str]) -> Command {
        let arguments = ["pay-all", self.path.to_str().unwrap(), "--batch", batch];
        self.network.nodes[1].create_command(&[&arguments, options].concat())
    }

    fn run(&self, batch: &str, options: &[&str]) -> Exit {
        Exit::run(&mut self.create_command(batch, options))
    }

    fn read_column(&self, name: &str) -> Vec<String> {
        let mut reader =
            csv::Reader::from_path(self.path.with_extension("week-1.result.csv")).unwrap();
        reader
            .deserialize::<HashMap<String, String>>()
            .map(|row| row.unwrap()[name].clone())
            .collect()
    }

    #[track_caller]
    fn expect_received(&self, expected_cents: [i64; 2]) {
        let balances = self.network.get_idle_balances();
        assert_eq!([balances[0], balances[2]].map(|it| it - DEPOSIT_CENTS), expected_cents);
    }
}

const LIST: &str = "name,address,amount\n=Ana,{0},10\nBen,{2},12.5\n";

#[test]
fn rerun_retries_only_what_failed_whatever_changes_in_the_file() {
    let mut agency = Agency::start();
    agency.write_list(LIST);
    assert_contains(&agency.run("Week 1", &["--dry-run"]).expect_code(0).stdout, "would pay 22.50");
    agency.expect_received([0, 0]);
    agency.network.nodes[2].kill();
    agency.run("Week 1", &["--timeout", "3"]).expect_code(3);
    assert_eq!(agency.read_column("status"), ["paid", "failed"]);
    assert_eq!(agency.read_column("name"), ["'=Ana", "Ben"]);
    agency.network.nodes[2].start();
    agency.expect_received([1000, 0]);

    agency.write_list(
        "\u{feff}Week 1;;\r\n;;\r\nAmount;Name;Address\r\n12,50 €;Ben;{2}\r\n11;Ana;{0}\r\n",
    );
    fs::remove_file(agency.path.with_extension("week-1.result.csv")).unwrap();
    for _ in 0..2 {
        assert_contains(
            &agency.run("week-1", &["--total=23.50"]).expect_code(0).stdout,
            "amount has changed for 1",
        );
        assert_eq!(agency.read_column("amount"), ["12.50", "10.00"]);
        agency.expect_received([1000, 1250]);
    }
    let arguments =
        ["receipt", "verify", &agency.read_column("receipt")[0], "--payee", &agency.addresses[1]];
    agency.network.nodes[0].run(&arguments).expect_code(0);

    agency.run("Weak 1", &["--total=23.50"]).expect_error(1, "pass --after \"week-1\"");
    agency.run("Week 2", &["--after", "Week 1", "--total=23.50"]).expect_code(0);
    agency.expect_received([2100, 2500]);
}

#[test]
fn interrupted_and_concurrent_runs_pay_once() {
    let agency = Agency::start();
    agency.write_list(LIST);
    let nodes = &agency.network.nodes;
    nodes[2].get_process().send_signal(Signal::STOP);
    let mut run = Process::spawn(agency.create_command("Week 1", &["--timeout", "80"]));
    wait_until("one payment is left", || {
        nodes[0].get_balance() > DEPOSIT_CENTS
            && nodes[1].run_json(&["status"])["node"]["statistics"]["active_payment_count"] == 1
    });
    run.send_signal(Signal::INT);
    assert_eq!(run.wait_for_exit(), Some(4));
    assert_eq!(agency.read_column("status")[1], "running");
    let reruns =
        [(); 3].map(|()| Process::spawn(agency.create_command("Week 1", &["--timeout", "80"])));
    nodes[2].get_process().send_signal(Signal::CONT);
    assert_eq!(reruns.map(|mut rerun| rerun.wait_for_exit()), [Some(0); 3]);
    agency.expect_received([1000, 1250]);
}

#[test]
fn run_under_another_name_does_not_pay_a_row_that_a_running_batch_has_yet_to_start() {
    let agency = Agency::start();
    agency.write_list("address,amount\n{2},12.5\n{0},10\n");
    let nodes = &agency.network.nodes;
    nodes[2].get_process().send_signal(Signal::STOP);
    let options = ["--timeout", "80", "--parallel", "1"];
    let mut run = Process::spawn(agency.create_command("Week 1", &options));
    wait_until("the first row is running", || {
        nodes[1].run_json(&["status"])["node"]["statistics"]["active_payment_count"] == 1
    });
    agency.write_list("address,amount\n{0},10\n");
    agency.run("Weak 1", &[]).expect_error(1, "pass --after \"Week 1\"");
    agency.write_list("address,amount\n{0},1\n");
    agency.run("Bonus", &[]).expect_code(0);

    // A killed run pays no further row.
    run.send_signal(Signal::KILL);
    run.wait_for_exit();
    agency.write_list("address,amount\n{0},10\n");
    agency.run("First week", &[]).expect_code(0);
    wait_until("node 0 has 11.00 more", || nodes[0].get_balance() == DEPOSIT_CENTS + 1100);
}

#[test]
fn mistyped_rerun_pays_nothing_after_a_late_retry_of_its_predecessor() {
    let mut agency = Agency::start();
    agency.write_list("address,amount\n{2},10\n");
    agency.network.nodes[2].kill();
    agency.run("Week 1", &["--timeout", "1"]).expect_code(3);
    agency.network.nodes[2].start();
    agency.network.wait_until_idle();
    agency.run("Week 2", &["--after", "Week 1"]).expect_code(0);
    agency.run("Week 1", &["--after", "Week 2"]).expect_code(0);
    agency.run("Weak 2", &["--after", "Week 1"]).expect_error(1, "from the batch \"Week 2\"");
    agency.expect_received([0, 2000]);
}

#[test]
fn row_that_starts_after_a_later_batch_is_a_retry() {
    let mut agency = Agency::start();
    agency.write_list("address,amount\n{0},10\n");
    agency.run("Week 1", &[]).expect_code(0);
    agency.write_list(LIST);
    agency.run("Week 2", &["--after", "Week 1"]).expect_code(0);
    agency.network.nodes[2].kill();
    agency.run("Week 1", &["--after", "Week 2", "--timeout", "1"]).expect_code(3);
    agency.network.nodes[2].start();
    agency.network.wait_until_idle();
    for _ in 0..2 {
        agency.run("Week 1", &["--after", "Week 2"]).expect_code(0);
    }
    agency.expect_received([2000, 2500]);
    let id: PaymentId = agency.read_column("payment_id")[1].parse().unwrap();
    assert_eq!(id, id.to_retry(2), "the row has skipped one id, and failed once");
}

#[test]
fn title_that_may_state_a_unit_is_named_and_the_total_exposes_it() {
    let agency = Agency::start();
    // The title is Polish, and means that the amounts are in hundredths.
    agency.write_list("Kwoty w groszach\n\naddress,amount,wioska\n{0},50,Ustka\n");
    let warning = agency.run("Week 1", &["--dry-run"]).expect_code(0).stderr;
    assert_contains(&warning, "not read (\"Kwoty w groszach\", \"wioska\")");
    agency
        .run("Week 1", &["--total", "0.50"])
        .expect_error(1, "add up to 50.00, but --total is 0.50");
    agency.expect_received([0, 0]);
    agency.run("Week 1", &["--total", "50.00"]).expect_code(0);
    agency.expect_received([5000, 0]);
}

#[test]
fn invalid_list_names_the_cause_and_pays_nobody() {
    let agency = Agency::start();
    for (template, expected_message) in [
        ("address,amount\n{0},1\n{2}x,1\n", "line 3: address is"),
        ("address,amount\n{0},1\n{2},\"1,250\"\n", "line 3: amount is \"1,250\""),
        ("address,amount\n{0},1\n{2},0\n", "more than 0"),
        ("address,amount\n{0},1\n{2},1,50\n", "line 3: 3 cells"),
        ("address,amount\n{0},1\n{0},2\n", "line 3: the address is the wallet of recipient 1"),
        ("{2},1\naddress,amount\n{0},1\n", "move the header to the top"),
        ("address,amount,name\n{0},12,50\n", "line 2: amount could be 12 or 12,50"),
        ("address,amount,name\n{0},1,250.00\n", "line 2: amount could be 1 or 1,250.00"),
        ("address,amount,size\n{0},12,5\n{2},3,4\n", "line 2: amount could be 12 or 12,5"),
        ("address,amount\n{0},25¢\n", "line 2: amount is \"25¢\""),
        ("address,amount\n{0},₹.50\n", "write 50 or 0.50"),
        ("address,amount,currency\n{0},2,USD\n{2},26,KES\n", "mixes the currencies"),
        ("address,sum\n{0},1\n", "has no column amount"),
        ("address,amount\n", "no row below the header"),
        (
            "address,amount\n{0},1\n{2},200\n",
            "needs 201.00 and the relays' fees, and you have 200.00",
        ),
    ] {
        agency.write_list(template);
        agency.run("Week 1", &[]).expect_error(1, expected_message);
    }
    fs::write(&agency.path, b"PK\x03\x04\x14\x00\xff").unwrap();
    agency.run("Week 1", &[]).expect_error(1, "save the sheet as CSV");
    agency.write_list(LIST);
    agency.run("Week 1", &["--out", agency.path.to_str().unwrap()]).expect_error(1, "is the input");
    agency.expect_received([0, 0]);
}

#[test]
fn wallet_that_has_lost_history_does_not_guess_whom_it_paid() {
    let mut agency = Agency::start();
    agency.write_list(LIST);
    agency.run("Week 1", &[]).expect_code(0);
    // A channel keeps its latest receipt, which a restored node finds there.
    agency.network.pay_invoice(1, 0, "1.00");
    agency.network.wait_until_idle();
    wipe_store(&mut agency.network.nodes[1]);
    agency.run("Week 1", &[]).expect_error(1, "has lost history");
    agency.run("Week 1", &["--force"]).expect_error(1, "may hold receipts");
    assert_eq!(agency.read_column("status"), ["paid"; 2]);
    agency.expect_received([1100, 1250]);
}

#[test]
#[ignore = "slow"]
fn old_store_repeats_no_batch_or_refund_before_its_channels_resume() {
    let mut agency = Agency::start();
    agency.write_list("address,amount\n{0},10\n");
    let sale_id = get_text(&agency.network.pay_invoice(0, 1, "3.00")["id"]);
    agency.network.wait_until_idle();
    let data = agency.network.nodes[1].home.get_data_directory();
    let backup = data.with_extension("backup");
    agency.network.nodes[1].kill();
    assert!(Command::new("cp").arg("-a").args([&data, &backup]).status().unwrap().success());
    agency.network.nodes[1].start();
    agency.network.wait_until_idle();

    // After a failure, each is paid under an id that the backup does not derive.
    agency.network.sync_ledger_once(1);
    agency.network.nodes[0].kill();
    agency.run("Week 1", &["--timeout", "1"]).expect_code(3);
    agency.network.nodes[1].run(&["refund", &sale_id, "--timeout", "1"]).expect_code(3);
    agency.network.nodes[0].start();
    agency.network.wait_until_idle();
    agency.run("Week 1", &[]).expect_code(0);
    agency.network.nodes[1].run(&["refund", &sale_id]).expect_code(0);
    agency.expect_received([1000, 0]);

    agency.network.nodes.iter_mut().for_each(Node::kill);
    fs::remove_dir_all(&data).unwrap();
    fs::rename(&backup, &data).unwrap();
    agency.network.nodes[1].start();
    let expected = "channel peer has not answered since";
    agency.run("Week 1", &[]).expect_error(1, expected);
    agency.network.nodes[1].run(&["refund", &sale_id]).expect_error(1, expected);
    for index in [0, 2] {
        agency.network.nodes[index].start();
    }
    agency.run("Week 1", &[]).expect_error(1, "has lost history");
    agency.expect_received([1000, 0]);
}

#[test]
fn restarted_wallet_pays_the_payee_of_a_reservation_once_that_has_answered() {
    let mut agency = Agency::start();
    let sale_id = get_text(&agency.network.pay_invoice(0, 1, "3.00")["id"]);
    agency.network.wait_until_idle();
    let node = &mut agency.network.nodes[1];
    node.run_json(&["reservation", "open", &agency.addresses[0], "20.00"]);
    node.kill();
    node.start();
    node.run(&["refund", &sale_id]).expect_code(0);
    agency.write_list(LIST);
    agency.run("Week 1", &[]).expect_code(0);
    assert_eq!(agency.read_column("status"), ["paid"; 2]);
}

#[test]
fn list_is_read_from_a_named_pipe() {
    let agency = Agency::start();
    Exit::run(Command::new("mkfifo").arg(&agency.path)).expect_code(0);
    let mut process = Process::spawn(agency.create_command("Week 1", &[]));
    agency.write_list(LIST);
    assert_eq!(process.wait_for_exit(), Some(0));
    agency.expect_received([1000, 1250]);
}

#[test]
fn rerun_under_a_mistyped_name_pays_nothing_two_days_later() {
    let mut agency = Agency::start();
    agency.write_list(LIST);
    agency.network.start_ledger();
    agency.network.nodes[1].run_json(&["channel", "sync"]);
    agency.run("Jan water 1", &[]).expect_code(0);
    // Within one boot, only the uptime proves an entry's age.
    agency.network.nodes[1].kill();
    agency.network.nodes[1].start();
    agency.expect_received([1000, 1250]);
    agency.network.advance_ledger_clock(std::time::Duration::from_hours(48));
    agency.network.nodes[1].run_json(&["channel", "sync"]);
    for name in ["Jan watr 1", "Jan water 2", "Jan wotar 1", "Jam water 1"] {
        agency.run(name, &[]).expect_error(1, "pass --after \"Jan water 1\"");
    }
    agency.expect_received([1000, 1250]);

    let options = ["--after", "Jan water 1", "--force"];
    for _ in 0..2 {
        agency.run("Jan water 2", &options[..2]).expect_code(0);
    }
    agency.run("Jan water 3", &options).expect_error(1, "pass --after \"Jan water 2\"");
    agency.expect_received([2000, 2500]);
}

#[test]
fn row_that_was_paid_by_hand_is_paid_again_only_after_that_payment() {
    let agency = Agency::start();
    agency.write_list(LIST);
    let payment = agency.network.nodes[1].run_json(&["pay", &agency.addresses[0], "10.00"]);
    let id = get_text(&payment["id"]);
    agency.run("Week 1", &[]).expect_error(1, &format!("from the single payment {id}"));
    agency.run("Week 1", &["--after", &id]).expect_code(0);
    agency.expect_received([2000, 1250]);
}
