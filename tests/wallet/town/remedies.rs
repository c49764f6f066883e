//! The town's commands name each fault of a member, and nothing once its remedy has run.

use std::fs;

use meshpay_protocol::limits::MAX_CHANNEL_COUNT;

use super::fixture::Town;
use crate::ledger::closed_last_hop::cut_off_from_ledger;
use crate::support::network::get_text;
use crate::support::process::{Exit, assert_contains, create_command, wait_until};

const ROWS: &str = "ana,,market,50,20";

fn start_pair() -> Town {
    let mut town = Town::start_ledger();
    town.add_kiosk("market", &[]);
    town.add_phone("ana", &["market"]);
    town
}

/// Syncs the running nodes until `town check` has `finding`, or lacks it.
#[track_caller]
fn wait_for_finding(town: &Town, finding: &str, is_expected: bool) {
    wait_until(&format!("the presence of {finding:?} is {is_expected}"), || {
        let running = town.nodes.values().filter(|node| node.process.is_some());
        running.for_each(|node| drop(node.run_json(&["channel", "sync"])));
        town.list_findings(&[]).iter().any(|it| it == finding) == is_expected
    });
}

fn get_planned_state(town: &Town, name: &str) -> String {
    get_text(&town.nodes[name].run_json(&["town", "join", "--dry-run"])["channels"][0]["state"])
}

fn get_channel_id(town: &Town, name: &str) -> String {
    get_text(&town.nodes[name].run_json(&["channel", "list"])[0]["id"])
}

#[test]
fn own_channel_with_a_planned_peer_is_named_until_it_is_refilled() {
    let town = start_pair();
    town.run_setup(ROWS).expect_code(0);
    town.nodes["ana"].run_json(&["channel", "open", &town.nodes["market"].get_address(), "1.00"]);
    town.sync_until_funded(100);
    assert_eq!(get_planned_state(&town, "ana"), "replaced");
    for (name, amount) in [("ana", "49.00"), ("market", "20.00")] {
        wait_for_finding(&town, &format!("{name} unused_deposit"), true);
        town.nodes[name].run_json(&["channel", "refill", &get_channel_id(&town, name), amount]);
        wait_for_finding(&town, &format!("{name} unused_deposit"), false);
    }
}

#[test]
fn settled_channel_is_reported_as_closed() {
    let town = start_pair();
    town.run_setup(ROWS).expect_code(0);
    town.join_all(&["ana"]);
    town.sync_until_funded(7000);
    let output = town.run_setup(ROWS).expect_code(0).stdout;
    assert!(output.contains("1 channels are opened") && !output.contains("planned"), "{output}");
    town.nodes["ana"].run(&["channel", "close", "--all"]);
    town.sync_until_funded(0);
    let output = town.run_setup(ROWS).expect_code(0).stdout;
    assert_contains(&output, "0 channels are opened");
    assert_contains(&output, "1 channels are closed");
    assert_eq!(get_planned_state(&town, "ana"), "closed");
    wait_for_finding(&town, "ana no_kiosk", true);
    town.nodes["ana"].run_json(&["channel", "open", &town.nodes["market"].get_address(), "50.00"]);
    wait_for_finding(&town, "ana no_kiosk", false);
}

/// A roster opens only a pair's first channel.
#[test]
#[should_panic(expected = "the roster has planned no new channel")]
fn settled_town_is_set_up_again_for_a_second_storm() {
    let town = start_pair();
    town.run_setup(ROWS).expect_code(0);
    town.join_all(&["ana"]);
    town.sync_until_funded(7000);
    town.nodes["ana"].run(&["channel", "close", "--all"]);
    town.sync_until_funded(0);
    town.run_setup(ROWS).expect_code(0);
    assert_eq!(get_planned_state(&town, "ana"), "offered", "the roster has planned no new channel");
}

