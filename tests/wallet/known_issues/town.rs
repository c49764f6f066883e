//! False answers of the town's commands.

use crate::support::process::wait_until;
use crate::town::fixture::Town;

#[test]
#[should_panic(expected = "the mistyped name has got a wallet")]
fn mistyped_name_in_a_channel_row_makes_no_wallet() {
    let town = Town::start_ledger();
    let exit = town
        .run_setup("market,kiosk\nhall,kiosk\nmariana,phone,market,50,20\nmarianna,,hall,50,20");
    let is_created = exit.code == Some(0) && town.get_path("homes/marianna").exists();
    assert!(!is_created || exit.stderr.contains("marianna"), "the mistyped name has got a wallet");
}

#[test]
#[ignore = "slow"]
#[should_panic(expected = "the vendor that nobody can pay has no problem")]
fn vendor_whose_only_kiosk_is_down_needs_attention() {
    let mut town = Town::start_ledger();
    town.add_kiosk("hall", &[]);
    town.add_kiosk("market", &["hall"]);
    town.add_phone("stall", &["hall", "market"]);
    town.run_setup("hall,,market,50,50\nstall,vendor,market,,20").expect_code(0);
    town.join_all(&["stall"]);
    town.sync_until_funded(12_000);
    town.nodes["stall"].run_json(&["town", "share", "on"]);
    town.nodes.get_mut("market").unwrap().kill();
    wait_until("the vendor can receive nothing", || {
        town.nodes["stall"].run_json(&["balance"])["max_receivable_cents"] == 0
    });
    let get_vendor = || {
        let status =
            town.nodes["hall"].run(&["town", "status", "--json", "--timeout=1"]).parse_json();
        status["members"]
            .as_array()
            .unwrap()
            .iter()
            .find(|it| it["name"] == "stall")
            .unwrap()
            .clone()
    };
    wait_until("the vendor answers", || get_vendor()["state"] == "answered");
    let problems = get_vendor()["problems"].take();
    assert_ne!(problems, serde_json::json!([]), "the vendor that nobody can pay has no problem");
}
