//! An old, lost or damaged disk gives no wrong answer, and does not affect later payments.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use rustix::process::Signal;

use crate::api::http::send_request;
use crate::cli::outcomes::wipe_store;
use crate::ledger::closes::{close_channel, find_channel, wait_for_payout};
use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node, PAYMENT_ID, get_text};
use crate::support::process::{Exit, Process, assert_contains, wait_until};

/// A copy of a directory of one node.
pub struct Backup {
    directory: PathBuf,
    node_index: usize,
}

impl Backup {
    fn create(network: &mut Network, node_index: usize, directory: PathBuf) -> Self {
        network.wait_until_idle();
        network.nodes[node_index].kill();
        let backup = Self::copy_directory(node_index, directory);
        network.nodes[node_index].start();
        network.wait_until_idle();
        backup
    }

    pub fn copy_directory(node_index: usize, directory: PathBuf) -> Self {
        let paths = [&directory, &directory.with_extension("backup")];
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
        Self { directory, node_index }
    }

    fn create_of_store(network: &mut Network, node_index: usize) -> Self {
        Self::create(network, node_index, network.nodes[node_index].home.get_data_directory())
    }

    pub fn restore(self, network: &mut Network) {
        network.nodes[self.node_index].kill();
        fs::remove_dir_all(&self.directory).unwrap();
        fs::rename(self.directory.with_extension("backup"), &self.directory).unwrap();
        network.nodes[self.node_index].start();
    }
}

fn wait_for_history(node: &Node, expected: &str) {
    wait_until(&format!("the history is {expected}"), || {
        send_request(node, "GET", "/v1/info", "").parse_json()["known_channel_history"] == expected
    });
    if expected != "complete" {
        assert_eq!(node.run_json(&["status"])["node"]["history"], expected);
    }
}

#[test]
fn repeat_on_an_old_disk_that_is_cut_off_is_undecided_and_then_saved() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    let backup = Backup::create_of_store(&mut network, 0);
    let ids = ["0", "1", "2", "3"].map(|digit| digit.repeat(32));
    let pay = |node: &Node, id: &str, options: &[&str]| {
        node.run(&[&["pay", &address, "4.00", "--id", id], options].concat())
    };
    for id in &ids {
        pay(&network.nodes[0], id, &[]).expect_code(0);
    }
    // A channel keeps its latest receipt, which a restored node finds there.
    network.pay_invoice(0, 1, "1.00");
    let balances = network.get_idle_balances();
    network.nodes[1].kill();
    let replay = serde_json::json!({
        "id": ids[3], "target": address, "amount_cents": 400, "is_first": true, "wait": "none",
        "timeout_ms": 600_000, "sent_at_ms": meshpay_runtime::clock::get_system_time().as_millis(),
    });
    backup.restore(&mut network);
    send_request(&network.nodes[0], "POST", "/v1/payments", &replay.to_string());
    assert_contains(
        &network.nodes[0].run(&["cancel", &ids[3]]).expect_code(4).stdout,
        "Recovering",
    );

    for (id, option) in ids.iter().zip([&[][..], &["--repeat"], &["--first"]]) {
        network.nodes[0].run(&["status", id]).expect_error(4, "cannot know");
        let exit = pay(&network.nodes[0], id, &[option, &["--timeout", "1"]].concat());
        assert_contains(&exit.expect_code(4).stdout, "Recovering");
    }
    network.nodes[1].start();
    for id in &ids {
        network.nodes[0].wait_for_payment_status(id, "saved");
    }
    assert_eq!(network.get_idle_balances(), balances);
}