#[test]
fn private_channel_prepares_only_the_end_that_has_money_in_it() {
    let mut town = start_pair();
    town.add_phone("ben", &["ana"]);
    town.run_setup(&format!("{ROWS}\nben,,market,50,20\nben,,ana,40,,,,yes")).expect_code(0);
    town.join_all(&["ana", "ben"]);
    town.sync_until_funded(18_000);
    wait_for_finding(&town, "ben not_prepared", false);
    wait_for_finding(&town, "ana not_prepared", true);
    let (ana, path) = (town.nodes["ana"].get_address(), town.get_path("purchases.csv"));
    fs::write(&path, format!("address,amount\n{ana},0.10\n")).unwrap();
    let prepare = ["prepare", "--dry-run", "--purchases", path.to_str().unwrap()];
    let output = town.nodes["ben"].run(&prepare).expect_code(0).stdout;
    assert_contains(&output, "Your channels pay these vendors");

    town.nodes["ben"].run_json(&["pay", &ana, "40.00"]);
    wait_for_finding(&town, "ben not_prepared", true);
    wait_for_finding(&town, "ana not_prepared", false);
}

#[test]
fn kiosk_with_an_old_directory_is_named_until_it_syncs() {
    let mut town = start_pair();
    town.run_setup(ROWS).expect_code(0);
    wait_for_finding(&town, "market no_recent_sync", false);
    town.nodes.get_mut("market").unwrap().kill();
    town.add_kiosk("harbor", &[]);
    town.run_setup(ROWS).expect_code(0);
    wait_for_finding(&town, "market no_recent_sync", true);
    town.nodes.get_mut("market").unwrap().start();
    wait_for_finding(&town, "market no_recent_sync", false);
}

#[test]
fn kiosk_that_lacks_a_planned_deposit_is_named_until_it_is_funded() {
    let town = start_pair();
    town.run_setup(ROWS).expect_code(0);
    let market = town.nodes["market"].get_address();
    town.network.run_ledger_command(&["withdraw", &market, "1.00"]);
    town.join_all(&["ana"]);
    wait_for_finding(&town, "market account_short", true);
    let output = town.nodes["market"].run(&["town", "join"]).expect_code(0).stdout;
    assert_contains(&output, "take 20.00, but the account holds 19.00");
    assert_contains(&output, "The roster credits each deposit only once");
    assert_contains(&town.run_check(&[]).stdout, "the roster has already credited these deposits");
    town.network.run_ledger_command(&["fund", &market, "1.00"]);
    town.sync_until_funded(7000);
    wait_for_finding(&town, "market account_short", false);
}

#[test]
fn declined_channel_is_offered_again_to_its_proposer() {
    let mut town = Town::start_ledger();
    ["ana", "bakery"].iter().for_each(|name| town.add_phone(name, &[]));
    town.run_setup("bakery,vendor\nana,,bakery,20,,,,yes").expect_code(0);
    town.join_all(&["ana"]);
    town.nodes["bakery"].run_json(&["channel", "sync"]);
    town.nodes["bakery"].run_json(&["channel", "close", &get_channel_id(&town, "bakery")]);
    town.join_all(&["bakery"]);
    assert_eq!(get_planned_state(&town, "ana"), "offered");
    wait_for_finding(&town, "ana not_joined", true);
    wait_for_finding(&town, "bakery not_joined", false);
    town.join_all(&["ana"]);
    town.sync_until_funded(2000);
}

#[test]
fn close_of_a_merely_offered_channel_claims_no_withdrawal() {
    let town = start_pair();
    town.run_setup(ROWS).expect_code(0);
    let ana = &town.nodes["ana"];
    let id = get_text(&ana.run_json(&["town", "join", "--dry-run"])["channels"][0]["id"]);
    let output = ana.run(&["channel", "close", &id]).expect_code(0).stdout;
    assert!(output.contains("still offers it") && !output.contains("withdrawn"), "{output}");
    assert_eq!(get_planned_state(&town, "ana"), "offered");
}

