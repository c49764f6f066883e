//! `town plan`, and the town that its roster opens.

use std::fs;
use std::path::Path;

use super::fixture::{Town, read_address};
use crate::support::process::{Exit, create_command};

const MEMBERS: &str = "\
name,kind,money,nearest_kiosk,x_m,y_m
bakery,vendor,20.00,hall,,
#1 Ana,resident,300.00,,10,0
hall,kiosk,900.00,,0,0
market,kiosk,100.00,,90,0
";
const PURCHASES: &str = "payer,payee,amount\n\"#1 Ana\",bakery,4.50\n\"#1 ana\",Bakery,3.00\n";

fn run_plan(directory: &Path, members: &str, purchases: &str) -> Exit {
    run_plan_with_options(directory, members, purchases, &[])
}

fn run_plan_with_options(
    directory: &Path,
    members: &str,
    purchases: &str,
    options: &[&str],
) -> Exit {
    fs::write(directory.join("members.csv"), members.replace("\n#1 Ana", "\n\"#1 Ana\"")).unwrap();
    fs::write(directory.join("purchases.csv"), purchases).unwrap();
    let arguments =
        ["town", "plan", "members.csv", "--purchases=purchases.csv", "--out=roster.csv"];
    Exit::run(create_command(&arguments).args(options).current_dir(directory))
}

/// Starts the town of [`MEMBERS`] with its planned channels, of which Ana's with the bakery is private.
fn start_planned_town() -> Town {
    let mut town = Town::start_ledger();
    town.add_kiosk("hall", &[]);
    town.add_kiosk("market", &["hall"]);
    town.add_phone("bakery", &["hall"]);
    town.add_phone("#1 Ana", &["bakery"]);
    let members = String::from_iter(MEMBERS.lines().map(|line| {
        let node = town.nodes.get(line.split(',').next().unwrap());
        format!("{line},{}\n", node.map_or("address".into(), read_address))
    }));
    let exit = run_plan(&town.get_path(""), &members, PURCHASES);
    assert_eq!(exit.code, Some(0), "{}", exit.stderr);
    assert!(
        exit.stdout.contains("and 1 private") && exit.stdout.contains("deposits total 1320.00")
    );

    let [roster, homes] = ["roster.csv", "homes"].map(|it| town.get_path(it).display().to_string());
    town.network.run_ledger_command(&["setup", &roster, "--homes", &homes, "--total=1320.00"]);
    town.join_all(&["#1 Ana", "bakery"]);
    town.sync_until_funded(132_000);
    town
}

#[test]
fn restarted_vendor_pays_a_batch_without_force_while_a_private_peer_is_off() {
    let mut town = start_planned_town();
    town.nodes.remove("#1 Ana");
    town.nodes.get_mut("bakery").unwrap().restart_with(|_| {});
    let path = town.get_path("wages.csv");
    fs::write(&path, format!("address,amount\n{},1.00\n", read_address(&town.nodes["hall"])))
        .unwrap();
    town.nodes["bakery"].run(&["pay-all", path.to_str().unwrap(), "--batch=wages"]).expect_code(0);
}

#[test]
fn planned_roster_opens_a_town_whose_private_channel_pays_without_kiosks() {
    let mut town = start_planned_town();
    assert_eq!(town.list_findings(&[]), [""; 0]);
    let funds = town.nodes["#1 Ana"].run_json(&["balance"]);
    let mut parts = funds["parts"].as_array().unwrap().iter();
    let private_cents = &parts.find(|part| part["state"] == "private").unwrap()["amount_cents"];
    assert!((10_000..=21_000).contains(&private_cents.as_u64().unwrap()), "{funds}");

    town.nodes.retain(|name, _| ["bakery", "#1 Ana"].contains(&name.as_str()));
    let address = read_address(&town.nodes["bakery"]);
    let payment = town.nodes["#1 Ana"].run_json(&["pay", &address, "100.00"]);
    assert_eq!(payment["status"], "saved", "{payment}");
}

