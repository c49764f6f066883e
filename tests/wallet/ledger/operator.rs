//! The operator sets a town up from a roster, and settles it after the storm.

use std::collections::HashMap;
use std::fs;

use crate::support::network::{Network, Node, draw_loopback_address, format_total_option};
use crate::support::process::{Exit, assert_contains, wait_until};

fn parse_csv(exit: &Exit) -> Vec<HashMap<String, String>> {
    csv::Reader::from_reader(exit.stdout.as_bytes()).deserialize().map(Result::unwrap).collect()
}

/// Runs `ledger setup` on `roster`, with the homes in the network's directory.
fn run_setup(network: &Network, roster: &str, options: &[&str]) -> Exit {
    let (homes, path) = (network.directory.path(), network.directory.path().join("roster.csv"));
    fs::write(&path, roster).unwrap();
    let arguments = ["setup", path.to_str().unwrap(), "--homes", homes.to_str().unwrap()];
    let total_option = format_total_option(roster);
    network.try_ledger_command(&[&arguments[..], &[&total_option], options].concat())
}

#[test]
fn operator_sets_up_a_town_and_settles_it() {
    let ip = draw_loopback_address();
    let mut network = Network::load(tempfile::tempdir().unwrap(), format!("{ip}:7400"), 3);
    network.start_ledger();
    let resident =
        Node::initialize(&network.directory.path().join("own-wallet"), &[]).get_address();
    let roster = format!(
        "Name;Kind;Address;Funds;Peer;Deposit;Peer_deposit\n0;;;10;1;50;\n1;Kiosk;;;2;80,00;\n2\nJosé;;{resident};7,50\n"
    );
    let summary = run_setup(&network, &roster, &["--dry-run"]).expect_code(0).stdout;
    assert_contains(
        &summary,
        "4 wallets, 3 of them new, with 17.50 in accounts and 130.00 in 2 channels",
    );
    assert!(!network.nodes[0].home.is_initialized());
    for _ in 0..2 {
        run_setup(&network, &roster, &[]).expect_code(0);
        assert_eq!(network.run_ledger_command(&["audit"]).parse_json()["supply"], 14_750);
    }
    let addresses = Vec::from_iter(network.nodes.iter().map(Node::get_address));
    assert_contains(
        &fs::read_to_string(network.directory.path().join("addresses.csv")).unwrap(),
        &addresses[2],
    );

    network.kill_ledger();
    for (index, node) in network.nodes.iter_mut().enumerate() {
        let format_address = |index| format!("{ip}:{}", 7500 + index);
        node.edit_config(|config| {
            config.udp_listen = Some(format_address(index).parse().unwrap());
            let neighbors = (0..3_usize).filter(|other| other.abs_diff(index) == 1);
            config.neighbors = neighbors.map(|it| format_address(it).parse().unwrap()).collect();
        });
        node.start();
    }
    network.wait_until_idle();
    assert_eq!(network.nodes[0].run_json(&["balance"])["account_cents"], 1000);
    network.pay_invoice(0, 2, "20.00");

    network.start_ledger();
    network.nodes[1].run_json(&["channel", "close", "--all"]);
    wait_until("all is paid out", || {
        network.nodes[1].run_json(&["channel", "sync"]);
        network.run_ledger_command(&["audit"]).parse_json()["in_accounts"] == 14_750
    });
    let withdrawal = ["withdraw", &addresses[2], "15.00", "--note==cash", "--id", &"1".repeat(32)];
    for _ in 0..2 {
        assert_contains(&network.run_ledger_command(&withdrawal).stdout, "holds 5.00");
    }
    network.try_ledger_command(&["withdraw", &addresses[2], "5.01"]).expect_error(1, "holds 5.00");
    network.run_ledger_command(&["correct", &resident, "--remove=2.50", "--note=typo"]);
    network.run_ledger_command(&["correct", &addresses[2], "--add=1.00", "--note=miscounted"]);
    network.kill_ledger();
    network.start_ledger();

    let audit = network.run_ledger_command(&["audit"]).parse_json();
    let sums = ["in_accounts", "withdrawn", "credited", "debited"].map(|name| &audit[name]);
    assert_eq!(sums, [13_100, 1500, 100, 250]);
    let accounts = parse_csv(&network.run_ledger_command(&["accounts", "--csv"]));
    let mut balances = Vec::from_iter(accounts.iter().map(|it| it["balance_cents"].as_str()));
    balances.sort();
    assert_eq!(balances, ["4000", "500", "600", "8000"]);
    let rows = parse_csv(&network.run_ledger_command(&["statement", &addresses[2], "--csv"]));
    let rows =
        rows.iter().map(|row| ["kind", "change_cents", "balance_cents", "note"].map(|it| &row[it]));
    let expected = [
        ["channel_payout", "2000", "2000", ""],
        ["withdrawal", "-1500", "500", "'=cash"],
        ["correction", "100", "600", "miscounted"],
    ];
    assert_eq!(Vec::from_iter(rows), expected);
    assert_contains(&network.run_ledger_command(&["statement", &addresses[0]]).stdout, "-50.00");
    network.nodes[2].run_json(&["channel", "sync"]);
    assert_eq!(network.nodes[2].run_json(&["balance"])["account_cents"], 600);
}

