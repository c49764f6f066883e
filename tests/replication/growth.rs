//! Crashes and disk images in each phase of the growth from one replica to three.

use std::io;
use std::time::{Duration, Instant};

use meshpay_ledger_server::Role;
use meshpay_ledger_server::admin::set_replicas;
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::task::JoinHandle;

use crate::cluster::Cluster;
use crate::process::{assert_contains, wait_until};
use crate::proxy::OPERATOR_ID;
use crate::workload::Workload;

const FIRST_ID: u64 = 1;
/// Several election timeouts.
const ELECTION_WAIT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    /// The first replica lists two learners, which have no entry.
    EmptyLearners,
    CurrentLearners,
    /// The first replica has stored the joint configuration, and has not committed it.
    Joint,
}

/// Starts `set-replicas` on a single replica, and holds it in `phase` until the network is healed. Returns that call.
fn grow_until(cluster: &mut Cluster, phase: Phase) -> JoinHandle<io::Result<()>> {
    (1..3).for_each(|index| cluster.restart(index));
    let cut_connections_of =
        |id| cluster.partition.lock().unwrap().links = [(id, 1), (id, 2)].into();
    cut_connections_of(FIRST_ID);
    let addresses = [0, 1, 2].map(|index| cluster.get_peer_address(index).to_string());
    let operator = cluster.operator.clone();
    let call = cluster
        .runtime
        .spawn(async move { set_replicas(&addresses[0], &operator, &addresses).await });
    wait_until("the learners are listed", || {
        cluster.get_status(0).is_some_and(|it| it.members.len() == 3)
    });
    if phase == Phase::EmptyLearners {
        return call;
    }
    // The leader asks for a learner's progress under the operator's id.
    cut_connections_of(OPERATOR_ID);
    cluster.commit_deposit(1);
    let index = cluster.get_status(0).unwrap().applied_index;
    wait_until("the learners have caught up", || {
        (1..3).all(|it| {
            cluster
                .get_status(it)
                .is_some_and(|it| it.role == Role::Learner && it.applied_index >= index)
        })
    });
    if phase == Phase::Joint {
        cut_connections_of(FIRST_ID);
        wait_until("the leader lacks the new majority", || cluster.find_leader().is_none());
    }
    call
}

/// Returns a cluster of three, and an image of the replica at `index` from `phase`.
fn grow_with_image(phase: Phase, index: usize) -> (Cluster, TempDir) {
    let mut cluster = Cluster::start_single();
    grow_until(&mut cluster, phase);
    wait_until("the disk has its copy marker", || {
        let mut entries = cluster.get_directory(index).read_dir().unwrap();
        entries.any(|it| it.unwrap().file_name().to_string_lossy().contains("witness"))
    });
    let image = cluster.take_disk_image(index);
    cluster.cut_off(&[]);
    cluster.set_replicas(&[0, 1, 2]);
    cluster.wait_until_healthy();
    (cluster, image)
}

/// Boots the replica at `index` from its image, with the command line of that time. If `is_first_to_boot`, the
/// others have lost power too, and boot later.
fn boot_image(phase: Phase, index: usize, is_first_to_boot: bool) {
    eprintln!("replica {index} boots from {phase:?}");
    let (mut cluster, image) = grow_with_image(phase, index);
    let supply = cluster.fetch_audit().supply;
    cluster.commit_deposit(100);
    let stopped = Vec::from_iter((0..3).filter(|it| is_first_to_boot && *it != index));
    stopped.iter().for_each(|it| cluster.kill(*it));
    cluster.restore_disk_image(index, image.path());
    match index {
        0 => cluster.spawn(0, cluster.create_serve_command(0)),
        _ => cluster.restart(index),
    }
    let start = Instant::now();
    while is_first_to_boot && start.elapsed() < ELECTION_WAIT {
        assert_eq!(cluster.find_leader(), None, "the image serves alone");
        std::thread::sleep(Duration::from_millis(100));
    }
    stopped.iter().for_each(|it| cluster.restart(*it));
    cluster.wait_until_healthy();
    assert_eq!(cluster.fetch_audit().supply.0, supply.0 + 100, "a confirmed deposit is lost");
    cluster.check_status_promise(Cluster::restart);
}

