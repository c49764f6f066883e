//! The types of the replicated log.

use meshpay_ledger::{Record, RecordKey};
use meshpay_protocol::codec::encode;
use openraft::type_config::alias;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(
    /// The result of an entry is whether its batch was applied.
    pub(crate) Types: D = Batch, R = bool
);

pub(crate) type Raft = openraft::Raft<Types, crate::storage::Storage>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LeaderId = alias::LeaderIdOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Membership = alias::StoredMembershipOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;

/// Names a replica. A cluster never reuses one.
pub type ReplicaId = u64;

/// The records that one batch of requests has changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// Random.
    pub id: u64,
    /// The batch on whose result this one was computed. A leader computes a batch before the previous
    /// one is committed, so a replica skips a batch whose parent is not its last applied one. Rule R6.
    pub parent_id: u64,
    pub records: Vec<EncodedRecord>,
}

impl Batch {
    pub fn count_bytes(&self) -> usize {
        self.records.iter().map(EncodedRecord::count_bytes).sum()
    }
}

impl std::fmt::Display for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "batch {:x} of {} records", self.id, self.records.len())
    }
}

/// One row of the database's table of records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct EncodedRecord {
    #[serde(with = "serde_bytes")]
    pub key: Vec<u8>,
    #[serde(with = "serde_bytes")]
    pub value: Vec<u8>,
}

impl EncodedRecord {
    pub fn encode_all(changes: &[(RecordKey, Record)]) -> Vec<Self> {
        changes
            .iter()
            .map(|(key, record)| Self { key: encode(key), value: record.encode() })
            .collect()
    }

    pub fn count_bytes(&self) -> usize {
        self.key.len() + self.value.len()
    }
}

/// Decodes bytes that a holder of the ledger's key has written, so it needs no memory budget.
pub(crate) fn decode_trusted<T: DeserializeOwned>(bytes: &[u8]) -> std::io::Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| std::io::Error::new(std::io::ErrorKind::InvalidData, error.to_string()))
}

/// Whether `id` is the only voter of `membership`.
pub(crate) fn is_sole_voter(membership: &Membership, id: ReplicaId) -> bool {
    membership.voter_ids().eq([id])
}
