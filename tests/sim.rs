//! `meshpay sim` as a user runs it.

#[path = "sim/known_issues.rs"]
mod known_issues;
#[path = "sim/verdicts.rs"]
mod verdicts;

use std::collections::HashMap;
use std::path::Path;
use std::process::{Command, Output};

use meshpay_scenario::{GeneratorOptions, Preset, generate_scenario};
use tempfile::TempDir;

const RESULT_FILES: [&str; 4] =
    ["results.csv", "final_channels.csv", "history.jsonl", "report.json"];

/// Runs `meshpay` with the space-separated `arguments`, and checks its exit code.
fn run_meshpay(directory: &Path, arguments: &str, expected_code: i32) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshpay"));
    command.current_dir(directory).env("XDG_CACHE_HOME", directory.join("cache"));
    let output = command.args(arguments.split(' ')).output().unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert_eq!(output.status.code(), Some(expected_code), "{stdout}{stderr}");
    output
}

/// Returns a directory with the scenario `town`: five nodes in a row, with channels and radio
/// links between neighbors, and a fee of 2 cents.
fn write_chain(payments: &str, faults: &str) -> TempDir {
    let files = [
        ("scenario.toml", "name = \"chain\"\nduration_s = 200\n[fees]\nbase_cents = 2\n"),
        ("nodes.csv", "id,kind\n0,phone\n1,kiosk\n2,kiosk\n3,kiosk\n4,phone\n"),
        (
            "channels.csv",
            "node_a,node_b,balance_a,balance_b\n0,1,1000,0\n1,2,1000,0\n2,3,1000,0\n3,4,1000,0\n",
        ),
        (
            "contacts.csv",
            "start_s,end_s,node_a,node_b\n0,200,0,1\n0,200,1,2\n0,200,2,3\n0,200,3,4\n0,200,0,4\n",
        ),
        ("payments.csv", &format!("time_s,payer,payee,amount,timeout_s,method\n{payments}")),
        ("faults.csv", &format!("time_s,node,kind,duration_s,value\n{faults}")),
    ];
    let directory = TempDir::new().unwrap();
    std::fs::create_dir(directory.path().join("town")).unwrap();
    for (name, content) in files {
        std::fs::write(directory.path().join("town").join(name), content).unwrap();
    }
    directory
}

/// Replaces `old` with `new` in `town/NAME`.
fn edit_scenario(directory: &TempDir, name: &str, old: &str, new: &str) {
    let path = directory.path().join("town").join(name);
    let content = std::fs::read_to_string(&path).unwrap();
    assert!(content.contains(old), "{name} has no {old:?}");
    std::fs::write(path, content.replace(old, new)).unwrap();
}

/// Runs `town`, and returns the cells of `columns` in `results.csv`.
fn simulate_town(directory: &TempDir, columns: &[&str]) -> Vec<String> {
    run_meshpay(directory.path(), "sim town --out out", 0);
    read_columns(directory, "results.csv", columns)
}

/// Returns the cells of `columns` in each row of `out/NAME`, joined by spaces.
fn read_columns(directory: &TempDir, name: &str, columns: &[&str]) -> Vec<String> {
    let mut reader = csv::Reader::from_path(directory.path().join("out").join(name)).unwrap();
    let join_cells = |row: HashMap<String, String>| {
        let cells: Vec<_> = columns.iter().map(|column| row[*column].as_str()).collect();
        cells.join(" ").trim().to_owned()
    };
    reader.deserialize().map(Result::unwrap).map(join_cells).collect()
}

/// Returns a directory with the scenario `town`, whose links lose no frame. `kinds` has one entry for each node.
fn write_town(duration_s: u32, kinds: &[&str], tables: [String; 3]) -> TempDir {
    let directory = write_chain("", "");
    let settings = format!("{duration_s}\npre_storm_s = 5\n[link]\nloss_rate = 0");
    edit_scenario(&directory, "scenario.toml", "200", &settings);
    let nodes = kinds.iter().enumerate().map(|(id, kind)| format!("{id},{kind}\n")).collect();
    let names = ["nodes.csv", "channels.csv", "contacts.csv", "payments.csv"];
    for (name, rows) in names.into_iter().zip([nodes].into_iter().chain(tables)) {
        let path = directory.path().join("town").join(name);
        let content = std::fs::read_to_string(&path).unwrap();
        std::fs::write(path, format!("{}\n{rows}", content.lines().next().unwrap())).unwrap();
    }
    directory
}

