//! The ledger's time when the replicas' system clocks differ.

use std::time::{Duration, Instant};

use meshpay_base::Timestamp;
use meshpay_protocol::Identity;
use meshpay_protocol::ledger::{Signed, SyncNonce, SyncRequest};

use crate::cluster::Cluster;
use crate::process::{build_clock_shim, wait_until};

const DAY: Duration = Duration::from_hours(24);

fn fetch_ledger_time(cluster: &Cluster) -> Timestamp {
    let (client, holder) = (cluster.create_client(0), Identity::from_seed(&rand::random()));
    let mut time = None;
    wait_until("the ledger answers a sync", || {
        let request = SyncRequest::new(SyncNonce(rand::random()), Vec::new());
        let view = cluster.runtime.block_on(client.sync(&holder, Signed::sign(&holder, request)));
        time = view.ok().map(|view| view.body.time);
        time.is_some()
    });
    time.unwrap()
}

#[test]
fn election_of_a_replica_whose_clock_is_ahead_keeps_the_ledgers_time() {
    const SKEWED_INDEX: usize = 2;
    let mut cluster = Cluster::start(3);
    let start_time = fetch_ledger_time(&cluster);
    let mut command = cluster.create_serve_command(SKEWED_INDEX);
    command.arg("--join").arg(cluster.directory.path().join("operator/ledger.key"));
    command.env("LD_PRELOAD", build_clock_shim(cluster.directory.path()));
    command.env("WALL_OFFSET_S", (3 * DAY).as_secs().to_string());
    cluster.spawn(SKEWED_INDEX, command);
    cluster.wait_until_healthy();
    wait_until("all replicas have the same log", || {
        let indexes = [0, 1, 2].map(|index| cluster.get_status(index).map(|it| it.applied_index));
        indexes.iter().all(|index| index.is_some() && *index == indexes[0])
    });
    // Replica 1 still grants its vote but cannot request one, so only the skewed replica can win.
    cluster.cut_outgoing_connections(1);
    cluster.kill(0);
    wait_until("the skewed replica leads", || cluster.find_leader() == Some(SKEWED_INDEX));
    let elapsed = fetch_ledger_time(&cluster) - start_time;
    assert!(elapsed < Duration::from_hours(1), "the ledger has the time of the one wrong clock");
}

#[test]
fn two_of_three_replicas_serve_after_a_long_outage_although_one_clock_is_unset() {
    let mut cluster = Cluster::start(3);
    let start_time = fetch_ledger_time(&cluster);
    let shim = build_clock_shim(cluster.directory.path());
    (0..3).for_each(|index| cluster.kill(index));
    for (index, offset_days) in [(1, -3650), (2, 8)] {
        let mut command = cluster.create_serve_command(index);
        command.arg("--join").arg(cluster.directory.path().join("operator/ledger.key"));
        command.args(["--accept-clock-jump", "--exclude-replica", "1"]);
        command.env("LD_PRELOAD", &shim);
        command.env("WALL_OFFSET_S", (offset_days * DAY.as_secs() as i64).to_string());
        cluster.spawn(index, command);
    }
    fetch_ledger_time(&cluster);
    // Replica 1 still grants its vote but cannot request one, so the replica with the right clock leads.
    // It refuses that vote while it has an entry that replica 2 lacks, so the link returns to deliver that.
    wait_until("replica 2 leads", || {
        cluster.cut_outgoing_connections(1);
        let deadline = Instant::now() + Duration::from_secs(5);
        while Instant::now() < deadline {
            if cluster.find_leader() == Some(2) {
                return true;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        eprintln!("replica 2 was not elected");
        cluster.cut_off(&[]);
        fetch_ledger_time(&cluster);
        false
    });
    for _ in 0..3 {
        assert!(fetch_ledger_time(&cluster) - start_time < Duration::from_hours(1));
    }
}
