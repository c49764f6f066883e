//! `town check`.

use std::time::Duration;

use super::fixture::Town;
use crate::support::process::{assert_contains, wait_until};

const HOUR: Duration = Duration::from_secs(3600);
const ROWS: &str = "\
hall,,market,100,100
stall,vendor,market,,100,20
stall,,hall,,100
small,vendor,market,,30,20
small,,hall,,30
ready,,market,10,5
ready,,hall,10,5
single,,market,10,5
full,,market,10,
full,,hall,10,
unprepared,,market,10,5
unprepared,,hall,10,5
silent,,market,10,5
silent,,hall,10,5
=late,,market,10,5";

#[test]
fn check_names_exactly_the_planted_faults() {
    let mut town = Town::start_ledger();
    town.run_check(&[]).expect_error(1, "the ledger has no roster");
    town.add_kiosk("market", &[]);
    town.add_kiosk("hall", &["market"]);
    let phones = ["stall", "small", "ready", "single", "full", "unprepared", "silent", "=late"];
    phones.iter().for_each(|name| town.add_phone(name, &["market", "hall"]));
    town.run_setup(ROWS).expect_code(0);
    town.join_all(&phones[..7]);
    town.sync_until_funded(58_500);
    let stall = town.nodes["stall"].get_address();
    for name in ["ready", "single", "full", "silent"] {
        town.nodes[name].run_json(&["reservation", "open", &stall, "2.00"]);
    }
    town.sync_until_funded(58_500);
    town.nodes.get_mut("silent").unwrap().kill();
    town.network.advance_ledger_clock(25 * HOUR);
    town.sync_until_funded(58_500);
    town.network.start_ledger();

    let expected = [
        "small will_run_full",
        "=late not_joined",
        "full cannot_receive",
        "silent no_recent_sync",
        "single single_kiosk",
        "unprepared not_prepared",
    ];
    assert_eq!(town.list_findings(&[]), expected);
    let table = town.run_check(&[]).expect_code(3).stdout;
    for text in [
        "takes 20.00 a day: full on day 4.",
        "Its only kiosk is market.",
        "4 of 10 wallets are ready.",
    ] {
        assert_contains(&table, text);
    }
    assert_contains(&town.run_check(&["--csv"]).stdout, "\n'=late,resident,not_joined,");
    let findings = town.list_findings(&["--days=3", "--max-sync-age=26"]);
    assert_eq!(findings, [expected[1], expected[2], expected[4], expected[5]]);
    assert!(town.list_findings(&["--days=20"]).contains(&"ready not_prepared".to_owned()));

    // Sales before the storm count only once the vendor shares its fill level.
    wait_until("the market pays the stall", || {
        town.nodes["market"].run(&["pay", &stall, "40.00", "--id", &"1".repeat(32)]).code == Some(0)
    });
    for (setting, is_named) in [("off", false), ("on", true)] {
        town.nodes["stall"].run_json(&["town", "share", setting]);
        town.nodes["stall"].run_json(&["channel", "sync"]);
        assert_eq!(town.list_findings(&[]).contains(&"stall will_run_full".to_owned()), is_named);
    }
}