#[test]
fn payments_cross_four_hops_and_the_ledger_pays_the_balances_out() {
    let directory =
        write_chain("20,0,4,100,30,invoice\n30,0,4,50,60,address\n40,0,4,5000,30,invoice\n", "");
    run_meshpay(directory.path(), "sim town --out out", 0);
    let results = read_columns(&directory, "results.csv", &["status", "fee", "path"]);
    assert_eq!(results, ["saved 6 0-1-2-3-4", "saved 6 0-1-2-3-4", "failed"]);
    let payouts = read_columns(&directory, "final_channels.csv", &["payout_a", "payout_b"]);
    assert_eq!(payouts, ["838 162", "842 158", "846 154", "850 150"]);
    run_meshpay(directory.path(), "check out", 0);
}

#[test]
fn balances_survive_lost_disks_and_down_nodes_fail_their_payments() {
    let payments =
        "20,0,4,100,30,invoice\n41,0,4,7,30,address\n61,0,4,7,30,invoice\n150,0,4,100,30,invoice\n";
    let faults = "40,0,empty_disk,5,0\n50,2,stale_disk,5,45\n60,4,reboot,5,0\n70,1,pause,5,0\n80,3,clock_skew,9,-7200\n";
    let directory = write_chain(payments, faults);
    run_meshpay(directory.path(), "sim town --out out", 0);
    let results = read_columns(&directory, "results.csv", &["status", "reason"]);
    assert_eq!(results, ["saved", "failed node_down", "failed node_down", "saved"]);
    assert_eq!(
        read_columns(&directory, "final_channels.csv", &["payout_b"]),
        ["212", "208", "204", "200"]
    );
}

#[test]
fn request_whose_deadline_passes_in_a_pause_pays_nothing() {
    let directory = write_chain("20,0,4,100,10,address\n", "19,0,pause,30,0\n");
    run_meshpay(directory.path(), "sim town --out out", 0);
    assert_eq!(read_columns(&directory, "results.csv", &["status", "reason"]), ["failed timeout"]);
}

#[test]
fn results_follow_the_row_order_and_each_channel_keeps_its_orientation() {
    let directory = write_chain("90,0,4,5000,30,address\n0,0,4,100,30,invoice\n", "");
    edit_scenario(&directory, "channels.csv", "3,4,1000,0", "4,3,0,1000");
    assert_eq!(simulate_town(&directory, &["index", "status"]), ["0 failed", "1 saved"]);
    let columns = [
        "node_a",
        "node_b",
        "balance_a_at_a",
        "balance_b_at_a",
        "balance_a_at_b",
        "balance_b_at_b",
        "open_lock_count",
        "payout_a",
        "payout_b",
    ];
    let channels = read_columns(&directory, "final_channels.csv", &columns);
    assert_eq!(channels[3], "4 3 100 900 100 900 0 100 900");
}

#[test]
fn town_without_payments_pays_its_deposits_out() {
    let directory = write_chain("", "");
    assert!(simulate_town(&directory, &["status"]).is_empty());
    assert_eq!(read_columns(&directory, "final_channels.csv", &["payout_a"]), ["1000"; 4]);
}

#[test]
fn town_without_kiosks_pays_and_a_node_without_channels_has_no_route() {
    let directory =
        write_chain("20,0,4,9,30,invoice\n20,0,5,9,30,address\n20,5,0,9,30,address\n", "");
    edit_scenario(&directory, "nodes.csv", "kiosk", "phone");
    edit_scenario(&directory, "nodes.csv", "4,phone", "5,phone\n4,phone");
    let results = simulate_town(&directory, &["status", "reason"]);
    assert_eq!(results, ["saved", "failed no_route", "failed no_route"]);
}

#[test]
fn max_hops_limits_the_route() {
    for (max_hop_count, expected) in [(3, "failed no_route"), (4, "saved")] {
        let directory = write_chain("20,0,4,100,30,invoice\n", "");
        let setting = format!("max_hops = {max_hop_count}\n[fees]");
        edit_scenario(&directory, "scenario.toml", "[fees]", &setting);
        assert_eq!(simulate_town(&directory, &["status", "reason"]), [expected]);
    }
}