#[test]
fn join_between_two_windows_says_that_nothing_was_accepted() {
    let mut town = start_pair();
    town.run_setup(ROWS).expect_code(0);
    assert_eq!(get_planned_state(&town, "ana"), "offered");
    town.nodes["market"].run_json(&["channel", "sync"]);
    let ana = town.nodes.get_mut("ana").unwrap();
    cut_off_from_ledger(ana);
    ana.restart_with(|_| {});
    wait_until("a gateway answers", || ana.run(&["channel", "sync"]).code == Some(0));
    town.network.kill_ledger();
    ana.run(&["town", "join", "--deposit=50.00"]).expect_error(5, "nothing was accepted");
}

#[test]
fn only_the_kind_phone_turns_a_vendor_into_a_resident() {
    let town = start_pair();
    for (kind, daily_takings, expected_role, has_warning) in [
        ("vendor", "5", "vendor", false),
        ("", "", "vendor", false),
        ("phone", "5", "vendor", false),
        ("phone", "", "resident", true),
        ("", "", "resident", false),
    ] {
        let exit = town.run_setup_with_options(
            &format!("ana,{kind},market,50,20,{daily_takings}"),
            &["--demote-vendors"],
        );
        assert_eq!(exit.expect_code(0).stderr.contains("become residents"), has_warning);
        let membership = town.nodes["ana"].run_json(&["town", "join", "--dry-run"]);
        assert_eq!(membership["role"], expected_role, "kind is {kind:?}");
    }
}

#[test]
fn repeat_of_the_first_roster_keeps_a_later_demotion() {
    let (town, first_rows) = (start_pair(), "ana,vendor,market,50,20,5");
    town.run_setup(first_rows).expect_code(0);
    town.run_setup_with_options("ana,phone,market,50,20,", &["--demote-vendors"]).expect_code(0);
    let get_role = || town.nodes["ana"].run_json(&["town", "join", "--dry-run"])["role"].take();
    for options in [&[][..], &["--demote-vendors"]] {
        let exit = town.run_setup_with_options(first_rows, options).expect_code(0);
        assert_eq!(get_role(), "resident", "the old roster has undone the demotion");
        assert_contains(&exit.stderr, "--promote-vendors");
    }
    town.run_setup_with_options("ana,,market,50,20,", &["--promote-vendors"]).expect_code(0);
    assert_eq!(get_role(), "resident");
    town.run_setup_with_options(first_rows, &["--promote-vendors"]).expect_code(0);
    assert_eq!(get_role(), "vendor");
    assert!(!town.run_setup(first_rows).expect_code(0).stderr.contains("vendors"));
}

#[test]
fn repeat_of_the_first_roster_keeps_a_later_role_and_its_takings() {
    let (town, first_rows) = (start_pair(), "ana,phone,market,50,20");
    town.run_setup(first_rows).expect_code(0);
    town.join_all(&["ana"]);
    town.sync_until_funded(7000);
    town.run_setup("ana,vendor,market,50,20,50").expect_code(0);
    assert_contains(&town.run_setup(first_rows).expect_code(0).stderr, "--demote-vendors");
    assert_eq!(town.nodes["ana"].run_json(&["town", "join", "--dry-run"])["role"], "vendor");
    wait_for_finding(&town, "ana will_run_full", true);
}

/// Opens ana's channel with a kiosk, and those of `rows` with the vendor bakery.
fn start_town_with_vendor(rows: &str, expected_cents: u64) -> Town {
    let mut town = start_pair();
    town.add_phone("bakery", &["ana"]);
    town.run_setup(&format!("{ROWS}\nbakery,vendor\n{rows}")).expect_code(0);
    town.join_all(&["ana", "bakery"]);
    town.sync_until_funded(expected_cents);
    town
}

#[test]
fn channel_with_a_vendor_prepares_a_resident_until_it_is_disputed() {
    for private in ["yes", ""] {
        let mut town = start_town_with_vendor(&format!("ana,,bakery,10,,,,{private}"), 8000);
        wait_for_finding(&town, "ana not_prepared", false);
        town.nodes.get_mut("ana").unwrap().kill();
        let id = get_channel_id(&town, "bakery");
        town.nodes["bakery"].run(&["channel", "close", &id, "--force"]).expect_code(0);
        wait_for_finding(&town, "ana not_prepared", true);
    }
}

