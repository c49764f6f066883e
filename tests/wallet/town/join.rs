//! `ledger setup` with wallets whose keys the operator lacks, and `town join`.

use std::os::fd::AsFd;
use std::time::Instant;

use meshpay_protocol::limits::MAX_CHANNEL_COUNT;
use rayon::prelude::*;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};

use super::fixture::{Town, read_address};
use crate::api::http::send_request;
use crate::ledger::old_ledger::{back_up_ledger, restore_old_database};
use crate::ledger::recovery::collect_statements;
use crate::support::network::Node;
use crate::support::process::{Exit, assert_contains};

const ROWS: &str = "ana,,market,50,20";

fn start_pair() -> Town {
    let mut town = Town::start_ledger();
    town.add_kiosk("market", &[]);
    town.add_phone("ana", &["market"]);
    town
}

/// Runs `town join` in a terminal in which the user types `answer`.
fn answer_question(node: &Node, answer: &str) -> Exit {
    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let controller = openpt(flags).unwrap();
    unlockpt(&controller).unwrap();
    let terminal = ioctl_tiocgptpeer(&controller, flags).unwrap();
    rustix::io::write(controller.as_fd(), answer.as_bytes()).unwrap();
    Exit::run(node.create_command(&["town", "join"]).stdin(terminal))
}

#[test]
fn resident_sees_the_deposits_and_nothing_moves_without_her_consent() {
    let town = start_pair();
    let ana = &town.nodes["ana"];
    ana.run(&["town", "join"]).expect_error(1, "no roster lists this wallet");
    assert_contains(&town.run_setup(ROWS).expect_code(0).stdout, "1 channels are planned");
    assert!(!town.get_path("homes/ana").exists());

    let preview = ana.run(&["town", "join", "--dry-run"]).expect_code(0).stdout;
    assert_contains(&preview, "market  kiosk        50.00            20.00  offered");
    ana.run(&["town", "join"]).expect_error(1, "pass --deposit 50.00");
    ana.run(&["town", "join", "--deposit=49.99"]).expect_error(1, "the channels take 50.00");
    answer_question(ana, "no\n").expect_error(1, "moves 50.00 of the 50.00 in your account");
    town.sync_until_funded(0);
    assert_eq!(town.get_audit()["in_accounts"], 7000);

    answer_question(ana, "yes\n").expect_code(0);
    town.sync_until_funded(7000);
    assert_contains(&ana.run(&["town", "join"]).expect_code(0).stdout, "opened");
    let membership = town.nodes["market"].run_json(&["town", "join"]);
    assert!(membership["channels"][0]["peer_name"].is_null(), "a kiosk learns no resident's name");
    town.nodes["market"].run_json(&["pay", &ana.get_address(), "20.00"]);
}

#[test]
fn repeated_setup_credits_each_deposit_once_and_refuses_other_deposits() {
    let mut town = start_pair();
    town.run_setup(ROWS).expect_code(0);
    for is_joined in [false, true] {
        if is_joined {
            town.join_all(&["ana"]);
            town.sync_until_funded(7000);
            town.network.start_ledger();
        }
        assert_contains(&town.run_setup(ROWS).expect_code(0).stdout, "It creates 0.00");
        for rows in ["ana,,market,51,20", "ana,,market,50,"] {
            town.run_setup(rows).expect_error(1, "with other deposits");
        }
        assert_eq!(town.get_audit()["supply"], 7000);
    }
}

#[test]
fn roster_that_replaces_a_channel_needs_additional() {
    let mut town = start_pair();
    town.add_kiosk("hall", &[]);
    town.run_setup(ROWS).expect_code(0);
    town.run_setup("ana,,hall,50,20").expect_error(1, "omits 1 channels of earlier rosters");
    assert_eq!(town.get_audit()["supply"], 7000);
    town.run_setup(&format!("{ROWS}\nana,,hall,5,2")).expect_code(0);
    assert_eq!(town.get_audit()["supply"], 7700);
}

#[test]
fn roster_that_replaces_an_address_needs_additional() {
    let mut town = start_pair();
    town.run_setup(ROWS).expect_code(0);
    town.nodes.remove("ana");
    town.nodes.insert("ana b".into(), town.create_wallet("second", false));
    town.run_setup("ana b,,market,50,20").expect_error(1, "may be the same people");
    assert_eq!(town.get_audit()["supply"], 7000);
}

