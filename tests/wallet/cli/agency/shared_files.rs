//! The files that a run shares with other programs: its result file, and the lock of its checks.

use std::fs;
use std::os::unix::fs::symlink;
use std::process::Command;

use super::{Agency, LIST};
use crate::support::process::Exit;

#[test]
fn result_file_is_written_through_a_link_and_replaces_no_pipe() {
    let agency = Agency::start();
    agency.write_list(LIST);
    let [link, pipe] = ["link", "pipe"].map(|name| agency.path.with_extension(name));
    let target = agency.path.with_extension("week-1.result.csv");
    symlink(&target, &link).unwrap();
    Exit::run(Command::new("mkfifo").arg(&pipe)).expect_code(0);
    for path in [&link, &pipe] {
        agency.run("Week 1", &["--out", path.to_str().unwrap()]).expect_error(1, "no regular file");
    }
    fs::write(&target, "").unwrap();
    agency.run("Week 1", &["--out", link.to_str().unwrap()]).expect_code(0);
    assert!(link.is_symlink());
    assert_eq!(agency.read_column("status"), ["paid"; 2]);
}

#[test]
#[ignore = "slow"]
fn run_does_not_wait_for_ever_for_the_checks_of_another() {
    let agency = Agency::start();
    agency.write_list(LIST);
    let token_file = fs::File::open(agency.network.nodes[1].home.get_token_path()).unwrap();
    token_file.lock().unwrap();
    agency.run("Week 1", &["--timeout=1"]).expect_error(5, "the checks of another batch");
    drop(token_file);
    agency.run("Week 1", &[]).expect_code(0);
    agency.expect_received([1000, 1250]);
}
