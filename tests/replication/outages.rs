//! Ten days without power, after which each machine boots with the true time, its saved time or none.

use std::fs::File;
use std::path::PathBuf;

use crate::cluster::Cluster;
use crate::process::{build_clock_shim, wait_until};

const DAY_S: i64 = 86_400;
/// The days by which a system clock is ahead of the time at which the power failed.
const UNSET: i64 = -20_000;
const SAVED: i64 = 0;
const TRUE: i64 = 10;
const WRONG: i64 = 3000;

fn get_step_path(cluster: &Cluster, index: usize) -> PathBuf {
    cluster.directory.path().join(format!("clock-{index}"))
}

fn set_system_clock(cluster: &Cluster, index: usize, day: i64) {
    let mut options = File::options();
    let file = options.create(true).append(true).open(get_step_path(cluster, index)).unwrap();
    file.set_len((day - UNSET).cast_unsigned()).unwrap();
}

fn fetch_ledger_day(cluster: &Cluster) -> i64 {
    (cluster.fetch_audit().time.0.cast_signed() - jiff::Timestamp::now().as_second() + DAY_S / 2)
        .div_euclid(DAY_S)
}

/// The replicas boot with `boot_days`, and their clocks are later set to `later_days`.
fn run_outage(boot_days: [i64; 3], later_days: [i64; 3]) {
    eprintln!("the clocks show the days {boot_days:?}, and then {later_days:?}");
    let mut cluster = Cluster::start(3);
    cluster.commit_deposit(1);
    let shim = build_clock_shim(cluster.directory.path());
    let restart = |cluster: &mut Cluster, index| {
        let mut command = cluster.create_join_command(index);
        command.env("LD_PRELOAD", &shim).env("CLOCK_STEP_FILE", get_step_path(cluster, index));
        command.env("WALL_OFFSET_S", (UNSET * DAY_S).to_string());
        cluster.spawn(index, command);
    };
    (0..3).for_each(|index| cluster.kill(index));
    for (index, day) in boot_days.into_iter().enumerate() {
        set_system_clock(&cluster, index, day);
        restart(&mut cluster, index);
    }
    cluster.commit_deposit(1);
    assert!([SAVED, TRUE].contains(&fetch_ledger_day(&cluster)));
    (0..3).for_each(|index| set_system_clock(&cluster, index, later_days[index]));
    wait_until("the ledger has the true time", || fetch_ledger_day(&cluster) == TRUE);
    cluster.check_status_promise(restart);
    assert_eq!(fetch_ledger_day(&cluster), TRUE);
}

#[test]
#[ignore = "slow"]
fn cluster_follows_clocks_that_are_set_after_its_start() {
    for boot_days in [[UNSET; 3], [SAVED; 3], [TRUE, SAVED, UNSET]] {
        run_outage(boot_days, [TRUE; 3]);
    }
}

#[test]
#[ignore = "slow"]
fn cluster_ignores_one_clock_that_stays_wrong() {
    run_outage([TRUE, TRUE, WRONG], [TRUE, TRUE, WRONG]);
    run_outage([WRONG, SAVED, UNSET], [WRONG, TRUE, UNSET]);
    run_outage([UNSET, SAVED, SAVED], [UNSET, TRUE, TRUE]);
}

#[test]
fn cluster_keeps_its_time_and_serves_while_every_clock_is_years_ahead() {
    let mut cluster = Cluster::start(3);
    let shim = build_clock_shim(cluster.directory.path());
    (0..3).for_each(|index| cluster.kill(index));
    for index in 0..3 {
        let mut command = cluster.create_join_command(index);
        command.env("LD_PRELOAD", &shim).env("WALL_OFFSET_S", (WRONG * DAY_S).to_string());
        cluster.spawn(index, command);
    }
    assert_eq!(fetch_ledger_day(&cluster), SAVED);
    let leader = cluster.wait_until_healthy();
    cluster.get_process(leader).wait_for_log("restart with --accept-clock-jump");
}
