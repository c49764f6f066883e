//! Which members accept a new connection from this replica. Raft cannot tell: a leader uses only the connections
//! that it has opened, and its followers open theirs only to forward a request or to vote. Rule R10.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use meshpay_base::Timestamp;
use openraft::Instant as _;
use tokio::time::{sleep, timeout};

use super::{
    ELECTION_TIMEOUT_MS, MAX_ROUND_TRIP, POLL_INTERVAL, Replica, Session, has_recent_leader, lock,
};
use crate::peer::messages::Request;
use crate::peer::network::{CALL_TIMEOUT, PROBE_TIMEOUT, Peer};
use crate::raft_types::ReplicaId;

const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The consecutive failed probes after which a member is unreachable. One may be due to its restart or its load.
const MIN_FAILURE_COUNT: u32 = 2;
/// How long a leader sends heartbeats that no majority acknowledges.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(3);
/// How long it is then silent: the followers' lease, their election timeout, and the election.
const STEP_DOWN_DURATION: Duration = Duration::from_millis(3 * ELECTION_TIMEOUT_MS.end);
/// How long a member counts as running after its last answer. A snapshot on a slow link delays the probes.
const RUNNING_TIMEOUT: Duration = Duration::from_secs(60);
/// How long an address of [`Replica::try_addresses`] replaces the stored one.
const NEW_ADDRESS_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Reachability {
    failure_counts: BTreeMap<ReplicaId, u32>,
    answered_at: BTreeMap<ReplicaId, Instant>,
    new_addresses: Option<(BTreeMap<ReplicaId, String>, Instant)>,
}

impl Replica {
    fn list_peers(self: &Arc<Self>) -> Vec<Peer> {
        let (own_id, membership) =
            (self.storage.get_metadata().get_replica_id(), self.get_newest_membership());
        let others = membership.nodes().filter(|(id, _)| Some(**id) != own_id);
        others.map(|(id, node)| self.get_peer(*id, &node.addr)).collect()
    }

    /// Connects to every other member, and returns the ids of those that do not answer.
    pub async fn probe_replicas(self: &Arc<Self>) -> BTreeSet<ReplicaId> {
        let probes = self.list_peers().into_iter().map(|peer| async move {
            // A firewall can refuse new connections and keep the established ones.
            let peer = Peer { pool: Arc::default(), ..peer };
            (peer.id, peer.call::<Timestamp>(&Request::GetSystemTime, CALL_TIMEOUT).await.is_ok())
        });
        let results = join_all(probes).await;
        let mut state = lock(&self.reachability);
        let old_counts = std::mem::take(&mut state.failure_counts);
        for (id, has_answered) in results {
            if has_answered {
                state.answered_at.insert(id, Instant::now());
            } else {
                state
                    .failure_counts
                    .insert(id, old_counts.get(&id).map_or(1, |it| it.saturating_add(1)));
            }
        }
        state.failure_counts.keys().copied().collect()
    }

    /// Returns the ids of the members that answer no call within [`MAX_ROUND_TRIP`]. The calls repeat, since the
    /// first one includes the handshake and any may meet a peak of load.
    pub async fn list_slow_replicas(self: &Arc<Self>) -> BTreeSet<ReplicaId> {
        let probes = self.list_peers().into_iter().map(async |peer| {
            let peer = Peer { pool: Arc::default(), ..peer };
            let calls = async {
                loop {
                    let start = Instant::now();
                    let result =
                        peer.call::<Timestamp>(&Request::GetSystemTime, CALL_TIMEOUT).await;
                    if result.is_err() || start.elapsed() <= MAX_ROUND_TRIP {
                        return result.is_ok();
                    }
                }
            };
            (timeout(CALL_TIMEOUT + PROBE_INTERVAL, calls).await != Ok(true)).then_some(peer.id)
        });
        join_all(probes).await.into_iter().flatten().collect()
    }

