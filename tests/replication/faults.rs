//! Faults under load. Nothing acknowledged is lost, no withdrawal is paid twice, and the audit adds up.

use std::time::{Duration, Instant};

use meshpay_ledger::{Client, ClientError, RequestError};
use rustix::process::Signal;

use crate::cluster::Cluster;
use crate::process::{TIMEOUT, wait_until};
use crate::workload::Workload;

/// Several election timeouts.
const ELECTION_WAIT: Duration = Duration::from_secs(5);

/// Applies each kind of fault to a largest minority that includes the leader, and then to one that does not.
fn run_minority_faults(replica_count: usize) {
    let mut cluster = Cluster::start(replica_count);
    let workload = Workload::start(&cluster);
    for offset in [0, 1] {
        let select_minority = |cluster: &Cluster| {
            let start_index = cluster.wait_until_healthy() + offset;
            Vec::from_iter((0..replica_count / 2).map(|it| (start_index + it) % replica_count))
        };
        let victims = select_minority(&cluster);
        victims.iter().for_each(|index| cluster.kill(*index));
        workload.wait_for_progress();
        victims.iter().for_each(|index| cluster.restart(*index));

        let victims = select_minority(&cluster);
        victims.iter().for_each(|index| cluster.get_process(*index).send_signal(Signal::STOP));
        workload.wait_for_progress();
        victims.iter().for_each(|index| cluster.get_process(*index).send_signal(Signal::CONT));

        cluster.cut_off(&select_minority(&cluster));
        workload.wait_for_progress();
        cluster.cut_off(&[]);

        let victims = select_minority(&cluster);
        let images = Vec::from_iter(victims.iter().map(|index| cluster.take_disk_image(*index)));
        workload.wait_for_progress();
        for (index, image) in victims.iter().zip(&images) {
            cluster.restore_disk_image(*index, image.path());
        }
        victims.iter().for_each(|index| cluster.restart(*index));

        let victims = select_minority(&cluster);
        victims.iter().for_each(|index| cluster.erase_disk(*index));
        victims.iter().for_each(|index| cluster.restart(*index));
        workload.wait_for_progress();
    }
    cluster.wait_until_healthy();
    workload.check_record(&cluster);
}

#[test]
#[ignore = "slow"]
fn three_replicas_survive_each_fault_of_one() {
    run_minority_faults(3);
}

#[test]
#[ignore = "slow"]
fn five_replicas_survive_each_fault_of_two() {
    run_minority_faults(5);
}

#[test]
#[ignore = "slow"]
fn all_replicas_lose_power_and_a_minority_returns_with_old_or_empty_disks() {
    for replica_count in [3, 5] {
        let mut cluster = Cluster::start(replica_count);
        let workload = Workload::start(&cluster);
        for (has_old_disk, has_empty_disk) in [(false, false), (true, false), (false, true)] {
            let leader = cluster.wait_until_healthy();
            let image = cluster.take_disk_image(leader);
            workload.wait_for_progress();
            (0..replica_count)
                .for_each(|index| cluster.get_process(index).send_signal(Signal::KILL));
            if has_old_disk {
                cluster.restore_disk_image(leader, image.path());
            }
            if has_empty_disk {
                cluster.erase_disk(leader);
            }
            if replica_count == 5 {
                cluster.erase_disk((leader + 1) % replica_count);
            }
            (0..replica_count).for_each(|index| cluster.restart(index));
            workload.wait_for_progress();
        }
        workload.check_record(&cluster);
    }
}

/// Requests that it kept would take all its connections, and no other replica could catch up again.
#[test]
#[ignore = "slow"]
fn leader_without_a_majority_fails_its_requests_and_serves_again_with_one() {
    let mut cluster = Cluster::start(3);
    let workload = Workload::start(&cluster);
    workload.wait_for_progress();
    let leader = cluster.wait_until_healthy();
    let followers = [1, 2].map(|offset| (leader + offset) % 3);
    followers.iter().for_each(|index| cluster.kill(*index));
    let client = Client::new(cluster.get_address(leader)).with_timeout(TIMEOUT);
    let result = cluster.runtime.block_on(client.audit(&cluster.operator));
    assert!(matches!(result, Err(ClientError::Unsigned(RequestError::NoLeader))), "{result:?}");
    cluster.run_command(&["status"]).expect_code(5);
    followers.iter().for_each(|index| cluster.restart(*index));
    workload.wait_for_progress();
    workload.check_record(&cluster);
}

