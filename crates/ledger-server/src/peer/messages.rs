//! The messages on a [`Channel`](super::channel::Channel). Each request gets one [`Reply`].

use std::collections::{BTreeMap, BTreeSet};

use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::raft_types::{LeaderId, LogId, Membership, ReplicaId, Types, Vote};
use crate::storage::metadata::{AppliedState, ReplicaIdentity};

/// The first frame from a replica. The operator's tools send `None`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The replica that the sender expects at this address. One with an empty disk adopts it.
    pub target: ReplicaIdentity,
    /// The newest membership that the sender knows.
    pub membership: Membership,
}

/// The value that a request names, or why it was refused.
pub(crate) type Reply<T> = Result<T, String>;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Returns an [`AppendReply`].
    Append(AppendEntriesRequest<Types>),
    /// Returns a [`VoteReply`].
    Vote { request: VoteRequest<Types>, is_pre_vote: bool },
    /// The chunks of the snapshot follow. Returns a `SnapshotResponse`.
    InstallSnapshot { vote: Vote, applied: AppliedState },
    /// Asks the leader to commit a blank entry. Returns its [`LogId`] and the [`Membership`]. Rule R3.
    CommitBlank,
    /// Returns a [`Position`]. Rule R4.
    GetPosition,
    /// A client's request for the leader. Returns the response's bytes.
    Forward(ByteBuf),
    /// Returns a [`ReplicaStatus`].
    GetStatus,
    /// Asks the leader to make the replicas at these addresses the voters. Returns `()`.
    SetReplicas(Vec<String>),
    /// Asks the leader for its records. Returns `()`, and the chunks follow.
    Backup,
    /// Returns the `Timestamp` of the replica's system clock. Rule R7b.
    GetSystemTime,
    /// Returns the ids of the members that accept no new connection from the replica. Rule R10.
    ProbeReplicas,
    /// Names the addresses at which members that have moved answer. Returns `()`.
    TryAddresses(BTreeMap<ReplicaId, String>),
    /// Returns the ids of the members to which the round trip is too long for a leader. Rule R10.
    ListSlowReplicas,
}

/// An `AppendResult`, which is not serializable.
#[derive(Serialize, Deserialize)]
pub(crate) enum AppendReply {
    Accepted(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for AppendReply {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Accepted(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendReply> for AppendResult<Types> {
    fn from(reply: AppendReply) -> Self {
        match reply {
            AppendReply::Accepted(log_id) => Ok(log_id),
            AppendReply::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct VoteReply {
    pub response: VoteResponse<Types>,
    /// The voter's record of a loss, so that every later leader learns of it. Rule R9.
    pub loss_log_id: Option<LogId>,
}

/// What one replica's disk holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Position {
    pub voted_leader_id: Option<LeaderId>,
    pub end_log_id: Option<LogId>,
    pub membership: Membership,
    pub is_disk_suspect: bool,
    pub loss_log_id: Option<LogId>,
}

/// What a replica does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It executes the requests.
    Leader,
    /// It stores the leader's entries, and forwards requests.
    Follower,
    /// It votes, but reaches no leader that serves.
    Candidate,
    /// It receives entries, but is no voter yet.
    Learner,
    /// It lacks entries that were committed before its start, or over 3 s ago.
    CatchingUp,
    /// Its disk is empty, and no replica has connected to it.
    Empty,
}

impl Role {
    /// The name in `ledger status` and in the metrics.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Leader => "leader",
            Self::Follower => "follower",
            Self::Candidate => "candidate",
            Self::Learner => "learner",
            Self::CatchingUp => "catching_up",
            Self::Empty => "empty",
        }
    }
}

/// One replica's report of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub(crate) identity: Option<ReplicaIdentity>,
    /// Random for each process.
    pub(crate) boot_id: u64,
    pub role: Role,
    pub term: u64,
    /// The index of the last entry that its records include.
    pub applied_index: u64,
    /// The address of each member that it knows. It is empty for a single replica.
    pub members: BTreeMap<ReplicaId, String>,
    /// The values of its `--exclude-replica`.
    pub(crate) excluded_replicas: BTreeSet<ReplicaId>,
}

impl ReplicaStatus {
    /// Returns `None` for [`Role::Empty`].
    pub fn get_id(&self) -> Option<ReplicaId> {
        self.identity.map(|identity| identity.replica_id)
    }
}
