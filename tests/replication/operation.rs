//! The operator's commands, and the mistakes that they catch.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use meshpay_ledger_server::admin::{ClusterStatus, fetch_status};
use meshpay_protocol::Identity;
use rustix::process::{Signal, kill_process_group};
use serde_json::Value;

use crate::cluster::{Cluster, copy_files, draw_loopback_address};
use crate::process::{Exit, Process, assert_contains, create_command, wait_until};

/// Creates a wallet, gives it 10.00, and returns its address.
fn fund_wallet(cluster: &Cluster) -> String {
    let home = cluster.directory.path().join("home");
    let addresses = format!("localhost:1,{},{}", cluster.get_address(0), cluster.get_address(1));
    let run = |arguments: &[&str]| {
        Exit::run(create_command(arguments).env("MESHPAY_HOME", &home)).expect_code(0)
    };
    run(&["init", "--udp-listen=127.0.0.1:0", "--ledger", &addresses]);
    let address = run(&["address"]).stdout.trim().to_owned();
    cluster.run_command(&["fund", &address, "10.00"]).expect_code(0);
    address
}

/// Expects that the ledger serves, but treats its records as possibly old.
#[track_caller]
fn assert_pays_nothing(cluster: &Cluster, address: &str) {
    cluster.wait_until_healthy();
    assert_eq!(cluster.run_command(&["audit"]).expect_code(0).parse_json()["in_accounts"], 1000);
    cluster.run_command(&["withdraw", address, "1.00"]).expect_error(1, "is recovering");
}

#[test]
fn node_fails_over_to_another_address() {
    let mut cluster = Cluster::start(3);
    fund_wallet(&cluster);
    let create_node_command = |cluster: &Cluster, arguments: &[&str]| {
        let mut command = create_command(arguments);
        command.env("MESHPAY_HOME", cluster.directory.path().join("home"));
        command
    };
    let node = Process::spawn(create_node_command(&cluster, &["node"]));
    node.wait_for_log("node started");
    cluster.get_process(0).send_signal(Signal::STOP);
    wait_until("the node syncs beside a paused replica", || {
        Exit::run(&mut create_node_command(&cluster, &["channel", "sync"])).code == Some(0)
    });
    cluster.kill(0);
    cluster.kill(2);
    let exit = Exit::run(&mut create_node_command(&cluster, &["channel", "sync"]));
    assert_ne!(exit.code, Some(0), "one replica of three has answered");
}