#[test]
#[ignore = "slow"]
fn image_of_the_first_replica_from_any_phase_rejoins_a_running_cluster() {
    for phase in [Phase::CurrentLearners, Phase::EmptyLearners, Phase::Joint] {
        boot_image(phase, 0, false);
    }
}

#[test]
#[ignore = "slow"]
fn image_of_the_first_replica_from_any_phase_waits_for_the_others() {
    for phase in [Phase::CurrentLearners, Phase::EmptyLearners, Phase::Joint] {
        boot_image(phase, 0, true);
    }
}

#[test]
#[ignore = "slow"]
fn image_of_a_learner_rejoins() {
    for is_first_to_boot in [false, true] {
        boot_image(Phase::CurrentLearners, 1, is_first_to_boot);
    }
}

#[test]
#[ignore = "slow"]
fn interrupted_growth_ends_by_itself_or_fails_the_status() {
    for phase in [Phase::Joint, Phase::EmptyLearners, Phase::CurrentLearners] {
        let mut cluster = Cluster::start_single();
        grow_until(&mut cluster, phase);
        cluster.kill(0);
        cluster.cut_off(&[]);
        cluster.spawn(0, cluster.create_serve_command(0));
        cluster.commit_deposit(1);
        if phase != Phase::Joint {
            assert_ne!(cluster.run_command(&["status"]).code, Some(0));
            cluster.set_replicas(&[0, 1, 2]);
        }
        cluster.check_status_promise(Cluster::restart);
    }
}

#[test]
#[ignore = "slow"]
fn sole_voter_that_is_behind_its_learners_does_not_overwrite_them() {
    let mut cluster = Cluster::start_single();
    grow_until(&mut cluster, Phase::CurrentLearners);
    let image = cluster.take_disk_image(0);
    cluster.commit_deposit(100);
    cluster.get_process(1).wait_for_log("change_cents=100 ");
    cluster.restore_disk_image(0, image.path());
    cluster.cut_off(&[]);
    cluster.spawn(0, cluster.create_serve_command(0));
    cluster.get_process(0).wait_for_log("erase the learners' directories");
    for index in 1..3 {
        cluster.erase_disk(index);
        cluster.restart(index);
    }
    let mut command = cluster.create_serve_command(0);
    command.arg("--recover");
    cluster.spawn(0, command);
    cluster.get_process(0).wait_for_log("is running, because the records may be old");
}

#[test]
#[ignore = "slow"]
fn image_from_the_growth_loses_no_command_under_load() {
    let (mut cluster, image) = grow_with_image(Phase::EmptyLearners, 0);
    let workload = Workload::start(&cluster);
    workload.wait_for_progress();
    cluster.restore_disk_image(0, image.path());
    cluster.spawn(0, cluster.create_serve_command(0));
    cluster.wait_until_healthy();
    workload.wait_for_progress();
    workload.check_record(&cluster);
}

#[test]
#[ignore = "slow"]
fn set_replicas_fails_when_its_leader_is_paused() {
    let mut cluster = Cluster::start_single();
    let call = grow_until(&mut cluster, Phase::EmptyLearners);
    cluster.get_process(0).send_signal(Signal::STOP);
    wait_until("the call has ended", || call.is_finished());
    let error = cluster.runtime.block_on(call).unwrap().unwrap_err();
    assert_contains(&error.to_string(), "has stopped answering as the leader");
}

/// A known issue: that image equals a single ledger until another replica connects.
#[test]
#[should_panic(expected = "the image serves alone")]
fn image_from_before_the_growth_waits_for_the_others_without_join() {
    let mut cluster = Cluster::start_single();
    let image = cluster.take_disk_image(0);
    cluster.grow(3);
    (1..3).for_each(|index| cluster.kill(index));
    cluster.restore_disk_image(0, image.path());
    cluster.spawn(0, cluster.create_serve_command(0));
    assert_eq!(cluster.find_leader(), None, "the image serves alone");
}