#[test]
fn each_relay_charges_its_rate_on_the_outgoing_amount() {
    let directory = write_chain("20,0,4,100,30,invoice\n", "");
    edit_scenario(&directory, "scenario.toml", "[fees]", "[fees]\nrate_ppm = 100000");
    assert_eq!(simulate_town(&directory, &["fee"]), ["39"]);
    let payouts = read_columns(&directory, "final_channels.csv", &["payout_b"]);
    assert_eq!(payouts, ["139", "125", "112", "100"]);
}

#[test]
fn payments_cross_links_with_extreme_settings() {
    for settings in [
        "[link]\nlatency_ms = 0\nsetup_ms = 0\nframe_overhead_bytes = 0\n[disk]\nfsync_ms = 0",
        "[link]\nmtu_bytes = 16",
        "[link]\nmtu_bytes = 65000\nrate_bps = 1000000000",
        "pre_storm_s = 0",
    ] {
        let directory = write_chain("20,0,4,100,30,invoice\n", "");
        edit_scenario(&directory, "scenario.toml", "[fees]", &format!("{settings}\n[fees]"));
        assert_eq!(simulate_town(&directory, &["status", "on_time"]), ["saved true"], "{settings}");
    }
}

#[test]
fn mtu_that_no_node_can_use_is_refused() {
    let directory = write_chain("", "");
    edit_scenario(&directory, "scenario.toml", "[fees]", "[link]\nmtu_bytes = 15\n[fees]");
    let output = run_meshpay(directory.path(), "sim town --out out", 1);
    assert!(String::from_utf8_lossy(&output.stderr).contains("link.mtu_bytes is 15"), "{output:?}");
}

#[test]
fn payment_that_needs_the_drain_is_late_and_is_unfinished_without_it() {
    // The two reboots overlap, and the second outlasts the storm.
    let faults = "170,2,reboot,15,0\n180,2,reboot,9999,0\n";
    let directory = write_chain("20,0,4,9,30,invoice\n175,0,4,9,600,address\n", faults);
    assert_eq!(simulate_town(&directory, &["status", "on_time"]), ["saved true", "saved false"]);
    let finish_times = read_columns(&directory, "results.csv", &["finished_s"]);
    assert!(finish_times[1].parse::<f64>().unwrap() > 200.0);

    run_meshpay(directory.path(), "sim town --out out --skip-drain", 0);
    let results = read_columns(&directory, "results.csv", &["finished_s", "reason"]);
    assert_eq!(results, [finish_times[0].as_str(), "unfinished"]);
    assert!(!directory.path().join("out/final_channels.csv").exists());
}

#[test]
fn results_are_byte_identical_for_one_seed_whatever_the_thread_count() {
    let directory = TempDir::new().unwrap();
    let options =
        GeneratorOptions { node_count: Some(100), ..GeneratorOptions::new(Preset::Village, 1) };
    generate_scenario(&options).unwrap().write(&directory.path().join("town")).unwrap();
    let read_results = |arguments: &str| {
        run_meshpay(directory.path(), &format!("sim town --out out --until 240 {arguments}"), 0);
        RESULT_FILES.map(|name| std::fs::read(directory.path().join("out").join(name)).unwrap())
    };
    let expected = read_results("--threads 1");
    assert!(read_results("--threads 3") == expected);
    assert!(read_results("--threads 1 --seed 9") != expected);
}