/// Two replicas acknowledge commands while the third is cut off. One of the two dies, and the other
/// boots from an earlier disk beside the third: a majority that lacks those commands.
fn run_forgetful_majority(is_disk_empty: bool, skips_catch_up: bool) {
    let mut cluster = Cluster::start(3);
    let workload = Workload::start(&cluster);
    let leader = cluster.wait_until_healthy();
    let [forgetful, lagging] = [1, 2].map(|offset| (leader + offset) % 3);
    let image = cluster.take_disk_image(forgetful);
    cluster.cut_off(&[lagging]);
    workload.wait_for_progress();
    workload.wait_for_progress();
    cluster.kill(leader);
    match is_disk_empty {
        true => cluster.erase_disk(forgetful),
        false => cluster.restore_disk_image(forgetful, image.path()),
    }
    cluster.skips_catch_up = skips_catch_up;
    cluster.restart(forgetful);
    // This drops the dead leader's delayed entries, which would fill the gap.
    cluster.restart(lagging);
    cluster.cut_off(&[]);
    let start = Instant::now();
    wait_until("the two have elected a leader, or have had the time to", || {
        cluster.find_leader().is_some() || !skips_catch_up && start.elapsed() > ELECTION_WAIT
    });
    if cluster.find_leader().is_none() {
        cluster.restart(leader);
    }
    workload.wait_for_progress();
    workload.check_record(&cluster);
}

#[test]
fn majority_with_an_old_disk_waits_for_the_replica_that_has_the_entries() {
    run_forgetful_majority(false, false);
}

#[test]
fn majority_with_an_empty_disk_waits_for_the_replica_that_has_the_entries() {
    run_forgetful_majority(true, false);
}

#[test]
#[should_panic(expected = "the statement differs from the acknowledged commands")]
fn old_disk_loses_acknowledged_commands_without_the_catch_up() {
    run_forgetful_majority(false, true);
}

#[test]
#[should_panic(expected = "the statement differs from the acknowledged commands")]
fn empty_disk_loses_acknowledged_commands_without_the_catch_up() {
    run_forgetful_majority(true, true);
}

/// The two learn the leader's position, but get none of its entries. Rule R5b.
#[test]
#[ignore = "slow"]
fn majority_below_its_floor_elects_no_leader() {
    let mut cluster = Cluster::start(3);
    let workload = Workload::start(&cluster);
    let leader = cluster.wait_until_healthy();
    let followers @ [forgetful, lagging] = [1, 2].map(|offset| (leader + offset) % 3);
    let image = cluster.take_disk_image(forgetful);
    cluster.kill(lagging);
    workload.wait_for_progress();
    cluster.restore_disk_image(forgetful, image.path());
    cluster.cut_outgoing_connections(leader);
    followers.iter().for_each(|index| cluster.restart(*index));
    let start = Instant::now();
    wait_until("the two have elected a leader, or have had the time to", || {
        cluster.find_leader().is_some_and(|it| it != leader) || start.elapsed() > 3 * ELECTION_WAIT
    });
    cluster.cut_off(&[]);
    workload.wait_for_progress();
    workload.check_record(&cluster);
}

#[test]
fn single_replica_grows_and_every_replica_is_replaced_under_load() {
    let mut cluster = Cluster::start_single();
    let workload = Workload::start(&cluster);
    workload.wait_for_progress();
    cluster.grow(3);
    // A dead replica, and then two running ones.
    cluster.erase_disk(cluster.wait_until_healthy());
    let survivors = Vec::from_iter((0..3).filter(|index| cluster.processes[*index].is_some()));
    cluster.restart(3);
    cluster.set_replicas(&[survivors[0], survivors[1], 3]);
    workload.wait_for_progress();
    [4, 5].into_iter().for_each(|index| cluster.restart(index));
    cluster.set_replicas(&[3, 4, 5]);
    survivors.into_iter().for_each(|index| cluster.erase_disk(index));
    workload.wait_for_progress();
    (3..6).for_each(|index| cluster.restart(index));
    workload.wait_for_progress();
    workload.check_record(&cluster);
}

#[test]
#[ignore = "slow"]
fn two_replicas_boot_without_a_dead_third_only_once_it_is_excluded() {
    let mut cluster = Cluster::start(3);
    let workload = Workload::start(&cluster);
    cluster.wait_until_healthy();
    let dead_id = cluster.get_status(2).unwrap().get_id().unwrap();
    workload.wait_for_progress();
    cluster.erase_disk(2);
    (0..2).for_each(|index| cluster.kill(index));
    (0..2).for_each(|index| cluster.restart(index));
    cluster
        .get_process(0)
        .wait_for_log(&format!("waiting for a leader, or for replicas [{dead_id}]"));
    cluster.run_command(&["status"]).expect_code(5);
    (0..2)
        .for_each(|index| cluster.restart_with(index, &[&format!("--exclude-replica={dead_id}")]));
    workload.wait_for_progress();
    cluster.restart(3);
    cluster.set_replicas(&[0, 1, 3]);
    cluster.wait_until_healthy();
    workload.check_record(&cluster);
}

#[test]
fn new_replica_at_the_address_of_an_excluded_one_gets_a_new_id() {
    let mut cluster = Cluster::start(3);
    cluster.wait_until_healthy();
    let dead_id = cluster.get_status(2).unwrap().get_id().unwrap();
    cluster.erase_disk(2);
    (0..2)
        .for_each(|index| cluster.restart_with(index, &[&format!("--exclude-replica={dead_id}")]));
    cluster.restart(2);
    cluster.set_replicas(&[0, 1, 2]);
    assert!(cluster.get_status(2).unwrap().get_id() > Some(dead_id));
    cluster.wait_until_healthy();
}