#[test]
#[ignore = "slow"]
fn home_from_before_a_channel_denies_no_payment_on_it() {
    let mut network = Network::start(3, &[[0, 1]]);
    let address = network.nodes[2].get_address();
    let (invoice_id, invoice) = network.nodes[1].create_invoice("3.00", "");
    network.nodes[0].kill();
    network.nodes[1].get_process().send_signal(Signal::STOP);
    let backup = Backup::copy_directory(1, network.nodes[1].home.get_directory().to_owned());
    network.nodes[1].get_process().send_signal(Signal::CONT);
    network.start_ledger();
    network.open_channel([1, 2]);
    network.kill_ledger();
    let payment = ["pay", &address, "4.00", "--id", PAYMENT_ID];
    network.nodes[1].run_json(&payment);
    network.nodes[2].run(&["pay", &invoice]).expect_code(3);
    network.pay_invoice(2, 1, "3.00");
    network.nodes[2].kill();
    backup.restore(&mut network);
    let (later_invoice_id, _) = network.nodes[1].create_invoice("5.00", "");
    network.nodes[1].kill();
    network.nodes[1].start();
    network.nodes[0].start();
    network.nodes[1].wait_for_payment_status(&later_invoice_id, "expired");
    let node = &network.nodes[1];
    wait_until("the first channel has resumed", || node.is_idle());

    let status = node.run(&["status", PAYMENT_ID]);
    let repeat = node.run(&[&payment[..], &["--timeout=1", "--json"]].concat());
    let sale = node.run(&["status", &invoice_id, "--json"]);
    let statuses = [repeat, sale].map(|exit| get_text(&exit.parse_json()["status"]));
    assert_eq!(statuses, ["recovering", "checking"]);
    status.expect_error(4, "cannot know");
    assert_contains(&node.run(&["status"]).stdout, "restored or copied");

    network.nodes[2].start();
    network.nodes[1].wait_for_payment_status(PAYMENT_ID, "saved");
    wait_for_history(&network.nodes[1], "lost");
    assert_eq!(network.get_idle_balances()[2], DEPOSIT_CENTS + 100);
}

#[test]
fn copied_home_pays_and_sells_and_is_complete_after_one_ledger_sync() {
    let mut network = Network::start_line(2);
    network.nodes[0].kill();
    let directory = network.nodes[0].home.get_directory().to_owned();
    Backup::copy_directory(0, directory).restore(&mut network);
    network.pay_invoice(0, 1, "1.00");
    network.pay_invoice(1, 0, "2.00");
    wait_for_history(&network.nodes[0], "unverified");
    network.start_ledger();
    network.nodes[0].run_json(&["channel", "sync"]);
    wait_for_history(&network.nodes[0], "complete");
    assert_eq!(network.nodes[0].run_json(&["status"])["node"]["history"], "complete");
    network.kill_ledger();
    network.nodes[0].kill();
    network.nodes[0].start();
    wait_for_history(&network.nodes[0], "complete");
}

#[test]
#[ignore = "slow"]
fn only_a_copy_of_the_channel_list_waits_for_the_ledger() {
    for (script, is_copy) in [
        ("cp -a 1.backup/. 1", true),
        ("tar -cf - -C 1.backup . | tar -xf - -C 1", true),
        ("cat 1.backup/channels.bin > 1/channels.bin", true),
        ("mv 1 original && cp -a original 1", true),
        ("mv 1 renamed && mv renamed 1", false),
        // What a crash leaves before and after the list is replaced.
        ("touch 1/channels.witness-999 1/channels.bin.tmp", false),
        ("cp -a 1.backup/channels.witness-* 1", false),
    ] {
        let mut network = Network::start(3, &[[0, 1]]);
        let directory = network.nodes[1].home.get_directory().to_owned();
        Backup::create(&mut network, 1, directory.clone());
        network.start_ledger();
        network.open_channel([1, 2]);
        network.kill_ledger();
        network.nodes.iter_mut().for_each(Node::kill);
        Exit::run(Command::new("sh").args(["-c", script]).current_dir(&network.directory))
            .expect_code(0);
        for _ in 0..2 {
            network.nodes[1].start();
            let status = network.nodes[1].run(&["status"]).expect_code(0).stdout;
            assert_eq!(status.contains("restored or copied"), is_copy, "{script}: {status}");
            network.nodes[1].kill();
        }
        let names = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name());
        assert_eq!(
            names.filter(|name| name.to_string_lossy().contains("channels.witness")).count(),
            1
        );
    }
}