#[test]
fn bad_settings_are_refused_with_their_cause() {
    let directory = write_chain("", "");
    let cases =
        [("max_hops=3", "the settings are: "), ("max_hop_count=many", "invalid value for setting")];
    for (setting, expected) in cases {
        let output =
            run_meshpay(directory.path(), &format!("sim town --out out --set {setting}"), 1);
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}

#[test]
fn violation_gives_exit_code_1_and_a_seed_that_replays() {
    let directory = TempDir::new().unwrap();
    let fuzz = "sim --fuzz --seed 1 --set experiments.defect=save_without_receipt";
    let output = run_meshpay(directory.path(), &format!("{fuzz} --seed-count 1"), 1);
    assert!(String::from_utf8_lossy(&output.stdout).contains("--fuzz --seed 1 --out"));
    run_meshpay(directory.path(), &format!("{fuzz} --out out"), 1);
    run_meshpay(directory.path(), "check out", 1);
}

/// Returns the chain in which the payer's relay is out of reach from 10 to 30 s and from 60 to 150 s.
fn write_interrupted_chain(payments: &str, faults: &str) -> TempDir {
    let directory = write_chain(payments, faults);
    edit_scenario(&directory, "contacts.csv", "0,200,1,2\n", "");
    // A relay grants one funder a quarter of its funds.
    edit_scenario(&directory, "channels.csv", ",1000,", ",4000,");
    edit_scenario(&directory, "channels.csv", "0,1,4000", "0,1,1000");
    edit_scenario(
        &directory,
        "contacts.csv",
        "0,200,0,1\n",
        "0,10,0,1\n30,60,0,1\n30,60,1,2\n150,200,0,1\n",
    );
    directory
}

#[test]
fn slow_purchase_brings_a_reservation_that_pays_without_relays_after_a_reboot() {
    let payments = "20,0,4,300,60,invoice\n100,0,4,100,30,invoice\n";
    let directory = write_interrupted_chain(payments, "70,0,reboot,5,0\n");
    let columns = ["status", "is_virtual", "on_time", "path"];
    let expected = ["saved 0 false 0-1-2-3-4", "saved 1 true 0-1-2-3-4"];
    assert_eq!(simulate_town(&directory, &columns), expected);
    assert_eq!(read_columns(&directory, "final_channels.csv", &["payout_b"])[3], "400");

    for setting in ["reservations.enabled=false", "reservations.budget_percent=0"] {
        run_meshpay(directory.path(), &format!("sim town --out out --set {setting}"), 0);
        assert_eq!(read_columns(&directory, "results.csv", &["status"]), ["saved", "failed"]);
    }
}

#[test]
fn payment_that_needs_the_reserved_money_gets_it_back() {
    let payments = "20,0,4,100,60,invoice\n50,0,2,850,9,address\n";
    let directory = write_interrupted_chain(payments, "");
    assert_eq!(simulate_town(&directory, &["status", "is_virtual"]), ["saved 0", "saved 0"]);
    let report = std::fs::read_to_string(directory.path().join("out/report.json")).unwrap();
    assert!(report.contains("\"virtual_channel_count\": 1,"));
}

#[test]
fn past_purchases_let_the_first_payment_of_the_storm_do_without_relays() {
    let directory = write_chain("1,0,4,100,20,invoice\n", "");
    edit_scenario(&directory, "contacts.csv", "0,200,0,1\n0,200,1,2\n0,200,2,3\n0,200,3,4\n", "");
    assert_eq!(simulate_town(&directory, &["status"]), ["failed"]);
    let path = directory.path().join("town/past_purchases.csv");
    std::fs::write(path, "payer,payee,amount\n0,4,100\n").unwrap();
    assert_eq!(simulate_town(&directory, &["status"]), ["saved"]);
}

#[test]
fn results_list_every_part_of_a_split_payment() {
    let directory = write_chain("30,0,4,1500,30,invoice\n", "");
    edit_scenario(&directory, "channels.csv", "3,4,1000,0\n", "3,4,1000,0\n0,4,1000,0\n");
    let paths = simulate_town(&directory, &["path"]).remove(0);
    let mut parts = Vec::from_iter(paths.split(';'));
    parts.sort();
    assert_eq!(parts, ["0-1-2-3-4:500", "0-4:1000"]);
}

#[test]
fn dishonest_kiosk_fails_no_payment_that_has_a_path_without_it() {
    for fault in ["blackhole,200,", "forge_routes,200,1", "impersonate,200,3", "jam,200,"] {
        let payments = "80,0,4,100,30,invoice\n90,1,3,100,30,address\n100,1,5,1,30,address\n110,1,6,1,30,address\n";
        let directory = write_chain(payments, &format!("0,5,{fault}\n"));
        edit_scenario(&directory, "nodes.csv", "4,phone\n", "4,phone\n5,kiosk\n6,phone\n");
        edit_scenario(
            &directory,
            "channels.csv",
            "0,1,1000,0\n",
            "0,1,1000,0\n1,5,100,100\n5,6,100,0\n",
        );
        edit_scenario(
            &directory,
            "contacts.csv",
            "0,200,1,2\n",
            "0,200,1,5\n0,200,5,2\n0,200,1,6\n0,200,6,2\n",
        );
        assert_eq!(simulate_town(&directory, &["on_time"])[..2], ["true"; 2], "{fault}");
        let report = std::fs::read(directory.path().join("out/report.json")).unwrap();
        let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
        for subset in ["own", "dependent", "other_counter", "other_remote"] {
            assert_eq!(report["attack"][subset]["offered_count"], 1, "{fault} {subset}");
        }
    }
}

/// A known issue: a neighbor avoids a device that drops packets only after it has lost some.
#[test]
#[should_panic(expected = "the dishonest kiosk has failed the payment")]
fn dishonest_kiosk_delays_no_payment_past_a_short_deadline() {
    let [honest, dishonest] = ["", "0,5,blackhole,200,\n"].map(|faults| {
        let directory = write_chain("90,1,3,400,2,address\n", faults);
        edit_scenario(&directory, "nodes.csv", "4,phone\n", "4,phone\n5,kiosk\n");
        edit_scenario(&directory, "channels.csv", "0,1,1000,0\n", "0,1,1000,0\n1,5,1000,1000\n");
        edit_scenario(
            &directory,
            "contacts.csv",
            "0,200,1,2\n",
            "0,200,1,2\n0,200,1,5\n0,200,5,3\n",
        );
        simulate_town(&directory, &["status"])
    });
    assert_eq!(honest, ["saved"]);
    assert_eq!(dishonest, ["saved"], "the dishonest kiosk has failed the payment");
}

#[test]
fn fee_rate_with_which_no_real_node_starts_is_refused() {
    let directory = write_chain("20,0,4,10,30,invoice\n", "");
    edit_scenario(&directory, "scenario.toml", "base_cents = 2", "rate_ppm = 1000001");
    let output = run_meshpay(directory.path(), "sim town --out out", 1);
    assert!(String::from_utf8_lossy(&output.stderr).contains("fees.rate_ppm is 1000001"));
}

/// The payment to the absent node 8 starts the exchange of reports, which ends again with its replicas.
#[test]
fn phone_with_six_channels_stays_payable_in_a_quiet_mesh_without_a_kiosk() {
    let directory = write_chain("10,1,8,10,100,address\n1400,6,0,10,30,address\n", "");
    edit_scenario(&directory, "scenario.toml", "duration_s = 200", "duration_s = 1500");
    let nodes = String::from_iter((0..9).map(|id| format!("{id},phone\n")));
    let channels = String::from_iter((1..7).map(|id| format!("0,{id},1000,1000\n")));
    let contacts = String::from_iter((0..7).map(|id| format!("0,1500,{id},{}\n", id + 1)));
    for (name, header, rows) in [
        ("nodes.csv", "id,kind", nodes),
        ("channels.csv", "node_a,node_b,balance_a,balance_b", channels + "1,8,1000,1000\n"),
        ("contacts.csv", "start_s,end_s,node_a,node_b", contacts),
    ] {
        let path = directory.path().join("town").join(name);
        std::fs::write(path, format!("{header}\n{rows}")).unwrap();
    }
    assert_eq!(simulate_town(&directory, &["status"]), ["failed", "saved"]);
}

#[test]
fn drain_waits_for_the_commits_of_a_slow_disk() {
    let directory = write_chain("20,0,4,10,120,invoice\n", "");
    edit_scenario(&directory, "scenario.toml", "[fees]", "[disk]\nfsync_ms = 6000\n[fees]");
    assert_eq!(simulate_town(&directory, &["status"]), ["saved"]);
}

/// Starts `meshpay` with `arguments`, and kills it once `out` has a checkpoint and a finished day.
fn interrupt_run(directory: &Path, arguments: &str) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshpay"));
    command.current_dir(directory).env("XDG_CACHE_HOME", directory.join("cache"));
    let mut child = command.args(arguments.split(' ')).spawn().unwrap();
    let paths = ["out/checkpoint/state", "out/partial_days.csv"].map(|name| directory.join(name));
    while !paths.iter().all(|path| path.exists()) {
        assert_eq!(child.try_wait().unwrap(), None, "the run ended before it was interrupted");
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
#[ignore = "slow"]
fn interrupted_run_has_its_finished_days_and_resumes_from_its_checkpoint() {
    // At the checkpoint, the third payment waits for its payee, which sleeps, and node 2 has no power.
    let payments = "100,0,4,100,30,invoice\n200,0,4,5000,30,invoice\n86390,0,4,20,3000,address\n\
                    90000,0,4,30,30,invoice\n";
    let directory = write_chain(payments, "86000,4,suspend,500,0\n86395,2,reboot,20,0\n");
    let path = directory.path();
    edit_scenario(&directory, "scenario.toml", "200", "172700");
    edit_scenario(&directory, "contacts.csv", "200", "172700");
    interrupt_run(path, "sim town --out out");
    let columns = ["day", "counter_offered", "counter_on_time", "affordable_offered"];
    assert_eq!(read_columns(&directory, "partial_days.csv", &columns), ["1 2 1 1"]);

    let expect_refusal = |arguments: &str, expected_text: &str| {
        let stderr = String::from_utf8(run_meshpay(path, arguments, 1).stderr).unwrap();
        assert!(stderr.contains(expected_text), "{stderr}");
    };
    expect_refusal("sim town --out out", "continue it with --resume");
    expect_refusal("sim town --out out --resume --seed 9", "is from another scenario");
    expect_refusal("sim town --out other --resume", "no checkpoint");

    run_meshpay(path, "sim town --out out --resume", 0);
    run_meshpay(path, "check out", 0);
    let expected = ["saved true", "failed false", "failed false", "saved true"];
    assert_eq!(read_columns(&directory, "results.csv", &["status", "on_time"]), expected);
    assert_eq!(read_columns(&directory, "results.csv", &["reason"])[2], "interrupted");
    assert!(!path.join("out/checkpoint").exists() && !path.join("out/partial_days.csv").exists());

    run_meshpay(path, "sim town --out whole", 0);
    let [resumed, whole] = ["out", "whole"]
        .map(|name| std::fs::read_to_string(path.join(name).join("history.jsonl")).unwrap());
    let first_difference = resumed.lines().zip(whole.lines()).find(|(left, right)| left != right);
    let expected_start = r#"{"time_s":86399.999999,"type":"fault","node":0,"kind":"reboot""#;
    assert!(first_difference.unwrap().0.starts_with(expected_start), "{first_difference:?}");
}

#[test]
fn replan_keeps_the_money_ignores_the_storm_and_pays_over_a_private_channel() {
    let directory = write_chain(
        "100,0,4,300,30,invoice\n",
        "0,1,reboot,200,\n0,2,reboot,200,\n0,3,reboot,200,\n",
    );
    let read_channels =
        |name| std::fs::read_to_string(directory.path().join(name).join("channels.csv"));
    let error = run_meshpay(directory.path(), "scenario replan town --out planned", 1).stderr;
    assert!(String::from_utf8_lossy(&error).contains("has no past purchases"));
    let purchases = "payer,payee,amount\n0,4,100\n0,4,200\n";
    std::fs::write(directory.path().join("town/past_purchases.csv"), purchases).unwrap();
    run_meshpay(directory.path(), "scenario replan town --out town", 1);
    run_meshpay(directory.path(), "scenario replan town --out planned", 0);

    let planned = meshpay_scenario::Scenario::load(&directory.path().join("planned")).unwrap();
    let mut totals_cents = [0; 5];
    for channel in &planned.channels {
        totals_cents[channel.node_a as usize] += channel.balance_a_cents;
        totals_cents[channel.node_b as usize] += channel.balance_b_cents;
        assert_eq!(channel.is_private, (channel.node_a, channel.node_b) == (0, 4));
    }
    assert_eq!(
        [totals_cents[0], totals_cents[1..4].iter().sum(), totals_cents[4]],
        [1000, 3000, 0]
    );
    run_meshpay(directory.path(), "sim planned --out out", 0);
    assert_eq!(read_columns(&directory, "results.csv", &["status", "path"]), ["saved 0-4"]);

    edit_scenario(&directory, "payments.csv", "100,0,4,300", "100,4,2,900");
    edit_scenario(&directory, "contacts.csv", "0,200,0,4\n", "");
    run_meshpay(directory.path(), "scenario replan town --out other", 0);
    assert_eq!(read_channels("other").unwrap(), read_channels("planned").unwrap());
}

#[test]
fn run_with_checkpoints_refuses_a_foreign_directory_of_that_name() {
    let directory = write_chain("100,0,4,100,30,invoice\n", "");
    let notes_path = directory.path().join("out/checkpoint/notes.txt");
    std::fs::create_dir_all(notes_path.parent().unwrap()).unwrap();
    std::fs::write(&notes_path, "mine").unwrap();
    let arguments = "sim town --out out --checkpoint-interval 60";
    let stderr = String::from_utf8(run_meshpay(directory.path(), arguments, 1).stderr).unwrap();
    assert!(stderr.contains("is not from a run"), "{stderr}");
    assert_eq!(std::fs::read_to_string(&notes_path).unwrap(), "mine");
    std::fs::remove_file(notes_path).unwrap();
    run_meshpay(directory.path(), arguments, 0);
}
