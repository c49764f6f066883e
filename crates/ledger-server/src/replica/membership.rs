//! Changes the set of replicas while the ledger serves. Rule R8.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use openraft::{BasicNode, ChangeMembers};
use tokio::time::sleep;

use super::{POLL_INTERVAL, Replica, Session};
use crate::admin::fetch_status;
use crate::limits::check_replica_count;
use crate::peer::messages::Role;
use crate::raft_types::ReplicaId;

/// How long a new replica may be unreachable or unaware of the cluster before the change fails.
const JOIN_TIMEOUT: Duration = Duration::from_secs(30);

impl Replica {
    /// Makes the replicas at `addresses` the voters. A new one first catches up as a learner. The call
    /// can be repeated after any failure.
    pub async fn set_replicas(&self, addresses: &[String]) -> io::Result<()> {
        check_replica_count(addresses.len()).map_err(io::Error::other)?;
        let _guard = self.membership_lock.lock().await;
        let session = self.get_session()?;
        self.finish_membership_change(&session).await?;
        // Log indexes never repeat, so neither do the ids that are derived from them.
        let first_new_id = session.commit_blank().await?.index;
        let nodes = self.identify_replicas(addresses, first_new_id).await?;
        let old_voters =
            BTreeSet::from_iter(self.storage.get_metadata().get_membership().voter_ids());
        let index = change_membership(&session, ChangeMembers::SetNodes(nodes.clone())).await?;
        for (id, node) in nodes.iter().filter(|(id, _)| !old_voters.contains(id)) {
            self.wait_for_learner(*id, &node.addr, index).await?;
        }
        let learners = BTreeSet::from_iter(
            self.storage.get_metadata().get_membership().membership().non_write_voter_ids(),
        );
        let unlisted =
            BTreeSet::from_iter(learners.into_iter().filter(|id| !nodes.contains_key(id)));
        if !unlisted.is_empty() {
            change_membership(&session, ChangeMembers::RemoveNodes(unlisted)).await?;
        }
        change_membership(&session, ChangeMembers::ReplaceAllVoters(nodes.into_keys().collect()))
            .await?;
        tracing::info!(replicas = addresses.join(","), "the replicas have changed");
        Ok(())
    }

    /// Leaves each joint configuration that an interrupted change has left. Until then, the old voters alone can
    /// stop the ledger. Rule R8d.
    pub(super) async fn finish_membership_changes(&self, session: &Session) -> Infallible {
        loop {
            if session.raft.is_leader()
                && let Ok(_guard) = self.membership_lock.try_lock()
            {
                // It fails until this leader has committed its first entry.
                self.finish_membership_change(session).await.ok();
            }
            sleep(4 * POLL_INTERVAL).await;
        }
    }

    async fn finish_membership_change(&self, session: &Session) -> io::Result<()> {
        if let [_, new_ids] =
            self.storage.get_metadata().get_membership().get_joint_config().as_slice()
        {
            change_membership(session, ChangeMembers::ReplaceAllVoters(new_ids.clone())).await?;
        }
        Ok(())
    }

    /// Returns the id of the replica at each address: its own, that of the member with this address,
    /// or a new one.
    async fn identify_replicas(
        &self,
        addresses: &[String],
        first_new_id: ReplicaId,
    ) -> io::Result<BTreeMap<ReplicaId, BasicNode>> {
        let metadata = self.storage.get_metadata();
        let membership = metadata.get_membership();
        let cluster_id = metadata.identity.map(|it| it.cluster_id);
        let mut next_id = membership.nodes().map(|(id, _)| id + 1).fold(first_new_id, u64::max);
        let statuses = join_all(addresses.iter().map(|it| fetch_status(it, &self.identity))).await;
        let (mut nodes, mut boot_ids) = (BTreeMap::new(), BTreeSet::new());
        let (mut absent_voters, mut exclusions) = (Vec::new(), Vec::new());
        for (address, status) in addresses.iter().zip(statuses) {
            let fail = |reason: &str| {
                Err(io::Error::other(format!("{address} {reason}; nothing was changed")))
            };
            // An excluded id is never used again, so an empty replica at its address is a new one.
            let mut members =
                membership.nodes().filter(|(id, _)| !self.config.excluded_replicas.contains(id));
            let member_id = members.find(|(_, node)| node.addr == *address).map(|(id, _)| *id);
            let is_repeated = status.as_ref().is_ok_and(|it| !boot_ids.insert(it.boot_id));
            let is_serving =
                status.as_ref().is_ok_and(|it| matches!(it.role, Role::Leader | Role::Follower));
            let excluded_ids = status.iter().flat_map(|it| &it.excluded_replicas);
            exclusions.extend(excluded_ids.map(|id| (address, *id)));
            let id = match (status.map(|it| it.identity), member_id) {
                (Ok(Some(it)), _)
                    if Some(it.cluster_id) == cluster_id
                        && membership.get_node(&it.replica_id).is_some() =>
                {
                    it.replica_id
                }
                (Ok(Some(_)), _) => {
                    return fail(
                        "has a database that is no member of this cluster: start it with --join on an empty --data-dir",
                    );
                }
                (_, Some(id)) => id,
                (Ok(None), None) => {
                    next_id += 1;
                    next_id - 1
                }
                (Err(error), None) => return fail(&format!("does not answer ({error})")),
            };
            if is_repeated || nodes.insert(id, BasicNode::new(address)).is_some() {
                return fail("names a replica that is already listed");
            }
            if !is_serving && membership.voter_ids().any(|it| it == id) {
                absent_voters.push(address.as_str());
            }
        }
        if let Some((address, id)) = exclusions.iter().find(|(_, id)| nodes.contains_key(id)) {
            return Err(io::Error::other(format!(
                "{address} runs with --exclude-replica {id}, which is the id of {}: restart it without that option; nothing was changed",
                nodes[id].addr
            )));
        }
        // The change needs a majority of the new voters, and so would any change that undoes it.
        if 2 * absent_voters.len() > addresses.len() {
            return Err(io::Error::other(format!(
                "{} do not serve, so these replicas would have no majority; nothing was changed",
                absent_voters.join(", ")
            )));
        }
        if membership.nodes().any(|(id, node)| node.addr.is_empty() && !nodes.contains_key(id)) {
            return Err(io::Error::other(
                "list the running single replica too; nothing was changed",
            ));
        }
        Ok(nodes)
    }

    async fn wait_for_learner(&self, id: ReplicaId, address: &str, index: u64) -> io::Result<()> {
        let mut seen_at = Instant::now();
        while seen_at.elapsed() < JOIN_TIMEOUT {
            if let Ok(status) = fetch_status(address, &self.identity).await
                && status.get_id() == Some(id)
            {
                if status.role == Role::Learner && status.applied_index >= index {
                    return Ok(());
                }
                if status.term > 0 && self.jobs.borrow().strong_count() > 0 {
                    seen_at = Instant::now();
                }
            }
            sleep(4 * POLL_INTERVAL).await;
        }
        Err(io::Error::other(format!(
            "{address} has not caught up; check that it runs and reaches the other addresses, and repeat the command"
        )))
    }
}

/// Returns the index of the entry that completes `change`.
async fn change_membership(
    session: &Session,
    change: ChangeMembers<ReplicaId, BasicNode>,
) -> io::Result<u64> {
    let response = session.raft.change_membership(change, false).await;
    Ok(response.map_err(io::Error::other)?.log_id.index)
}