    pub(super) async fn monitor_reachability(self: &Arc<Self>, session: &Session) -> Infallible {
        loop {
            // A removed replica has no leader, and its hello would give its old ids to empty replicas.
            if session.raft.is_leader() || has_recent_leader(&session.get_raft_metrics()) {
                self.probe_replicas().await;
            } else {
                lock(&self.reachability).failure_counts.clear();
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    pub fn list_unreachable_replicas(&self) -> BTreeSet<ReplicaId> {
        let state = lock(&self.reachability);
        let counts = state.failure_counts.iter();
        counts.filter(|(_, count)| **count >= MIN_FAILURE_COUNT).map(|(id, _)| *id).collect()
    }

    /// Whether replica `id` has answered a probe within [`RUNNING_TIMEOUT`], or has failed none.
    pub(super) fn is_running(&self, id: ReplicaId) -> bool {
        let state = lock(&self.reachability);
        !state.failure_counts.contains_key(&id)
            || state.answered_at.get(&id).is_some_and(|time| time.elapsed() < RUNNING_TIMEOUT)
    }

    /// Makes a leader that cannot serve step down. Its heartbeats would keep the followers from voting.
    pub(super) async fn monitor_leadership(self: &Arc<Self>, session: &Session) -> Infallible {
        loop {
            sleep(4 * POLL_INTERVAL).await;
            let start = Instant::now();
            let majority_end = async {
                let has_majority = || {
                    let silence =
                        session.get_raft_metrics().last_quorum_acked.map(|it| it.elapsed());
                    self.is_single()
                        || start.elapsed().min(silence.unwrap_or(Duration::MAX)) < MAJORITY_TIMEOUT
                };
                while session.raft.is_leader() && has_majority() {
                    sleep(4 * POLL_INTERVAL).await;
                }
            };
            tokio::select! {
                () = majority_end => {}
                () = self.wait_until_unreachable(session.get_raft_metrics().id) => {
                    tracing::warn!("a majority of the replicas cannot connect to this leader, so it steps down");
                }
            }
            if session.raft.is_leader() && start.elapsed() >= PROBE_INTERVAL {
                session.raft.runtime_config().heartbeat(false);
                let paused_at = Instant::now();
                while session.raft.is_leader() && paused_at.elapsed() < STEP_DOWN_DURATION {
                    sleep(POLL_INTERVAL).await;
                }
                session.raft.runtime_config().heartbeat(true);
            }
        }
    }

    /// Returns once a majority of the voters reach each other, and none of them reaches this leader. They can
    /// then serve without it, while it can serve none of their clients.
    async fn wait_until_unreachable(self: &Arc<Self>, own_id: ReplicaId) {
        let mut confirmation_count = 0;
        while confirmation_count < MIN_FAILURE_COUNT {
            sleep(PROBE_INTERVAL).await;
            let membership = self.get_newest_membership();
            let voter_ids = BTreeSet::from_iter(membership.voter_ids());
            let voters = self.list_peers().into_iter().filter(|peer| voter_ids.contains(&peer.id));
            let calls = voters.map(async |peer| {
                let ids: BTreeSet<ReplicaId> =
                    peer.call(&Request::ProbeReplicas, PROBE_TIMEOUT).await.ok()?;
                ids.contains(&own_id).then_some((peer.id, ids))
            });
            let reports = Vec::from_iter(join_all(calls).await.into_iter().flatten());
            let can_lead = |(id, unreachable_ids): &(ReplicaId, BTreeSet<ReplicaId>)| {
                let connected = reports
                    .iter()
                    .filter(|(other, ids)| !unreachable_ids.contains(other) && !ids.contains(id));
                2 * connected.count() > voter_ids.len()
            };
            confirmation_count =
                if reports.iter().any(can_lead) { confirmation_count + 1 } else { 0 };
        }
    }

    /// Uses `addresses` for a while, so that replicas which have all moved can elect a leader that stores them.
    pub fn try_addresses(&self, addresses: BTreeMap<ReplicaId, String>) {
        lock(&self.reachability).new_addresses = Some((addresses, Instant::now()));
    }

    pub fn find_new_address(&self, id: ReplicaId) -> Option<String> {
        let state = lock(&self.reachability);
        let (addresses, set_at) = state.new_addresses.as_ref()?;
        addresses.get(&id).filter(|_| set_at.elapsed() < NEW_ADDRESS_TIMEOUT).cloned()
    }
}
