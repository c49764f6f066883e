//! No column of a roster or of a plan's members is dropped silently.

use std::fs;

use meshpay_base::NodeKind;
use meshpay_protocol::Identity;
use meshpay_protocol::text::Contact;

use crate::support::process::{Exit, assert_contains, create_command};

const MEMBERS: &str =
    "market,kiosk,770.00,,\nhall,kiosk,770.00,,\nbakery,vendor,0.00,20.00,\nana,resident,50.00,,";

/// Runs `arguments` in a new directory, whose `table.csv` has `text`.
fn run_with_table(text: &str, arguments: &[&str]) -> Exit {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("table.csv"), text).unwrap();
    Exit::run(create_command(arguments).current_dir(&directory))
}

#[test]
fn roster_with_any_misspelled_or_untitled_column_is_refused() {
    let names = [
        "kind",
        "funds",
        "peer",
        "deposit",
        "peer_deposit",
        "private",
        "daily_takings",
        "max_takings",
    ];
    let arguments =
        ["ledger", "setup", "table.csv", "--data-dir=ledger", "--homes=homes", "--dry-run"];
    let header = format!("name,address,{}", names.join(","));
    let rows = "market,,kiosk,,,,,,,\nana,,vendor,1.00,market,2.00,3.00,yes,4.00,5.00\n";
    run_with_table(&format!("{header}\n{rows}"), &arguments).expect_code(0);
    for name in names {
        for spelling in [format!("{name}?"), format!("{name} (USD)"), String::new()] {
            let header = header.replacen(&format!(",{name}"), &format!(",{spelling}"), 1);
            let exit = run_with_table(&format!("{header}\n{rows}"), &arguments);
            exit.expect_error(1, &format!("is unknown, and the header lacks {name};"));
        }
    }
    let exit = run_with_table(&format!("{header},note\n{rows}"), &arguments);
    assert_contains(&exit.expect_code(0).stderr, "not read: \"note\"");
}

#[test]
fn plan_refuses_an_address_outside_its_column() {
    let (key, kind) = (Identity::from_seed(&[1; 32]).key(), NodeKind::Phone);
    let address = Contact { key, kind, locator: Vec::new(), hints: Vec::new() };
    for (title, expected_code) in [("", 1), ("wallet", 1), ("address", 0)] {
        let text = format!("name,kind,money,daily_takings,{title}\n{MEMBERS}{address}\n");
        let exit = run_with_table(
            &text,
            &["town", "plan", "table.csv", "--out=roster.csv", "--total=1590.00"],
        );
        assert_eq!(
            exit.stderr.contains("holds 1 addresses"),
            expected_code == 1,
            "{}",
            exit.stderr
        );
        exit.expect_code(expected_code);
    }
}

#[test]
fn plan_with_unread_text_needs_the_total() {
    let text = format!("name,kind,money,daily_takings,\n{MEMBERS}w groszach\n");
    let run_plan = |options: &[&str]| {
        run_with_table(
            &text,
            &[&["town", "plan", "table.csv", "--out=roster.csv"], options].concat(),
        )
    };
    run_plan(&[]).expect_error(1, "(the untitled column 5)");
    run_plan(&["--total=15.90"]).expect_error(1, "add up to 1590.00");
    assert_contains(
        &run_plan(&["--total=1590.00"]).expect_code(0).stderr,
        "not read: the untitled column 5",
    );
}
