//! One-way and partial cuts, slow links and new addresses, and what `status` says about them.

use meshpay_ledger::Client;
use meshpay_ledger_server::Role;

use crate::cluster::Cluster;
use crate::process::{assert_contains, wait_until};
use crate::workload::{Workload, call_until_decided};

#[test]
#[ignore = "slow"]
fn ledger_serves_under_any_one_way_cut_and_the_status_reports_it() {
    let mut cluster = Cluster::start(3);
    // Offsets from the leader.
    for (source, target) in [(1, 2), (1, 0), (0, 1)] {
        for is_two_way in [false, true] {
            let leader = cluster.wait_until_healthy();
            let (source, target) = ((leader + source) % 3, (leader + target) % 3);
            cluster.cut_links(&[(source, target), (target, source)][..1 + usize::from(is_two_way)]);
            cluster.commit_deposit(1);
            assert_ne!(
                cluster.run_command(&["status"]).code,
                Some(0),
                "{source} cannot reach {target}"
            );
            cluster.cut_off(&[]);
        }
    }
    cluster.check_status_promise(Cluster::restart);
}

#[test]
#[ignore = "slow"]
fn followers_replace_a_leader_that_accepts_no_connection() {
    let cluster = Cluster::start(3);
    let workload = Workload::start(&cluster);
    let leader = cluster.wait_until_healthy();
    let followers = [1, 2].map(|offset| (leader + offset) % 3);
    cluster.cut_links(&followers.map(|index| (index, leader)));
    let client = Client::new(cluster.get_address(followers[0]));
    cluster.runtime.block_on(call_until_decided(|| client.audit(&cluster.operator))).unwrap();
    assert_ne!(cluster.run_command(&["status"]).code, Some(0));
    workload.wait_for_progress();
    cluster.cut_off(&[]);
    cluster.wait_until_healthy();
    workload.check_record(&cluster);
}

#[test]
#[ignore = "slow"]
fn leader_keeps_serving_beside_a_dead_replica_and_one_that_cannot_connect() {
    let mut cluster = Cluster::start(3);
    let leader = cluster.wait_until_healthy();
    let [dead, isolated] = [1, 2].map(|offset| (leader + offset) % 3);
    cluster.cut_links(&[(isolated, leader)]);
    cluster.kill(dead);
    wait_until("the follower reports that it does not serve", || {
        cluster.get_status(isolated).is_some_and(|it| it.role == Role::Candidate)
    });
    // Longer than a leader needs to step down.
    std::thread::sleep(std::time::Duration::from_secs(12));
    cluster.commit_deposit_with(&Client::new(cluster.get_address(leader)), 1);
    assert!(!cluster.get_process(leader).get_log().contains("steps down"));
}

#[test]
#[ignore = "slow"]
fn three_of_five_replace_a_leader_that_reaches_only_one_of_them() {
    let mut cluster = Cluster::start(5);
    let leader = cluster.wait_until_healthy();
    let [dead, first, second] = [1, 2, 3].map(|offset| (leader + offset) % 5);
    cluster.kill(dead);
    cluster.cut_links(&[(leader, first), (first, leader), (leader, second), (second, leader)]);
    cluster.commit_deposit(1);
}

/// Starts three replicas, and delays the connections between the followers. Returns the index of the leader.
fn start_with_slow_followers(connection_delay_ms: u64, read_delay_ms: u64) -> (Cluster, usize) {
    let cluster = Cluster::start(3);
    let leader = cluster.wait_until_healthy();
    let [first, second] = [1, 2].map(|offset| (leader + offset) % 3);
    let delays = [connection_delay_ms, read_delay_ms].map(std::time::Duration::from_millis).into();
    for (source, target) in [(first, second), (second, first)] {
        let link = (cluster.wait_for_id(source), target);
        cluster.partition.lock().unwrap().delays.insert(link, delays);
    }
    (cluster, leader)
}

#[test]
#[ignore = "slow"]
fn status_reports_a_round_trip_between_the_followers_with_which_neither_can_lead() {
    let (cluster, _) = start_with_slow_followers(0, 420);
    wait_until("the status names the round trip", || {
        let exit = cluster.run_command(&["status"]);
        assert_ne!(exit.code, Some(0));
        (exit.stdout + &exit.stderr).contains("its round trip exceeds 400 ms")
    });
}

#[test]
#[ignore = "slow"]
fn followers_with_a_slow_link_that_passes_the_status_serve_without_the_leader() {
    let (mut cluster, leader) = start_with_slow_followers(1200, 50);
    cluster.wait_until_healthy();
    cluster.kill(leader);
    cluster.commit_deposit(1);
}

/// Makes the records, or the entries that a replica lacks, exceed this size.
const STALL_BYTES: usize = 16 << 10;

fn commit_many_deposits(cluster: &Cluster, leader: usize) {
    let client = cluster.create_client(leader);
    (0..STALL_BYTES / 100).for_each(|_| cluster.commit_deposit_with(&client, 1));
}

#[test]
#[ignore = "slow"]
fn replica_follows_the_log_after_a_snapshot_that_outlasts_two_purges() {
    let mut cluster = Cluster::start(3);
    let leader = cluster.wait_until_healthy();
    let index = (leader + 1) % 3;
    commit_many_deposits(&cluster, leader);
    cluster.erase_disk(index);
    cluster.partition.lock().unwrap().byte_limit = Some((index, STALL_BYTES));
    cluster.restart(index);
    wait_until("the snapshot has begun", || cluster.partition.lock().unwrap().has_stalled);
    cluster.commit_deposit(4321);
    let client = cluster.create_client(leader);
    for _ in 0..2200 {
        cluster.runtime.block_on(call_until_decided(|| client.audit(&cluster.operator)));
    }
    cluster.partition.lock().unwrap().byte_limit = None;
    cluster.wait_until_healthy();
    // Only an entry is logged, and a second snapshot would have replaced this one.
    cluster.commit_deposit(8765);
    cluster.get_process(index).wait_for_log("change_cents=8765");
    assert_contains(&cluster.get_process(index).get_log(), "change_cents=4321");
}

#[test]
#[ignore = "slow"]
fn follower_that_gets_heartbeats_but_no_entries_is_catching_up() {
    let cluster = Cluster::start(3);
    let leader = cluster.wait_until_healthy();
    let index = (leader + 1) % 3;
    cluster.partition.lock().unwrap().byte_limit = Some((index, STALL_BYTES));
    commit_many_deposits(&cluster, leader);
    commit_many_deposits(&cluster, leader);
    wait_until("the follower reports its lag", || {
        commit_many_deposits(&cluster, leader);
        cluster.get_status(index).is_some_and(|it| it.role == Role::CatchingUp)
    });
    assert_ne!(cluster.run_command(&["status"]).code, Some(0));
    cluster.partition.lock().unwrap().byte_limit = None;
    cluster.wait_until_healthy();
}

#[test]
#[ignore = "slow"]
fn replicas_that_have_all_moved_serve_after_set_replicas() {
    let mut cluster = Cluster::start(3);
    cluster.commit_deposit(100);
    for index in 0..3 {
        cluster.kill(index);
        std::fs::rename(cluster.get_directory(index), cluster.get_directory(index + 3)).unwrap();
    }
    (3..6).for_each(|index| cluster.restart(index));
    cluster.set_replicas(&[3, 4, 5]);
    (3..6).for_each(|index| cluster.kill(index));
    (3..6).for_each(|index| cluster.restart(index));
    cluster.wait_until_healthy();
    assert_eq!(cluster.fetch_audit().supply.0, 100);
}