#[test]
fn unplanned_channel_with_a_vendor_prepares_a_resident() {
    let town = start_town_with_vendor("bakery,,market,20,", 9000);
    town.network.run_ledger_command(&["fund", &town.nodes["ana"].get_address(), "10.00"]);
    town.nodes["ana"].run_json(&["channel", "open", &town.nodes["bakery"].get_address(), "10.00"]);
    town.sync_until_funded(10_000);
    town.nodes["ana"].run_json(&["channel", "sync"]);
    let is_named = town.list_findings(&[]).iter().any(|it| it == "ana not_prepared");
    assert!(!is_named, "the channel with the vendor does not count");
    wait_for_finding(&town, "ana no_recent_sync", false);
    // A slow purchase would open a reservation.
    town.nodes["ana"].run_json(&["reservation", "automatic", "off"]);
    town.nodes["ana"].run_json(&["pay", &town.nodes["bakery"].get_address(), "10.00"]);
    wait_for_finding(&town, "ana not_prepared", true);
}

/// Ben declines ana's proposal, which she then withdraws if `is_withdrawn`, and he joins after all.
fn join_after_decline(is_withdrawn: bool) -> Town {
    let mut town = Town::start_ledger();
    ["ana", "ben"].iter().for_each(|name| town.add_phone(name, &[]));
    town.run_setup("ana,,ben,20,,,,yes").expect_code(0);
    town.join_all(&["ana"]);
    town.nodes["ben"].run_json(&["channel", "sync"]);
    town.nodes["ben"].run_json(&["channel", "close", &get_channel_id(&town, "ben")]);
    assert_eq!(get_planned_state(&town, "ana"), "offered");
    if is_withdrawn {
        town.nodes["ana"].run_json(&["channel", "close", &get_channel_id(&town, "ana")]);
    }
    town.join_all(&["ben"]);
    town
}

#[test]
fn declined_channel_between_equals_waits_for_its_proposer() {
    let town = join_after_decline(false);
    (0..2).for_each(|_| _ = town.nodes["ana"].run_json(&["channel", "sync"]));
    let state = get_planned_state(&town, "ana");
    assert_eq!(state, "offered", "the channel has opened while it was offered");
    town.join_all(&["ana"]);
    assert_eq!(get_planned_state(&town, "ana"), "opened");
}

#[test]
fn declined_and_withdrawn_channel_between_equals_waits_for_its_proposer() {
    assert_eq!(get_planned_state(&join_after_decline(true), "ana"), "offered");
}

/// Plans a town of one kiosk, one vendor and `resident_count` residents, who each have paid `payee`.
fn run_plan(resident_count: usize, payee: &str) -> Exit {
    let directory = tempfile::tempdir().unwrap();
    let mut members = "name,kind,money\nhall,kiosk,90000.00\nstall,vendor,0\n".to_owned();
    let mut purchases = "payer,payee,amount\n".to_owned();
    for name in (0..resident_count).map(|index| format!("resident {index}")) {
        members += &format!("{name},resident,50.00\n");
        if name != payee {
            purchases += &format!("{name},{payee},2.00\n");
        }
    }
    fs::write(directory.path().join("members.csv"), members).unwrap();
    fs::write(directory.path().join("purchases.csv"), purchases).unwrap();
    let mut command = create_command(&["town", "plan", "members.csv", "--out=roster.csv"]);
    command.args(["--purchases=purchases.csv", "--no-private-channels"]);
    Exit::run(command.current_dir(directory.path()))
}

#[test]
fn plan_is_refused_above_the_channel_limit() {
    run_plan(MAX_CHANNEL_COUNT - 1, "stall").expect_code(0);
    run_plan(MAX_CHANNEL_COUNT, "stall").expect_error(1, "the town needs more kiosks");
}

#[test]
fn plan_names_a_resident_that_it_lists_as_a_vendor() {
    assert_eq!(run_plan(10, "stall").expect_code(0).stderr, "");
    assert_contains(&run_plan(10, "resident 3").expect_code(0).stderr, "\"resident 3\"");
}
