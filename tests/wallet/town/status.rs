//! `town status`.

use std::time::Instant;

use serde_json::{Value, json};

use super::fixture::Town;
use crate::support::process::{assert_contains, wait_until};

/// A formula, markup, and a character that reverses the rest of a line.
pub const VENDOR: &str = "=<b>Stall\u{202e}";

/// Starts the kiosks hall, market, school and north in a line, and a full vendor beside the school. It
/// then stops the ledger and the north.
pub fn start_storm() -> Town {
    let mut town = Town::start_ledger();
    town.add_kiosk("hall", &[]);
    for [name, neighbor] in [["market", "hall"], ["school", "market"], ["north", "school"]] {
        town.add_kiosk(name, &[neighbor]);
    }
    [VENDOR, "private"].iter().for_each(|name| town.add_phone(name, &["school"]));
    let trunks = "hall,,market,50,50\nmarket,,school,50,50\nschool,,north,50,50";
    town.run_setup(&format!("{trunks}\n{VENDOR},vendor,school,,20\nprivate,vendor,school,,20"))
        .expect_code(0);
    town.join_all(&[VENDOR, "private"]);
    town.sync_until_funded(34_000);
    town.network.kill_ledger();
    town.nodes[VENDOR].run_json(&["town", "share", "on"]);
    wait_until("every member answers", || {
        town.nodes["hall"].run(&["town", "status"]).code == Some(0)
    });
    for name in [VENDOR, "private"] {
        town.nodes["hall"].run_json(&["pay", &town.nodes[name].get_address(), "19.00"]);
    }
    town.nodes["school"].run_json(&["power", "--battery=12"]);
    town.nodes.get_mut("north").unwrap().kill();
    town
}

#[test]
#[ignore = "slow"]
fn kiosk_three_hops_away_names_a_stopped_kiosk_and_a_full_vendor() {
    let town = start_storm();
    let (hall, start) = (&town.nodes["hall"], Instant::now());
    let expected = json!([
        ["north", ["down"]],
        ["school", ["low_battery"]],
        [VENDOR, ["running_full"]],
        ["hall", []],
        ["market", []],
        ["private", []]
    ]);
    wait_until("the hall names the problems", || {
        let status = hall.run(&["town", "status", "--json"]).parse_json();
        let members = status["members"].as_array().unwrap().iter();
        Value::from_iter(members.map(|it| json!([it["name"], it["problems"]]))) == expected
    });
    eprintln!("named after {:?}", start.elapsed());
    let table = hall.run(&["town", "status"]).expect_code(3).stdout;
    for text in [
        "=<b>Stall\\u{202e}",
        "90% full",
        "battery 12%, 0 of 2 relayed payments refused",
        "fill level not shared",
    ] {
        assert_contains(&table, text);
    }
    let csv = hall.run(&["town", "status", "--csv"]).expect_code(3).stdout;
    assert_contains(&csv, "\n'=<b>Stall\\u{202e},vendor,answered,running_full,");
    town.nodes[VENDOR].run(&["town", "status"]).expect_error(1, "only at a kiosk");
}