/// The only buyer has 300.00, and would spend it in a day and a half.
#[test]
fn check_names_the_day_on_which_a_vendor_of_a_short_lived_demand_runs_full() {
    for (kiosk_money, is_named) in [("100.00", true), ("900.00", false)] {
        let town = Town::start_ledger();
        let members = format!(
            "name,kind,money,daily_takings\nbakery,vendor,0.00,200.00\nana,resident,300.00,\nhall,kiosk,{kiosk_money},\n"
        );
        fs::write(town.get_path("members.csv"), members).unwrap();
        let arguments =
            ["town", "plan", "members.csv", "--out=roster.csv", "--no-private-channels"];
        Exit::run(create_command(&arguments).current_dir(town.get_path(""))).expect_code(0);
        let [roster, homes] =
            ["roster.csv", "homes"].map(|it| town.get_path(it).display().to_string());
        let total = if is_named { "--total=400.00" } else { "--total=1200.00" };
        town.network.run_ledger_command(&["setup", &roster, "--homes", &homes, total]);
        for days in ["--days=1", "--days=10"] {
            let table = town.run_check(&[days]).stdout;
            assert_eq!(table.contains("will_run_full"), is_named, "{days}: {table}");
            assert_eq!(table.contains("takes 200.00 a day: full on day 1."), is_named, "{table}");
        }
    }
}

#[test]
fn invalid_row_is_named_and_leaves_no_roster() {
    let directory = tempfile::tempdir().unwrap();
    for (old, new, expected) in [
        ("market,kiosk", "Hall,kiosk", "members.csv, line 5: an earlier row has the name \"Hall\""),
        ("market,kiosk", ".market,kiosk", "members.csv, line 5: name is \".market\""),
        ("resident", "tourist", "members.csv, line 3: kind is \"tourist\""),
        ("300.00", "-300.00", "members.csv, line 3: money is \"-300.00\""),
        ("300.00", "", "members.csv, line 3: money is \"\"; expected an amount"),
        ("300.00", "9999999999.00", "members.csv, line 3: the sum of money exceeds"),
        ("20.00,hall", "20.00,hal", "members.csv, line 2: nearest_kiosk is \"hal\""),
        (
            "20.00,hall",
            "20.00,bakery",
            "line 2: nearest_kiosk is \"bakery\"; expected the name of a kiosk",
        ),
        ("90,0", "90,", "members.csv, line 5: y_m is \"\""),
        ("Bakery,3", "Baker,3", "purchases.csv, line 3: payee is \"Baker\""),
        ("Bakery,3", "#1 Ana,3", "purchases.csv, line 3: payer and payee are both"),
        ("4.50", "0", "purchases.csv, line 2: amount is \"0\""),
        (",kiosk,", ",resident,", "expected the name of a kiosk"),
    ] {
        let [members, purchases] = [MEMBERS, PURCHASES].map(|text| text.replace(old, new));
        let exit = run_plan(directory.path(), &members, &purchases);
        assert!(exit.code == Some(1) && exit.stderr.contains(expected), "{new}: {}", exit.stderr);
        assert!(!directory.path().join("roster.csv").exists());
    }
}

#[test]
fn unknown_column_is_named_and_changes_no_channel() {
    let directory = tempfile::tempdir().unwrap();
    let read_roster = || fs::read_to_string(directory.path().join("roster.csv")).unwrap();
    assert_eq!(run_plan(directory.path(), MEMBERS, PURCHASES).stderr, "");
    let expected = read_roster();
    let members = MEMBERS.replace('\n', ",note\n").replacen("note", "adress", 1);
    run_plan(directory.path(), &members, PURCHASES).expect_error(1, "pass --total");
    let exit = run_plan_with_options(directory.path(), &members, PURCHASES, &["--total=1320.00"]);
    assert!(exit.stderr.contains("members.csv: not read: \"adress\""), "{}", exit.stderr);
    assert_eq!(read_roster(), expected);
}

#[test]
fn name_in_the_roster_is_no_formula() {
    let directory = tempfile::tempdir().unwrap();
    let [members, purchases] =
        [MEMBERS, PURCHASES].map(|text| text.replace("Bakery", "bakery").replace("bakery", "=1+1"));
    run_plan(directory.path(), &members, &purchases).expect_code(0);
    let roster = fs::read_to_string(directory.path().join("roster.csv")).unwrap();
    assert!(roster.contains("\"'=1+1\"") && !roster.contains("\"="), "{roster}");
}