#[test]
fn copied_homes_use_their_reservation_without_the_ledger() {
    let mut network = Network::start_line(3);
    let address = network.nodes[2].get_address();
    network.nodes[0].run_json(&["reservation", "automatic", "off"]);
    let reservation = network.nodes[0].run_json(&["reservation", "open", &address, "20.00"]);
    for index in [2, 0] {
        network.nodes[index].kill();
        let directory = network.nodes[index].home.get_directory().to_owned();
        Backup::copy_directory(index, directory).restore(&mut network);
        wait_until("the channel has resumed", || {
            let channel = find_channel(&network, index, 1);
            channel["phase"] == "open" && channel["is_pending"] == false
        });
        let (invoice_id, invoice) = network.nodes[2].create_invoice("1.00", "");
        for (digit, target) in [(index, &invoice), (index + 1, &address)] {
            let id = digit.to_string().repeat(32);
            let payment =
                network.nodes[0].run_json(&["pay", target, "1.00", "--id", &id, "--first"]);
            assert_eq!(payment["reservation_id"], reservation["id"], "payment {id}");
        }
        network.nodes[2].wait_for_payment_status(&invoice_id, "paid");
    }
}

#[test]
fn batch_is_refused_on_a_disk_from_before_its_payment_and_the_close_of_its_channel() {
    for is_whole_home in [false, true] {
        let mut network = Network::start(3, &[[0, 1], [1, 2], [0, 2]]);
        let path = network.directory.path().join("list.csv");
        fs::write(&path, format!("address,amount\n{},10\n", network.nodes[1].get_address()))
            .unwrap();
        let run_batch = |node: &Node, timeout_s: &str| {
            node.run(&["pay-all", path.to_str().unwrap(), "--batch", "A", "--timeout", timeout_s])
        };
        network.nodes[1].kill();
        run_batch(&network.nodes[0], "1").expect_code(3);
        network.nodes[1].start();
        let data = network.nodes[0].home.get_data_directory();
        let directory = if is_whole_home { data.parent().unwrap().to_owned() } else { data };
        let backup = Backup::create(&mut network, 0, directory);
        run_batch(&network.nodes[0], "30").expect_code(0);
        // The payout then equals the balance in the backup.
        network.pay_invoice(1, 0, "10.00");
        network.wait_until_idle();
        network.start_ledger();
        close_channel(&network, [0, 1], &["--force"]);
        wait_for_payout(&network, [0, 1]);

        backup.restore(&mut network);
        network.nodes[0].run_json(&["channel", "sync"]);
        run_batch(&network.nodes[0], "30").expect_error(1, "has lost history");
    }
}

#[test]
fn lost_history_does_not_affect_later_sales_and_payments() {
    let mut network = Network::start_line(2);
    let old_sale = get_text(&network.pay_invoice(0, 1, "2.00")["receipt"]);
    for index in [0, 1] {
        network.wait_until_idle();
        wipe_store(&mut network.nodes[index]);
        network.wait_until_idle();
        wait_for_history(&network.nodes[index], "lost");
    }
    let address = network.nodes[1].get_address();
    let new_sales =
        [network.pay_invoice(0, 1, "3.00"), network.nodes[0].run_json(&["pay", &address, "4.00"])];
    network.nodes[1].kill();
    network.nodes[0].run(&["pay", &address, "1.00", "--timeout", "1"]).expect_code(3);
    network.nodes[1].start();
    network.wait_until_idle();
    for sale in new_sales {
        network.nodes[1].run(&["refund", &get_text(&sale["id"])]).expect_code(0);
    }
    network.nodes[1].run(&["refund", &old_sale]).expect_error(1, "has lost history");
    network.nodes[1].run(&["refund", &old_sale, "--force"]).expect_code(0);
    for (since, is_incomplete) in [("2000-01-01", true), ("2999-01-01", false)] {
        let takings = network.nodes[1].run_json(&["takings", "--since", since]);
        assert_eq!(takings["warnings"].to_string().contains("lost history"), is_incomplete);
    }
}

#[test]
fn restored_wallet_pays_a_chosen_id_from_a_reservation() {
    let mut network = Network::start_line(3);
    wipe_store(&mut network.nodes[0]);
    network.wait_until_idle();
    let (payer, address) = (&network.nodes[0], network.nodes[2].get_address());
    wait_for_history(payer, "lost");
    let reservation = payer.run_json(&["reservation", "open", &address, "20.00"]);
    let payment = payer.run_json(&["pay", &address, "1.00", "--id", PAYMENT_ID, "--first"]);
    assert_eq!(payment["reservation_id"], reservation["id"]);
}

