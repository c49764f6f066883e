//! Which records of another kiosk are accepted.

use std::time::Duration;

use meshpay_base::{Instant, NodeKind, Rate, TokenBucket};
use meshpay_protocol::NodeKey;

use super::LINK_COST;
use crate::id::{KioskId, is_sequence_newer};
use crate::signature::PublicIdentity;
use crate::wire::control::{KioskRecord, MAX_EDGE_COUNT, VicinityRecord};

/// The records of each kind that one kiosk may have flooded. An honest one originates fewer.
const RECORD_RATE: Rate =
    Rate { token_interval: Duration::from_millis(1500), burst_token_count: 24 };
/// A record costs one token, and one more per this many edges.
const EDGES_PER_TOKEN: usize = 32;

/// A kiosk's identity and its latest record.
#[derive(Clone, Debug)]
pub(super) struct Origin {
    pub identity: PublicIdentity,
    pub is_certified: bool,
    /// Without its identity.
    pub record: KioskRecord,
    /// When `record` arrived from another kiosk, if it did in this boot.
    pub received_at: Option<Instant>,
    vicinity_sequence: u32,
    record_bucket: TokenBucket,
    vicinity_bucket: TokenBucket,
}

impl Origin {
    pub fn new(identity: PublicIdentity, ledger_key: Option<NodeKey>, record: KioskRecord) -> Self {
        Self {
            identity,
            is_certified: identity.is_certified(ledger_key, NodeKind::Kiosk),
            record: KioskRecord { identity: None, ..record },
            received_at: None,
            vicinity_sequence: 0,
            record_bucket: TokenBucket::default(),
            vicinity_bucket: TokenBucket::default(),
        }
    }

    /// The origin that an earlier boot has stored, if `record` is well formed and has its identity.
    pub fn restore(record: KioskRecord, is_certified: bool) -> Option<Self> {
        let identity = record.identity.filter(|_| is_well_formed(&record.edges))?;
        Some(Self { is_certified, ..Self::new(identity, None, record) })
    }

    /// The successor of `known`, if `record` is newer, authentic and within its kiosk's rate. Of two
    /// keys with one id, the certified one wins, and otherwise the first.
    pub fn accept_record(
        now: Instant,
        known: Option<&Self>,
        ledger_key: Option<NodeKey>,
        record: KioskRecord,
    ) -> Option<Self> {
        let identity = record.identity.or(known.map(|known| known.identity))?;
        let same = known.filter(|known| known.identity.key == identity.key);
        if same.is_some_and(|known| !is_record_newer(&record, &known.record))
            || !is_well_formed(&record.edges)
            || record.kiosk != identity.key.to_address().into()
            || !record.is_signed_by(identity.key)
        {
            return None;
        }
        let mut origin = Self { received_at: Some(now), ..Self::new(identity, ledger_key, record) };
        let Some(same) = same else {
            return known
                .is_none_or(|other| origin.is_certified && !other.is_certified)
                .then_some(origin);
        };
        // A restored kiosk has lost its credential, and a relay may have removed it.
        if same.is_certified {
            (origin.identity, origin.is_certified) = (same.identity, true);
        }
        if origin.record.boot == same.record.boot {
            origin.vicinity_sequence = same.vicinity_sequence;
        }
        (origin.record_bucket, origin.vicinity_bucket) = (same.record_bucket, same.vicinity_bucket);
        let token_count = 1 + origin.record.edges.len() / EDGES_PER_TOKEN;
        origin.record_bucket.try_consume(now, RECORD_RATE, token_count).then_some(origin)
    }

    /// Whether `record` is newer than all of this kiosk, authentic and within its rate.
    pub fn accept_vicinity_record(&mut self, now: Instant, record: &VicinityRecord) -> bool {
        let is_accepted = record.boot == self.record.boot
            && record.sequence > self.vicinity_sequence
            && !is_sequence_newer(self.record.sequence, record.base_sequence)
            && is_well_formed(&record.edges)
            && record.is_signed_by(self.identity.key)
            && self.vicinity_bucket.try_consume(
                now,
                RECORD_RATE,
                1 + record.edges.len() / EDGES_PER_TOKEN,
            );
        if is_accepted {
            self.vicinity_sequence = record.sequence;
        }
        is_accepted
    }

    /// Takes over the credential in `identity` if it is the first valid one. Returns whether it is.
    pub fn accept_credential(
        &mut self,
        identity: PublicIdentity,
        ledger_key: Option<NodeKey>,
    ) -> bool {
        let is_first = !self.is_certified
            && identity.key == self.identity.key
            && identity.is_certified(ledger_key, NodeKind::Kiosk);
        if is_first {
            (self.identity, self.is_certified) = (identity, true);
        }
        is_first
    }
}

/// Whether `record` replaces `other` of the same kiosk. A rebooted kiosk may reuse a sequence number. The
/// higher boot number then wins everywhere, so the kiosk receives a winner that it has to override.
pub(super) fn is_record_newer(record: &KioskRecord, other: &KioskRecord) -> bool {
    is_sequence_newer(record.sequence, other.sequence)
        || record.sequence == other.sequence && record.boot.0 > other.boot.0
}

fn is_well_formed(edges: &[(KioskId, u8)]) -> bool {
    edges.len() <= MAX_EDGE_COUNT
        && edges.is_sorted_by(|left, right| left.0 < right.0)
        && edges.iter().all(|edge| edge.1 >= LINK_COST)
}
