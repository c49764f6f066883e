//! Runs the benchmark's commands with real LDK nodes.

use std::collections::HashMap;
use std::path::Path;
use std::process::{Command, Output};

type Row = HashMap<String, String>;

/// A line of four kiosks. Relay 1 reboots between two payments, relay 2 while it holds the HTLC of
/// payment 2, and payment 3 exceeds the payer's balance.
const SCENARIO_FILES: [(&str, &str); 6] = [
    ("scenario.toml", "name = 'line'\nduration_s = 400\npre_storm_s = 5\n[fees]\nbase_cents = 2\n"),
    ("nodes.csv", "id,kind\n0,kiosk\n1,kiosk\n2,kiosk\n3,kiosk\n"),
    ("channels.csv", "node_a,node_b,balance_a,balance_b\n0,1,1000,0\n1,2,900,50\n2,3,900,50\n"),
    ("contacts.csv", "start_s,end_s,node_a,node_b\n0,400,0,1\n0,400,1,2\n0,90,2,3\n140,400,2,3\n"),
    (
        "payments.csv",
        "time_s,payer,payee,amount,timeout_s,method\n20,0,3,100,30,invoice\n\
         70,0,3,200,30,invoice\n100,0,3,300,250,address\n300,0,3,389,30,invoice\n\
         340,0,1,388,30,invoice\n",
    ),
    ("faults.csv", "time_s,node,kind,duration_s,value\n30,1,reboot,5,0\n110,2,reboot,5,0\n"),
];

fn run_benchmark(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshpay-ldk-bench"));
    command.current_dir(directory).args(arguments.split(' ')).output().unwrap()
}

fn read_rows(output: &Output, path: &Path) -> Vec<Row> {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    csv::Reader::from_path(path).unwrap().deserialize().collect::<Result<_, _>>().unwrap()
}

/// Returns meshpay's value, LDK's and their ratio.
fn read_figure(directory: &Path, name: &str) -> [f64; 3] {
    let text = std::fs::read_to_string(directory.join("out/ratios.json")).unwrap();
    let figures: Vec<serde_json::Value> = serde_json::from_str(&text).unwrap();
    let figure = figures.iter().find(|figure| figure["name"] == name).unwrap();
    ["meshpay", "ldk", "ratio"].map(|key| figure[key].as_f64().unwrap())
}

fn write_scenario() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (name, content) in SCENARIO_FILES {
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    directory
}

#[test]
fn ldk_pays_across_reboots_and_can_spend_a_whole_balance() {
    let directory = write_scenario();
    let output = run_benchmark(directory.path(), ". --out out");
    let rows = read_rows(&output, &directory.path().join("out/results.csv"));
    let cells: Vec<_> =
        rows.iter().map(|row| ["status", "path", "fee"].map(|name| &row[name][..])).collect();
    let relayed = ["saved", "0-1-2-3", "4"];
    assert_eq!(cells, [relayed, relayed, relayed, ["failed", "", ""], ["saved", "0-1", "0"]]);
    assert!(rows[2]["finished_s"].parse::<f64>().unwrap() > 140.0, "the last hop was out of range");
}

#[test]
fn comparison_pairs_the_payments_that_both_systems_finish() {
    let directory = write_scenario();
    let output = run_benchmark(directory.path(), "compare . --out out");
    assert_eq!(read_rows(&output, &directory.path().join("out/meshpay/results.csv")).len(), 5);
    let find_values = |name| read_figure(directory.path(), name);
    assert_eq!(find_values("counter payments that both finish")[0], 3.0);
    assert_eq!(find_values("payments saved by their deadline"), [4.0, 4.0, 1.0]);
    let [meshpay_s, ldk_s, ratio] = find_values("their median time (s)");
    assert!((ratio - ldk_s / meshpay_s).abs() < 1e-9);
}

#[test]
fn capacity_is_the_highest_rate_whose_run_passed() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "capacity --out out --node-count 40 --duration-s 2 --bisection-count 0 \
                     --start-rates 8000000 1600000 --threads 1";
    let output = run_benchmark(directory.path(), arguments);
    let rows = read_rows(&output, &directory.path().join("out/runs.csv"));
    let [meshpay, ldk, _] = read_figure(directory.path(), "highest rate that passed (per hour)");
    for row in rows {
        let [rate, share] =
            ["payments_per_hour", "on_time_of_ceiling"].map(|key| row[key].parse::<f64>().unwrap());
        let capacity = if row["system"] == "ldk" { ldk } else { meshpay };
        assert_eq!(share >= 0.9, rate <= capacity, "{row:?}");
    }
}

#[test]
fn missing_scenario_is_named() {
    let output = run_benchmark(tempfile::tempdir().unwrap().path(), "absent --out out");
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("absent"));
}

/// The command itself checks that the payees received the sum of the saved payments.
#[test]
#[ignore = "needs the meshpay binary of `cargo build` in the repository's root"]
fn real_processes_of_both_systems_pay_through_a_relay() {
    let directory = tempfile::tempdir().unwrap();
    let binary = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/debug/meshpay");
    std::os::unix::fs::symlink(binary, directory.path().join("meshpay")).unwrap();
    let arguments = "throughput --out out --meshpay ./meshpay --pair-count 1 --windows 4 \
                     --duration-s 3 --repeat-count 1";
    let output = run_benchmark(directory.path(), arguments);
    let rows = read_rows(&output, &directory.path().join("out/runs.csv"));
    assert_eq!(rows.iter().map(|row| &row["system"]).collect::<Vec<_>>(), ["meshpay", "ldk"]);
    for row in rows {
        assert_eq!(row["failed_count"], "0");
        assert!(row["payments_per_s"].parse::<f64>().unwrap() > 0.0);
    }
}