#[test]
fn invalid_roster_creates_nothing() {
    let network = Network::load(tempfile::tempdir().unwrap(), "127.0.0.1:0".into(), 0);
    for (rows, expected) in [
        ("../ana,1,,", "a leading dot"),
        ("\"Ana\nReyes\",1,,", "a line break"),
        ("ana,1,,\nAna,2,,", "two wallets need two names"),
        ("ana,1.234.5,,", "funds is"),
        ("ana,1,,5", "no peer"),
        ("ana,1,ben,5", "no row has that name"),
        ("ana,1,ana,5", "its own peer"),
        ("ana,1,ben,5\nben,,ana,5", "listed twice"),
        ("ana,12,50,", "funds could be 12 or 12,50"),
    ] {
        run_setup(&network, &format!("name,funds,peer,deposit\n{rows}\n"), &[])
            .expect_error(1, expected);
    }
    run_setup(&network, "Name,Type,Funds (USD),Kiosk deposit\nmarket,kiosk,10,50\n", &[])
        .expect_error(1, "the column \"type\" is unknown, and the header lacks kind");
    assert_eq!(fs::read_dir(network.directory.path()).unwrap().count(), 1);
}

#[test]
fn repeated_setup_creates_money_only_for_new_people() {
    let ledger_address = format!("{}:7400", draw_loopback_address());
    let mut network = Network::load(tempfile::tempdir().unwrap(), ledger_address, 0);
    network.start_ledger();
    let get_supply = || network.run_ledger_command(&["audit"]).parse_json()["supply"].take();
    let directory = network.directory.path();
    let roster = "name,kind,funds,peer,deposit\nmarket,kiosk,,,\nJosé,,10,market,50\n";
    run_setup(&network, roster, &[]).expect_code(0);
    let addresses = fs::read_to_string(directory.join("addresses.csv")).unwrap();
    run_setup(&network, &roster.replace("José", "JOSE\u{301}"), &[]).expect_code(0);
    assert_eq!(get_supply(), 6000);

    for name in ["market", "José"] {
        fs::remove_dir_all(directory.join(name)).unwrap();
    }
    let roster = format!("{roster}ben,,10,,\n");
    assert_contains(&run_setup(&network, &roster, &[]).expect_code(0).stdout, "creates 10.00");
    assert!(fs::read_to_string(directory.join("addresses.csv")).unwrap().starts_with(&addresses));
    for (roster, expected) in [
        (roster.replace("José", "Josef"), "may be the same people"),
        (roster.replace("market,50", "market,60"), "other deposits"),
        (roster.replace("ben,,10", "carla,,5,,\nben,,20"), "funds each wallet once"),
    ] {
        for options in [&["--dry-run"][..], &[]] {
            run_setup(&network, &roster, options).expect_error(1, expected);
        }
    }
    fs::remove_file(directory.join("addresses.csv")).unwrap();
    run_setup(&network, &roster, &[]).expect_error(1, "the 2 new ones may be the same");
    assert_eq!(get_supply(), 7000);
    run_setup(&network, "name,funds\ncarla,5\n", &["--additional"]).expect_code(0);
    assert_eq!(get_supply(), 7500);
}
