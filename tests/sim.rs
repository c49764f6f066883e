//! `meshpay sim` as a user runs it.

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
/// links between neighbours, and a fee of 2 cents.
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

/// Returns the cells of `columns` in each row of `out/NAME`, joined by spaces.
fn read_columns(directory: &TempDir, name: &str, columns: &[&str]) -> Vec<String> {
    let mut reader = csv::Reader::from_path(directory.path().join("out").join(name)).unwrap();
    let join_cells = |row: HashMap<String, String>| {
        let cells: Vec<_> = columns.iter().map(|column| row[*column].as_str()).collect();
        cells.join(" ").trim().to_owned()
    };
    reader.deserialize().map(Result::unwrap).map(join_cells).collect()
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

#[cfg(debug_assertions)]
#[test]
fn violation_gives_exit_code_1_and_a_seed_that_replays() {
    let directory = TempDir::new().unwrap();
    let fuzz = "sim --fuzz --seed 1 --set experiments.defect=save_without_receipt";
    let output = run_meshpay(directory.path(), &format!("{fuzz} --seed-count 1"), 1);
    assert!(String::from_utf8_lossy(&output.stdout).contains("--fuzz --seed 1 --out"));
    run_meshpay(directory.path(), &format!("{fuzz} --out out"), 1);
    run_meshpay(directory.path(), "check out", 1);
}
