//! `ledger setup` repeats the funds of a lost roster, whose channels the wallets have returned.

use std::fs;

use meshpay_runtime::Home;

use crate::ledger::old_ledger::{back_up_ledger, restore_old_database};
use crate::ledger::recovery::collect_statements;
use crate::support::network::{Network, Node};

const ROSTER: &str = "market,kiosk,,,\nana,,10,market,50\n";

#[test]
fn lost_roster_is_repeated_after_its_homes_have_moved() {
    let mut network = Network::start(0, &[]);
    let directory = network.directory.path().to_owned();
    let (path, homes) = (directory.join("roster.csv"), directory.join("homes"));
    let run_setup = |network: &Network, rows: &str| {
        let roster = format!("name,kind,funds,peer,deposit\n{rows}");
        fs::write(&path, &roster).unwrap();
        let total_option = crate::support::network::format_total_option(&roster);
        let [path, homes] = [&path, &homes].map(|it| it.to_str().unwrap());
        network.try_ledger_command(&[
            "setup",
            path,
            "--homes",
            homes,
            "--additional",
            &total_option,
        ])
    };
    let backup = back_up_ledger(&mut network, "old");
    network.start_ledger();
    run_setup(&network, ROSTER).expect_code(0);
    run_setup(&network, "market,,,,\nben,,,market,7\n").expect_code(0);
    for name in ["market", "ana"] {
        fs::rename(homes.join(name), directory.join(name)).unwrap();
    }
    let mut ana = Node { home: Home::new(directory.join("ana")), process: None };
    ana.edit_config(|config| config.udp_listen = "127.0.0.1:0".parse().ok());
    ana.start();
    network.nodes.push(ana);
    restore_old_database(&mut network, &backup);
    collect_statements(&network);
    network.run_ledger_command(&["recovery", "end", "--only-ledger", "--without-unheard"]);
    run_setup(&network, &ROSTER.replace("50", "60")).expect_error(1, "with other deposits");
    for _ in 0..2 {
        run_setup(&network, ROSTER).expect_code(0);
        network.nodes[0].run_json(&["channel", "sync"]);
        assert_eq!(network.nodes[0].run_json(&["balance"])["account_cents"], 1000);
        assert_eq!(network.run_ledger_command(&["audit"]).parse_json()["supply"], 6000);
    }

    network.kill_ledger();
    fs::remove_dir_all(directory.join("ledger")).unwrap();
    network.start_ledger();
    run_setup(&network, ROSTER).expect_error(1, "no account at this ledger");
    run_setup(&network, &ROSTER.replace("10", "")).expect_error(1, "no account at this ledger");
}