#[test]
fn status_metrics_and_log_show_roles_lag_and_money() {
    let mut cluster = Cluster::start(3);
    let metrics_address = format!("{}:9400", cluster.get_address(0).ip());
    cluster.restart_with(1, &["--metrics-listen", &metrics_address]);
    let leader = cluster.wait_until_healthy();
    let lagging = if leader == 2 { 0 } else { 2 };
    cluster.cut_off(&[lagging]);
    fund_wallet(&cluster);
    cluster.get_process(1).wait_for_log("change_cents=1000 balance_cents=1000");
    wait_until("the status shows the replica that is cut off", || {
        let exit = cluster.run_command(&["status", "--json"]);
        let Value::Array(rows) = exit.parse_json() else { panic!("{exit:?}") };
        let row = rows
            .iter()
            .find(|row| row["address"] == cluster.get_address(lagging).to_string())
            .unwrap();
        exit.code == Some(1) && row["role"] == "candidate" && row["lag_entries"].as_u64() > Some(0)
    });
    let (mut stream, mut text) = (TcpStream::connect(&metrics_address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut text).unwrap();
    assert_contains(&text, "\nmeshpay_ledger_replicas 3\n");
    assert_contains(&text, "\nmeshpay_ledger_role{role=");
    cluster.kill(lagging);
    assert_contains(&cluster.run_command(&["status"]).stdout, "unreachable");
}

#[test]
fn backup_is_verified_without_a_running_ledger_or_a_write() {
    let mut cluster = Cluster::start(3);
    fund_wallet(&cluster);
    let supply = cluster.run_command(&["audit"]).parse_json()["supply"].take();
    let backup = cluster.directory.path().join("backup");
    cluster.run_command(&["backup", backup.to_str().unwrap()]).expect_code(0);
    (0..3).for_each(|index| cluster.kill(index));
    let verify_backup = || Exit::run(create_command(&["ledger", "verify-backup"]).arg(&backup));
    let path = backup.join("ledger.redb");
    let bytes = std::fs::read(&path).unwrap();
    assert_eq!(verify_backup().parse_json()["supply"], supply);
    assert!(std::fs::read(&path).unwrap() == bytes, "the check has changed the backup");
    let mut damaged = bytes.clone();
    damaged.iter_mut().skip(4096 + 8).step_by(4096).for_each(|byte| *byte ^= 1);
    for content in [&damaged[..], &bytes[..bytes.len() / 2], &[]] {
        std::fs::write(&path, content).unwrap();
        verify_backup().expect_error(1, "the backup is unusable");
    }
}

#[test]
fn restored_backup_is_complete_pays_nothing_and_ignores_the_old_replicas() {
    let mut cluster = Cluster::start(3);
    let address = fund_wallet(&cluster);
    let backup = cluster.directory.path().join("backup");
    cluster.run_command(&["backup", backup.to_str().unwrap()]).expect_code(0);
    cluster.run_command(&["backup", backup.to_str().unwrap()]).expect_error(1, "must be empty");
    cluster.run_command(&["withdraw", &address, "4.00"]).expect_code(0);
    cluster.erase_disk(0);
    std::fs::rename(backup, cluster.get_directory(0)).unwrap();
    cluster.spawn(0, cluster.create_serve_command(0));
    cluster.restart(1);
    cluster.get_process(1).wait_for_log("not serving");
    (1..3).for_each(|index| cluster.kill(index));
    assert_pays_nothing(&cluster, &address);
}

#[test]
fn majority_of_copied_or_empty_disks_pays_nothing() {
    let mut cluster = Cluster::start(3);
    let address = fund_wallet(&cluster);
    cluster.wait_until_healthy();
    (0..3).for_each(|index| cluster.kill(index));
    let copy = cluster.directory.path().join("copy");
    copy_files(&cluster.get_directory(0), &copy);
    (0..2).for_each(|index| cluster.erase_disk(index));
    std::fs::rename(copy, cluster.get_directory(0)).unwrap();
    (0..3).for_each(|index| cluster.restart(index));
    assert_pays_nothing(&cluster, &address);
}

#[test]
fn deposed_leader_that_outlives_the_disks_of_its_successors_pays_nothing() {
    let mut cluster = Cluster::start(3);
    let address = fund_wallet(&cluster);
    let leader = cluster.wait_until_healthy();
    cluster.cut_off(&[leader]);
    cluster.get_process(leader).send_signal(Signal::STOP);
    let others = [1, 2].map(|offset| (leader + offset) % 3);
    let withdrawal = ["withdraw", &address, "4.00", "--id=00112233445566778899aabbccddeeff"];
    // A command that waits in the paused replica's socket would repeat the withdrawal.
    let paused = cluster.processes[leader].take();
    wait_until("the others have paid", || cluster.run_command(&withdrawal).code == Some(0));
    others.iter().for_each(|index| cluster.erase_disk(*index));
    others.iter().for_each(|index| cluster.restart(*index));
    cluster.processes[leader] = paused;
    cluster.get_process(leader).send_signal(Signal::CONT);
    cluster.cut_off(&[]);
    assert_pays_nothing(&cluster, &address);
}

#[test]
fn image_from_before_the_growth_stops_and_never_serves_with_join() {
    let mut cluster = Cluster::start_single();
    let image = cluster.take_disk_image(0);
    cluster.grow(3);
    cluster.restore_disk_image(0, image.path());
    cluster.cut_off(&[1, 2]);
    cluster.restart(0);
    cluster.get_process(0).wait_for_log("not serving");
    cluster.cut_off(&[]);
    let without_join = cluster.create_serve_command(0);
    let expect_failure = |mut process: Process| {
        assert_eq!(process.wait_for_exit(), Some(1));
        process.wait_for_log("from before the cluster grew");
    };
    expect_failure(cluster.processes[0].take().unwrap());
    expect_failure(Process::spawn(without_join));
    cluster.erase_disk(0);
    cluster.restart(0);
    cluster.wait_until_healthy();
}

#[test]
fn wrong_replicas_are_refused_and_change_nothing() {
    let (mut cluster, foreign) = (Cluster::start_single(), Cluster::start_single());
    (1..4).for_each(|index| cluster.restart(index));
    let [first, second, third, fourth, absent] =
        [0, 1, 2, 3, 4].map(|index| cluster.get_address(index));
    let (alias, foreign_address) = (cluster.get_peer_address(1), foreign.get_address(0));
    for (list, expected) in [
        (format!("{first},{second}"), "3 or 5 replicas, not 2"),
        (format!("{first},{second},{absent}"), "does not answer"),
        (format!("{first},{second},{alias}"), "already listed"),
        (format!("{first},{second},{foreign_address}"), "does not hold this ledger's key"),
        (format!("{second},{third},{fourth}"), "list the running single replica too"),
    ] {
        cluster.run_command(&["set-replicas", &list]).expect_error(1, expected);
    }
    assert_eq!(cluster.get_status(0).unwrap().members.len(), 1);
    let stranger = Identity::from_seed(&[1; 32]);
    assert!(cluster.runtime.block_on(fetch_status(&first.to_string(), &stranger)).is_err());

    cluster.kill(1);
    let mut command = cluster.create_serve_command(1);
    command.arg("--join").arg(foreign.get_directory(0).join("ledger.key"));
    Exit::run(&mut command).expect_error(1, "--join names ledger key");
}

#[test]
fn replicas_of_which_a_majority_is_dead_are_refused() {
    let mut cluster = Cluster::start(5);
    let leader = cluster.wait_until_healthy();
    let indexes = [0, 1, 2, 3, 4].map(|offset| (leader + offset) % 5);
    indexes[1..3].iter().for_each(|index| cluster.kill(*index));
    let addresses = indexes.map(|index| cluster.get_peer_address(index).to_string());
    // An election can fail the command before the check.
    wait_until("the command names the dead replicas", || {
        let exit = cluster.run_command(&["set-replicas", &addresses[..3].join(",")]);
        assert_ne!(exit.code, Some(0));
        exit.stderr.contains(&format!("{} do not serve", addresses[1..3].join(", ")))
    });
    cluster.set_replicas(&[indexes[0], indexes[3], indexes[4]]);
    cluster.wait_until_healthy();
}

#[test]
fn replica_that_excludes_a_listed_one_is_refused() {
    let mut cluster = Cluster::start_single();
    cluster.wait_until_healthy();
    cluster.restart_with(1, &["--exclude-replica=1"]);
    cluster.restart(2);
    let addresses = [0, 1, 2].map(|index| cluster.get_peer_address(index).to_string());
    let exit = cluster.run_command(&["set-replicas", &addresses.join(",")]);
    assert_ne!(exit.code, Some(0));
    assert_contains(&exit.stderr, &format!("{} runs with --exclude-replica 1", addresses[1]));
    cluster.restart(1);
    cluster.set_replicas(&[0, 1, 2]);
    cluster.wait_until_healthy();
}

#[test]
fn status_finds_a_moved_replica_beside_its_old_address() {
    let mut cluster = Cluster::start(3);
    cluster.wait_until_healthy();
    let id = cluster.get_status(2).unwrap().get_id();
    cluster.kill(2);
    std::fs::rename(cluster.get_directory(2), cluster.get_directory(3)).unwrap();
    cluster.restart(3);
    let addresses = [cluster.get_peer_address(2), cluster.get_address(3)].map(|it| it.to_string());
    wait_until("the status has the moved replica under its id", || {
        let status = cluster.runtime.block_on(ClusterStatus::fetch(&addresses, &cluster.operator));
        status.members.iter().any(|it| it.id == id && it.address == addresses[1])
    });
    cluster.set_replicas(&[0, 1, 3]);
    cluster.wait_until_healthy();
}

#[test]
fn one_command_grows_a_directory_restarts_it_and_ends_with_its_replicas() {
    let mut cluster = Cluster::start_single();
    let address = fund_wallet(&cluster);
    cluster.kill(0);
    let create_launcher = |cluster: &Cluster, index| {
        let mut command = create_command(&[
            "ledger",
            "serve-all",
            &format!("--listen={}", cluster.get_address(index)),
        ]);
        command.arg("--data-dir").arg(cluster.get_directory(0));
        command
    };
    for _ in 0..2 {
        cluster.spawn(0, create_launcher(&cluster, 0));
        assert_eq!(
            cluster.run_command(&["status", "--json"]).parse_json().as_array().unwrap().len(),
            3
        );
        cluster.run_command(&["withdraw", &address, "1.00"]).expect_code(0);
        cluster.kill(0);
        wait_until("the replicas have exited", || {
            (0..3).all(|it| TcpStream::connect(cluster.get_address(it)).is_err())
        });
    }
    Exit::run(&mut create_launcher(&cluster, 1))
        .expect_error(1, "pass the --listen and --replicas");
}

/// A shell whose background jobs end with it.
struct Shell(Process);

impl Drop for Shell {
    fn drop(&mut self) {
        kill_process_group(self.0.get_pid(), Signal::KILL).ok();
    }
}

#[test]
fn runbook_runs_as_written() {
    let page = include_str!("../../docs/guide/ledger-runbook.md");
    let blocks = page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0);
    let script =
        blocks.collect::<String>().replace("127.0.0.1", &draw_loopback_address().to_string());
    let directory = tempfile::tempdir().unwrap();
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_meshpay")).parent().unwrap();
    let path = format!("{}:{}", binary_directory.display(), std::env::var("PATH").unwrap());
    let mut command = Command::new("bash");
    command.args(["-euxc", &script]).current_dir(&directory).env("PATH", path).process_group(0);
    let mut shell = Shell(Process::spawn(command));
    assert_eq!(shell.0.wait_for_exit(), Some(0));
    shell.0.wait_for_log("\"in_accounts\":2500");
}