#[test]
fn payment_with_an_open_lock_fails_when_the_last_channel_closes() {
    let mut network = Network::start_line(2);
    let address = network.nodes[1].get_address();
    network.nodes[1].kill();
    let arguments = ["pay", &address, "1.00", "--id", PAYMENT_ID, "--timeout", "3600"];
    let _command = Process::spawn(network.nodes[0].create_command(&arguments));
    wait_until("the lock is signed", || !find_channel(&network, 0, 1)["locks"][0].is_null());
    close_channel(&network, [0, 1], &[]);
    network.nodes[0].wait_for_payment_status(PAYMENT_ID, "failed");
}

#[test]
fn relay_owns_the_same_after_the_ledger_paid_a_claim_that_its_next_channel_does_not_show() {
    let mut network = Network::start_line(3);
    let [customer, vendor] =
        [0, 2].map(|it| network.nodes[it].home.read_config().unwrap().udp_listen.unwrap());
    for (index, neighbor) in [(0, vendor), (2, customer)] {
        network.nodes[index].kill();
        network.nodes[index].edit_config(|config| config.neighbors.push(neighbor.into()));
        network.nodes[index].start();
    }
    network.wait_until_idle();
    network.nodes[0].run_json(&["reservation", "open", &network.nodes[2].get_address(), "20.00"]);
    network.nodes[1].kill();
    network.pay_invoice(0, 2, "10.00");
    network.nodes[2].kill();
    network.start_ledger();
    network.nodes[1].start();
    close_channel(&network, [0, 1], &["--force"]);
    let fee_cents = FEE_CENTS / 2;
    wait_until("the ledger has paid the claim", || {
        wait_for_payout(&network, [1, 0]) == DEPOSIT_CENTS + 1000 + fee_cents
    });
    assert_eq!(
        crate::cli::owned::get_owned_cents(&network.nodes[1]),
        2 * DEPOSIT_CENTS + fee_cents
    );
}

#[test]
fn node_exits_if_the_last_page_of_its_log_is_zeroed() {
    const PAGE_BYTES: usize = 4096;
    let mut network = Network::start_line(2);
    let path = network.nodes[1].home.get_store_path();
    let before = fs::read(&path).unwrap();
    network.pay_invoice(0, 1, "1.00");
    network.wait_until_idle();
    network.nodes[1].kill();
    let mut bytes = fs::read(&path).unwrap();
    let mut pages = bytes.chunks_mut(PAGE_BYTES).zip(before.chunks(PAGE_BYTES));
    pages.rfind(|(page, old_page)| page != old_page).unwrap().0.fill(0);
    fs::write(&path, bytes).unwrap();
    Exit::run(&mut network.nodes[1].create_command(&["node"])).expect_error(1, "is damaged");
}

#[test]
fn payee_refuses_a_batch_row_whose_retry_it_was_paid() {
    let mut network = Network::start_line(3);
    let path = network.directory.path().join("list.csv");
    fs::write(&path, format!("address,amount\n{},5\n", network.nodes[2].get_address())).unwrap();
    let run_batch = |network: &Network, timeout_s: &str| {
        fs::remove_file(path.with_extension("aid.result.csv")).ok();
        let options = ["--batch=aid", "--force", "--timeout", timeout_s];
        network.nodes[0].run(&[&["pay-all", path.to_str().unwrap()], &options[..]].concat())
    };
    let backup = Backup::create_of_store(&mut network, 0);
    network.sync_ledger_once(0);
    network.nodes[2].kill();
    run_batch(&network, "1").expect_code(3);
    network.nodes[2].start();
    network.wait_until_idle();
    run_batch(&network, "60").expect_code(0);
    network.pay_invoice(0, 1, "1.00");
    let balances = network.get_idle_balances();
    backup.restore(&mut network);
    network.wait_until_idle();
    run_batch(&network, "60").expect_code(0);
    assert_eq!(network.get_idle_balances(), balances);
}

#[test]
fn payee_refuses_the_retry_of_a_payment_that_it_was_paid() {
    let network = Network::start_line(2);
    let (address, first) = (
        network.nodes[1].get_address(),
        PAYMENT_ID.parse::<meshpay_protocol::PaymentId>().unwrap(),
    );
    for (id, expected_code) in [(first, 0), (first.to_retry(1), 3)] {
        network.nodes[0]
            .run(&["pay", &address, "1.00", "--id", &id.to_string()])
            .expect_code(expected_code);
    }
    assert_eq!(network.get_idle_balances()[1], DEPOSIT_CENTS + 100);
}
