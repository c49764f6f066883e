//! What a replica stores besides the ledger's records and the log.

use meshpay_protocol::codec::Digest;
use serde::{Deserialize, Serialize};

use crate::raft_types::{LogId, Membership, ReplicaId, Vote};

/// Identifies one replica of one cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaIdentity {
    /// Random. A restored backup gets a new one, so it never exchanges entries with the old replicas.
    pub cluster_id: u128,
    pub replica_id: ReplicaId,
}

/// The position in the log that the records reflect. It is equal on all replicas at one log id.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AppliedState {
    pub log_id: Option<LogId>,
    pub membership: Membership,
    /// The id of the last applied batch, or 0.
    pub batch_id: u64,
    /// The entry of that batch.
    pub batch_log_id: Option<LogId>,
}

/// One value, which every transaction rewrites.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Metadata {
    /// Absent on an empty disk, until another replica has connected.
    pub identity: Option<ReplicaIdentity>,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub purged_log_id: Option<LogId>,
    /// The memberships in the log that are not applied yet, oldest first.
    pub pending_memberships: Vec<Membership>,
    pub applied: AppliedState,
    /// Whether the disk was found empty or copied, and has not caught up since.
    pub is_disk_suspect: bool,
    /// The start of the term after a majority of the disks was found suspect. Earlier entries may be lost.
    pub loss_log_id: Option<LogId>,
    pub copy_marker_digest: Option<Digest>,
    pub copy_marker_number: u64,
}

impl Metadata {
    pub fn get_replica_id(&self) -> Option<ReplicaId> {
        self.identity.map(|identity| identity.replica_id)
    }

    /// The last entry in the log or in an installed snapshot.
    pub fn get_end_log_id(&self) -> Option<LogId> {
        self.last_log_id.max(self.applied.log_id)
    }

    /// The newest membership, which takes effect before it is committed.
    pub fn get_membership(&self) -> &Membership {
        self.pending_memberships.last().unwrap_or(&self.applied.membership)
    }

    /// Whether a loss is recorded that no later batch has handled.
    pub fn has_unhandled_loss(&self) -> bool {
        self.loss_log_id.is_some() && self.applied.batch_log_id <= self.loss_log_id
    }

    /// The metadata for a database whose records are at the earlier position `applied`.
    pub(super) fn rewind_to(&self, applied: &AppliedState) -> Self {
        let mut metadata = self.clone();
        let newer = std::mem::replace(&mut metadata.applied, applied.clone()).membership;
        if *newer.log_id() > applied.log_id {
            metadata.pending_memberships.insert(0, newer);
        }
        metadata
    }

    pub(super) fn set_applied(&mut self, applied: AppliedState) {
        self.pending_memberships.retain(|membership| *membership.log_id() > applied.log_id);
        self.applied = applied;
    }
}
