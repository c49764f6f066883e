//! Each test passes only while its bug in `docs/known-issues.md` exists.

use std::time::Duration;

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
#[ignore = "slow"]
#[should_panic(expected = "the ledger has the time of the one wrong clock")]
fn election_of_a_replica_whose_clock_is_ahead_keeps_the_ledgers_time() {
    const SKEWED_INDEX: usize = 2;
    let mut cluster = Cluster::start(3);
    let start_time = fetch_ledger_time(&cluster);
    let mut command = cluster.create_serve_command(SKEWED_INDEX);
    command.arg("--join").arg(cluster.directory.path().join("operator/ledger.key"));
    command.env("LD_PRELOAD", build_clock_shim(cluster.directory.path()));
    command.env("WALL_OFFSET_S", (3 * DAY).as_secs().to_string());
    cluster.spawn(SKEWED_INDEX, command);
    // Each restart of the leader elects one of the two other replicas.
    let is_elected = (0..40).any(|_| {
        let leader = cluster.wait_until_healthy();
        if leader != SKEWED_INDEX {
            cluster.restart(leader);
        }
        leader == SKEWED_INDEX
    });
    assert!(is_elected, "replica {SKEWED_INDEX} has lost 40 elections");
    let elapsed = fetch_ledger_time(&cluster) - start_time;
    assert!(elapsed < DAY, "the ledger has the time of the one wrong clock");
}
