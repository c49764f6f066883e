//! The verdict and the figures are true under every documented option and link.

use super::*;

/// Runs `town` with the space-separated `options`, and returns whether the checker reports a broken promise.
fn is_promise_broken(directory: &TempDir, options: &str) -> bool {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshpay"));
    command.current_dir(directory).env("XDG_CACHE_HOME", directory.path().join("cache"));
    let arguments = "sim town --out out --threads 1".split(' ').chain(options.split_whitespace());
    let output = command.args(arguments).output().unwrap();
    let is_broken = String::from_utf8_lossy(&output.stdout).contains("BROKEN");
    assert_eq!(output.status.success(), !is_broken, "{output:?}");
    is_broken
}

#[test]
fn checker_expects_no_exchange_of_a_leaf_whose_radio_is_off() {
    let format_rows = |format_row: fn(u32) -> String| String::from_iter((1..=10).map(format_row));
    let tables = [
        format_rows(|phone| format!("0,{phone},10000,10000\n")),
        format_rows(|phone| format!("0,4000,0,{phone}\n")),
        format_rows(|phone| {
            format!("{},{phone},{},100,3600,address\n", 100 * phone, phone % 10 + 1)
        }),
    ];
    let directory = write_town(4000, &[&["kiosk"][..], &["phone"; 10]].concat(), tables);
    assert!(!is_promise_broken(&directory, ""));
    let options = "--random-batteries --set power.min_battery_percent=50";
    assert!(
        !is_promise_broken(&directory, options),
        "the checker counts a sleeping radio as a link"
    );
}

/// Each payer leaves at another moment of its payment to node 1, and returns after 300 s.
#[test]
fn checker_follows_the_grace_period_of_the_nodes() {
    let format_rows = |format_row: fn(u32) -> String| String::from_iter((2..32).map(format_row));
    let contacts =
        format_rows(|payer| format!("0,{payer}.{payer:02},0,{payer}\n300,1500,0,{payer}\n"));
    let tables = [
        "0,1,10000,10000\n".to_owned() + &format_rows(|payer| format!("0,{payer},10000,10000\n")),
        "0,1500,0,1\n".to_owned() + &contacts,
        format_rows(|payer| format!("{payer},{payer},1,100,30,invoice\n")),
    ];
    let directory = write_town(1500, &[&["kiosk"][..], &["phone"; 31]].concat(), tables);
    assert!(!is_promise_broken(&directory, ""));
    let is_broken = is_promise_broken(&directory, "--set grace_period_s=60");
    assert!(!is_broken, "the checker assumes the default grace period");
}

#[test]
fn check_refuses_a_run_with_skip_drain() {
    let directory = write_chain("20,0,4,100,30,invoice\n", "");
    run_meshpay(directory.path(), "sim town --out out --skip-drain", 0);
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshpay"));
    let output = command.current_dir(&directory).args(["check", "out"]).output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("--skip-drain"), "{output:?}");
    run_meshpay(directory.path(), "check out --payment 0", 0);
}

#[test]
fn checker_allows_a_round_trip_for_each_window_of_small_frames() {
    let tables = [
        "0,1,100000,100000\n",
        "0,20,0,1\n100,400,0,1\n",
        "30,0,1,100,600,address\n30,1,0,100,600,address\n",
    ];
    let directory = write_town(400, &["kiosk", "phone"], tables.map(str::to_owned));
    let link = "loss_rate = 0\nconnection_interval_ms = 500\nmtu_bytes = 20";
    edit_scenario(&directory, "scenario.toml", "loss_rate = 0", link);
    assert!(!is_promise_broken(&directory, ""));
}

/// The payments are open for a minute, and a period of the report's series has two.
#[test]
fn report_has_the_peak_load_of_a_long_storm() {
    let format_rows = |format_row: fn(u32) -> String| String::from_iter((2..12).map(format_row));
    let tables = [
        "0,1,10000,10000\n".to_owned() + &format_rows(|payer| format!("0,{payer},10000,10000\n")),
        format_rows(|payer| format!("0,600,0,{payer}\n")) + "160,600,0,1\n",
        format_rows(|payer| format!("100,{payer},1,100,400,address\n")),
    ];
    let directory = write_town(86_400, &[&["kiosk"][..], &["phone"; 11]].concat(), tables);
    assert!(!is_promise_broken(&directory, ""));
    let report = std::fs::read_to_string(directory.path().join("out/report.json")).unwrap();
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    assert_eq!(report["load"]["peak_in_flight_count"], 10.0);
}
