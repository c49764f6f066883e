//! Wall clocks that disagree.

use rustix::process::Signal;

use crate::support::network::{DEPOSIT_CENTS, FEE_CENTS, Network, Node};
use crate::support::process::{assert_contains, build_clock_shim, wait_until};

const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;

pub fn set_clock_offset(node: &Node, offset_s: i64) {
    node.home.write_clock_offset(offset_s).unwrap();
    node.get_process().send_signal(Signal::HUP);
    wait_until("the clock has stepped", || {
        let expected_time = (jiff::Timestamp::now().as_second() + offset_s).max(0);
        node.run_json(&["status"])["node"]["time"].as_i64().unwrap().abs_diff(expected_time) < 10
    });
}

#[test]
fn wrong_clock_is_named_and_stops_no_payment() {
    let network = Network::start_line(3);
    let cases = [
        (0, -45, None),
        (2, 45, None),
        (0, -3 * HOUR_S, Some("about 3 hours behind the ledger's")),
        (1, 168 * HOUR_S, Some("about 7 days ahead of the ledger's")),
        (2, -168 * HOUR_S, Some("about 7 days behind the ledger's")),
    ];
    for (index, offset_s, expected_warning) in cases {
        let node = &network.nodes[index];
        set_clock_offset(node, offset_s);
        network.pay_invoice(0, 2, "1.00");
        if let Some(expected_warning) = expected_warning {
            assert_contains(&node.run(&["balance"]).stdout, expected_warning);
        }
    }
    assert_eq!(network.get_idle_balances()[0], DEPOSIT_CENTS - 5 * (100 + FEE_CENTS));
    set_clock_offset(&network.nodes[0], 0);
    assert!(!network.nodes[0].run(&["balance"]).stdout.contains("clock"));
}

#[test]
fn kiosk_that_boots_with_a_wrong_clock_pays_relays_receives_and_warns() {
    let mut network = Network::start_line(3);
    let offset_to_1970_s = -jiff::Timestamp::now().as_second();
    for (offset_s, expected) in
        [(-49 * HOUR_S, "2 days behind"), (offset_to_1970_s, "years behind")]
    {
        let kiosk = &mut network.nodes[1];
        kiosk.kill();
        kiosk.home.write_clock_offset(offset_s).unwrap();
        kiosk.start();
        network.wait_until_idle();
        for (payer, payee) in [(1, 0), (0, 2), (2, 1)] {
            network.pay_invoice(payer, payee, "1.00");
        }
        assert_contains(&network.nodes[1].run(&["status"]).stdout, expected);
        assert!(!network.nodes[0].run(&["status"]).stdout.contains("behind"));
    }
}

#[test]
fn ledger_that_ran_ahead_stops_no_payment() {
    let mut network = Network::start_line(3);
    let library = build_clock_shim(network.directory.path());
    for offset_s in [2 * HOUR_S, 0] {
        network.start_ledger_with(|command| {
            command.env("LD_PRELOAD", &library).env("WALL_OFFSET_S", offset_s.to_string());
        });
        for node in &network.nodes {
            node.run_json(&["channel", "sync"]);
        }
        network.pay_invoice(0, 2, "1.00");
        let output = network.nodes[0].run(&["status"]).stdout;
        // The ledger's time never goes back, so it stays ahead after the correction.
        assert_contains(&output, "2 hours behind the ledger's. Either may be wrong");
    }
}

#[test]
fn ledger_counts_the_time_of_a_suspend() {
    let mut network = Network::start(2, &[]);
    let library = build_clock_shim(network.directory.path());
    let suspend_path = network.directory.path().join("suspend");
    network.start_ledger_with(|command| {
        command.env("LD_PRELOAD", &library).env("SUSPEND_FILE", &suspend_path);
    });
    std::thread::sleep(std::time::Duration::from_secs(3));
    std::fs::write(&suspend_path, [0; 3]).unwrap();
    let min_time = jiff::Timestamp::now().as_second() - 1;
    let time = network.run_ledger_command(&["audit"]).parse_json()["time"].as_i64().unwrap();
    assert!(time >= min_time, "the ledger's time is {time}; expected at least {min_time}");
}

#[test]
fn correct_clock_pays_long_after_the_last_ledger_sync() {
    let (mut network, offset_s) = (Network::start_line(3), 66 * DAY_S);
    network.nodes.iter_mut().for_each(Node::kill);
    network.nodes.iter().for_each(|node| node.home.write_clock_offset(offset_s).unwrap());
    network.start_ledger();
    network.advance_ledger_clock(std::time::Duration::from_secs(offset_s as u64));
    network.nodes[1].start();
    network.nodes[1].run_json(&["channel", "sync"]);
    network.kill_ledger();
    for index in [0, 2] {
        network.nodes[index].start();
    }
    network.wait_until_idle();
    for (payer, payee) in [(0, 2), (0, 1), (1, 2)] {
        network.pay_invoice(payer, payee, "1.00");
    }
}

/// Starts a ledger whose system clock is `lag_days` behind, and then steps that clock to `lead_days`
/// ahead. Returns by how many days the ledger's time has moved, unless the ledger has stopped.
fn step_ledger_clock(lag_days: i64, lead_days: i64, options: &[&str]) -> Option<i64> {
    let (start_s, mut network) = (jiff::Timestamp::now().as_second(), Network::start(0, &[]));
    let library = build_clock_shim(network.directory.path());
    let step_path = network.directory.path().join("step");
    network.start_ledger_with(|command| {
        command.args(options).env("LD_PRELOAD", &library).env("CLOCK_STEP_FILE", &step_path);
        command.env("WALL_OFFSET_S", (-lag_days * DAY_S).to_string());
    });
    network.run_ledger_command(&["audit"]);
    std::fs::File::create(step_path).unwrap().set_len((lag_days + lead_days) as u64).unwrap();
    let exit = network.try_ledger_command(&["audit"]);
    (exit.code == Some(0)).then(|| (exit.parse_json()["time"].as_i64().unwrap() - start_s) / DAY_S)
}

#[test]
fn ledger_follows_a_clock_that_is_set_after_its_start() {
    assert_eq!(step_ledger_clock(10_000, 3, &[]), Some(3));
    assert_eq!(step_ledger_clock(10_000, 20, &["--accept-clock-jump"]), Some(20));
}

#[test]
fn ledger_follows_a_step_of_ten_days_and_serves_at_its_own_time_after_one_of_twenty() {
    for lag_days in [0, 10_000] {
        assert_eq!(step_ledger_clock(lag_days, 10, &[]), Some(10));
        assert_eq!(step_ledger_clock(lag_days, 20, &[]), Some(0));
    }
}

#[test]
fn option_covers_no_step_of_a_clock_that_was_set_at_the_start() {
    assert_eq!(step_ledger_clock(0, 20, &["--accept-clock-jump"]), Some(0));
    assert_eq!(step_ledger_clock(-10, 400, &["--accept-clock-jump"]), Some(10));
    assert_eq!(step_ledger_clock(-20, 400, &["--accept-clock-jump"]), Some(20));
}

#[test]
fn ledger_follows_no_step_that_exceeds_the_limit_together_with_an_earlier_one() {
    assert_eq!(step_ledger_clock(-13, 26, &[]), Some(13));
}
