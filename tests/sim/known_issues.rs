//! Open bugs of `docs/known-issues.md` that need the simulator. Each test passes only while its bug exists.

use super::*;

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

/// Node 1 has six channels, and nobody has asked for it in nine minutes.
#[test]
#[should_panic(expected = "the payment to the hub phone has made it unreachable")]
fn phone_with_six_channels_relays_after_a_payment_to_it_in_a_mesh_without_a_kiosk() {
    let [control, actual] = ["", "568,5,1,100,30,invoice\n"].map(|payment_to_hub| {
        let channels = ["0,1", "1,2", "1,3", "1,4", "0,5", "1,6", "1,7"];
        // The links start outward from node 1, so that each passes on the age of its report.
        let contacts = "20,618,0,1\n20,618,1,2\n20,618,0,2\n22,618,0,6\n22,618,0,7\n\
                        22,618,2,3\n22,618,2,5\n24,618,3,4\n";
        let payments =
            ["610,7", "610.5,4", "611,6", "611.5,3"].map(|it| format!("{it},2,100,30,invoice\n"));
        let tables = [
            channels.map(|ends| format!("{ends},1000000,1000000\n")).concat(),
            contacts.to_owned(),
            payment_to_hub.to_owned() + &payments.concat(),
        ];
        let statuses = simulate_town(&write_town(618, &["phone"; 8], tables), &["status"]);
        statuses.iter().all(|status| status == "saved")
    });
    assert!(control);
    assert!(actual, "the payment to the hub phone has made it unreachable");
}

#[test]
#[should_panic(expected = "the checker counts a sleeping radio as a link")]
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
#[should_panic(expected = "the checker assumes the default grace period")]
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
#[should_panic(expected = "check judges a run without its drain")]
fn check_calls_no_promise_broken_in_a_run_with_skip_drain() {
    let directory = write_chain("20,0,4,100,30,invoice\n", "");
    run_meshpay(directory.path(), "sim town --out out --skip-drain", 0);
    let mut command = Command::new(env!("CARGO_BIN_EXE_meshpay"));
    let output = command.current_dir(&directory).args(["check", "out"]).output().unwrap();
    let is_broken = String::from_utf8_lossy(&output.stdout).contains("BROKEN");
    assert!(!is_broken, "check judges a run without its drain");
}