#[test]
fn lost_roster_repays_the_deposits_of_its_planned_channels() {
    let mut town = start_pair();
    let backup = back_up_ledger(&mut town.network, "old");
    town.network.start_ledger();
    town.run_setup(ROWS).expect_code(0);
    town.join_all(&["ana"]);
    town.sync_until_funded(7000);
    restore_old_database(&mut town.network, &backup);
    town.network.nodes.extend(std::mem::take(&mut town.nodes).into_values());
    collect_statements(&town.network);
    town.nodes
        .extend(["ana", "market"].map(String::from).into_iter().zip(town.network.nodes.drain(..)));
    town.network.run_ledger_command(&["recovery", "end", "--only-ledger"]);
    for expected in ["It creates 70.00", "It creates 0.00"] {
        assert_contains(&town.run_setup(ROWS).expect_code(0).stdout, expected);
        let audit = town.get_audit();
        assert_eq!(
            [&audit["supply"], &audit["in_channels"], &audit["in_accounts"]],
            [7000, 7000, 0]
        );
    }
}

#[test]
fn two_phones_open_their_planned_channel_whichever_accepts_first() {
    let mut town = Town::start_ledger();
    ["ana", "ben", "stall"].iter().for_each(|name| town.add_phone(name, &[]));
    let warning =
        town.run_setup("ana,,ben,10,5\nana,,stall,3,1\nstall,vendor,ben,0,4").expect_code(0).stderr;
    assert_eq!(warning, "");
    town.join_all(&["stall", "ben", "ana"]);
    town.sync_until_funded(2300);
}

#[test]
fn setup_warns_of_a_resident_who_cannot_receive() {
    let exit = start_pair().run_setup("ana,,market,50,").expect_code(0);
    assert_contains(&exit.stderr, "1 wallets can receive no wage");
    assert_contains(&exit.stderr, "\"ana\"");
}

#[test]
fn join_accepts_nothing_if_the_account_lacks_the_deposits() {
    let town = start_pair();
    town.run_setup(ROWS).expect_code(0);
    town.network.run_ledger_command(&["withdraw", &read_address(&town.nodes["ana"]), "1.00"]);
    town.nodes["ana"]
        .run(&["town", "join", "--deposit=50.00"])
        .expect_error(1, "the account holds 49.00. If the ledger has lost records");
    assert!(town.list_findings(&[]).contains(&"ana not_joined".to_owned()));
}

#[test]
fn request_to_join_has_room_for_the_most_channels() {
    let town = start_pair();
    town.run_setup(ROWS).expect_code(0);
    let body = serde_json::json!({ "channel_ids": vec!["0".repeat(16); MAX_CHANNEL_COUNT] });
    let response = send_request(&town.nodes["ana"], "POST", "/v1/town/join", &body.to_string());
    response.expect_error(409, "the roster plans no channel with id");
}

/// Each kiosk gets more channels than it may propose. The market accepts by its configuration, and the hall
/// by one command. `MESHPAY_WALLET_COUNT` changes the number of residents.
#[test]
#[ignore = "slow"]
fn many_self_made_wallets_join_with_one_command_each() {
    const CONCURRENCY: usize = 8;
    let wallet_count: u64 =
        std::env::var("MESHPAY_WALLET_COUNT").map_or(80, |it| it.parse().unwrap());
    let mut town = Town::start_ledger();
    town.add_kiosk("market", &[]);
    town.start_node("hall", town.create_wallet("hall", true), &["market"]);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(CONCURRENCY).build().unwrap();
    let create_wallet =
        |index| (format!("resident {index}"), town.create_wallet(&format!("r{index}"), false));
    let wallets: Vec<_> =
        pool.install(|| (0..wallet_count).into_par_iter().map(create_wallet).collect());
    let rows = wallets.iter().map(|(name, _)| format!("{name},,market,30,10\n{name},,hall,20,5\n"));
    let rows = String::from_iter(rows);
    town.nodes.extend(wallets);

    let start = Instant::now();
    town.run_setup(&rows).expect_code(0);
    eprintln!("set up after {:?}", start.elapsed());
    town.join_all(&["hall"]);
    let residents = Vec::from_iter(town.nodes.values_mut().filter(|node| node.process.is_none()));
    pool.install(|| {
        residents.into_par_iter().for_each(|node| {
            node.start();
            node.run_json(&["town", "join", "--deposit=50.00"]);
            node.kill();
        })
    });
    eprintln!("joined after {:?}", start.elapsed());
    town.sync_until_funded(wallet_count * 6500);
    eprintln!("opened after {:?}", start.elapsed());
    let findings = town.list_findings(&[]);
    eprintln!("checked after {:?}", start.elapsed());
    assert!(!findings.iter().any(|it| it.ends_with("not_joined") || it.ends_with("single_kiosk")));
    assert_eq!(town.get_audit()["in_accounts"], 0);
}
