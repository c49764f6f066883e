//! Bursts that fill every lock slot or the radio, on short contacts and on slow links.

use std::fmt::Write;
use std::process::Command;

use meshpay_scenario::{GeneratorOptions, Method, Preset, SECOND_US, generate_scenario};
use tempfile::TempDir;

const DURATION_S: usize = 300;
const BURST_PAYMENT_COUNT: usize = 1200;

/// Returns the files of a row of nine kiosks. Nodes 0, 4 and 8 have channels, and each channel
/// crosses a link that is up for 4 s of every 5. Node 4 reboots during a burst.
fn build_scenario() -> [(&'static str, String); 6] {
    let mut nodes = String::from("id,kind\n");
    (0..9).for_each(|node| writeln!(nodes, "{node},kiosk").unwrap());
    let mut contacts = String::from("start_s,end_s,node_a,node_b\n");
    for node in 0..8 {
        let up_s = if [1, 6].contains(&node) { 4 } else { DURATION_S };
        for start_s in (0..DURATION_S).step_by(up_s + 1) {
            writeln!(contacts, "{start_s},{},{node},{}", start_s + up_s, node + 1).unwrap();
        }
    }
    let mut payments = String::from("time_s,payer,payee,amount,timeout_s,method\n");
    for ends in ["0,8", "8,0", "4,8"].iter().cycle().take(BURST_PAYMENT_COUNT) {
        writeln!(payments, "20,{ends},5,200,address").unwrap();
    }
    payments += "240,0,8,5,30,address\n260,8,0,5,30,address\n";
    let channels = "node_a,node_b,balance_a,balance_b\n0,4,90000,90000\n4,8,90000,90000\n";
    [
        ("scenario.toml", format!("name = \"burst\"\nduration_s = {DURATION_S}\n")),
        ("nodes.csv", nodes),
        ("channels.csv", channels.into()),
        ("contacts.csv", contacts),
        ("payments.csv", payments),
        ("faults.csv", "time_s,node,kind,duration_s,value\n45,4,reboot,2,0\n".into()),
    ]
}

/// Simulates the scenario of `files`, expects no violation, and returns its directory.
fn simulate_scenario(files: impl IntoIterator<Item = (&'static str, String)>) -> TempDir {
    let directory = write_scenario(files);
    run_simulator(&directory, &[]);
    directory
}

fn write_scenario(files: impl IntoIterator<Item = (&'static str, String)>) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (name, content) in files {
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    directory
}

fn run_simulator(directory: &TempDir, options: &[&str]) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshpay"));
    command.current_dir(directory).env("XDG_CACHE_HOME", directory.path());
    let output = command.args(["sim", ".", "--out", "out"]).args(options).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

fn read_on_time_flags(directory: &TempDir) -> Vec<bool> {
    let mut results = csv::Reader::from_path(directory.path().join("out/results.csv")).unwrap();
    let column = results.headers().unwrap().iter().position(|name| name == "on_time").unwrap();
    results.records().map(|row| &row.unwrap()[column] == "true").collect()
}

/// Kiosk 0 has a channel with phone 5 beside it, and with 800 phones at kiosks 2 to 4. From 10 s after
/// its reboot, it relays, receives and sends payments on channels whose resume is not yet due.
#[test]
fn resumes_of_a_rebooted_kiosk_delay_no_counter_payment() {
    let mut nodes = String::from("id,kind\n0,kiosk\n");
    let mut channels = String::from("node_a,node_b,balance_a,balance_b\n");
    let mut contacts = String::from("start_s,end_s,node_a,node_b\n");
    for kiosk in 1..5 {
        writeln!(nodes, "{kiosk},kiosk").unwrap();
        writeln!(channels, "{},{kiosk},9000,9000", kiosk - 1).unwrap();
        writeln!(contacts, "0,{DURATION_S},{},{kiosk}", kiosk - 1).unwrap();
    }
    for phone in 5..806 {
        let kiosk = if phone == 5 { 0 } else { 2 + phone % 3 };
        writeln!(nodes, "{phone},phone").unwrap();
        writeln!(channels, "0,{phone},9000,9000").unwrap();
        writeln!(contacts, "0,{DURATION_S},{kiosk},{phone}").unwrap();
    }
    let mut payments = String::from("time_s,payer,payee,amount,timeout_s,method\n");
    for index in 0..30 {
        let (time_s, phone) = (215 + index, 10 + index);
        let [payer, payee] = [[5, phone], [phone, 0], [0, phone]][index % 3];
        writeln!(payments, "{time_s},{payer},{payee},5,30,invoice").unwrap();
    }
    let settings = format!("name = \"reboot\"\nduration_s = {DURATION_S}\npre_storm_s = 10\n");
    let directory = simulate_scenario([
        ("scenario.toml", settings),
        ("nodes.csv", nodes),
        ("channels.csv", channels),
        ("contacts.csv", contacts),
        ("payments.csv", payments),
        ("faults.csv", "time_s,node,kind,duration_s,value\n200,0,reboot,5,0\n".into()),
    ]);
    assert_eq!(read_on_time_flags(&directory), [true; 30]);
}

/// The link needs minutes for the burst's messages, which the checker must not call a violation.
#[test]
fn burst_on_a_slow_link_keeps_every_promise() {
    let [(name, settings), nodes, channels, _, payments, faults] = build_scenario();
    let settings = (name, settings + "[link]\nrate_bps = 5000\n");
    let contacts = format!("start_s,end_s,node_a,node_b\n0,{DURATION_S},0,4\n0,{DURATION_S},4,8\n");
    simulate_scenario([settings, nodes, channels, ("contacts.csv", contacts), payments, faults]);
}

#[test]
fn full_channels_resume_over_short_contacts() {
    check_payments_after_burst(&[]);
}

/// With 256 slots, a channel's state takes longer to send than a contact lasts.
#[test]
fn state_that_outlasts_a_contact_is_transferred_over_several() {
    check_payments_after_burst(&["--set", "slot_count=256"]);
}

/// The repeats of the burst's accepts exceed what node 4 takes from the kiosks without a credential beside it.
#[test]
#[ignore = "slow"]
fn repeats_of_a_burst_block_no_later_payment() {
    for seed in ["6", "13"] {
        check_payments_after_burst(&["--set", "slot_count=256", "--seed", seed]);
    }
}

/// An open bug of `docs/known-issues.md`. About one seed in twenty fails.
#[test]
#[ignore = "slow"]
#[should_panic(expected = "the payments after the burst")]
fn payments_after_a_burst_succeed_whichever_frames_are_lost() {
    for seed in 0..128 {
        check_payments_after_burst(&["--set", "slot_count=256", "--seed", &seed.to_string()]);
    }
}

fn check_payments_after_burst(options: &[&str]) {
    let directory = write_scenario(build_scenario());
    run_simulator(&directory, options);
    let results = csv::Reader::from_path(directory.path().join("out/results.csv"));
    let rows = results.unwrap().into_records();
    let statuses = rows.skip(BURST_PAYMENT_COUNT).map(|row| row.unwrap()[1].to_owned());
    assert_eq!(Vec::from_iter(statuses), ["saved"; 2], "the payments after the burst, {options:?}");
}

/// Without congestion control, the share from the burst on is half of that before it.
/// Their ratio differs by 0.1 between seeds, so the counts of four runs are added.
#[test]
#[ignore = "slow"]
fn counter_payments_survive_a_burst_of_remote_ones() {
    let options = GeneratorOptions {
        node_count: Some(420),
        duration_s: Some(480.0),
        payments_per_hour: Some(3000.0),
        ..GeneratorOptions::new(Preset::Payday, 1)
    };
    let mut scenario = generate_scenario(&options).unwrap();
    scenario.settings.link.rate_bps = 40_000;
    let simulate_seed = |seed| {
        let directory = tempfile::tempdir().unwrap();
        scenario.write(directory.path()).unwrap();
        run_simulator(&directory, &["--seed", seed]);
        read_on_time_flags(&directory)
    };
    let runs = std::thread::scope(|scope| {
        let threads = ["1", "2", "3", "4"].map(|seed| scope.spawn(move || simulate_seed(seed)));
        threads.map(|thread| thread.join().unwrap())
    });
    let mut counts = [(0.0, 0.0); 2];
    for (payment, is_on_time) in runs.into_iter().flat_map(|it| scenario.payments.iter().zip(it)) {
        if payment.method == Method::Invoice {
            let (on_time_count, offered_count) =
                &mut counts[usize::from(payment.time_us >= 240 * SECOND_US)];
            *on_time_count += f64::from(is_on_time);
            *offered_count += 1.0;
        }
    }
    let [before, after] =
        counts.map(|(on_time_count, offered_count)| on_time_count / offered_count);
    assert!(before >= 0.65 && after >= 0.75 * before, "{counts:?}");
}
