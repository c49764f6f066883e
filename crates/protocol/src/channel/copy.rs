//! One end's copy of a channel, and how the peer's signatures advance it (C1, C3).
//!
//! ```text
//! A: state n, pending [add]  --- (n, pending [add]) ------------------>  B commits n+1 with an
//! A: commits n+1             <-- (n+1, last [], pending [settle]) -----  empty list of its own
//! A: commits n+2             --- (n+2, last []) ---------------------->  B commits n+2
//! ```
//!
//! Each message has one signature, over the sender's committed state and pending list.

use std::collections::BTreeMap;
use std::sync::Arc;

use minicbor::{Decode, Encode};

use super::events::{
    FundingEvent, FundingStep, LockEvent, LockStep, iter_funding_events, iter_lock_events,
};
use crate::blinding::End;
use crate::codec::Digest;
use crate::engine::{Defect, Experiments};
use crate::funding::{FundingSet, HubVoucher, HubVoucherBody, OpenedCondition};
use crate::keys::{Identity, Signature};
use crate::ledger::OfferedLocks;
use crate::limits::MAX_HUB_LOCK_COUNT;
use crate::lock::Lock;
use crate::message::{Snapshot, Update};
use crate::route::RoutedLock;
use crate::state::{
    ChannelState, ListError, LockEntry, Opening, Operation, OperationList, Side, SignedState,
    hash_signed_state,
};

/// What an end stores. The committed state follows from it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct ChannelCopyRecord {
    /// The newest state that the peer signed.
    #[n(0)]
    pub evidence: SignedState,
    /// This end's list that was merged with `evidence.list`; present exactly when that is.
    #[n(1)]
    pub last_list: Option<OperationList>,
    #[n(2)]
    pub pending_list: Option<OperationList>,
    /// This end's signature of the committed state and `pending_list`.
    #[n(3)]
    pub signature: Option<Signature>,
}

/// Why a peer's message cannot be merged. An honest peer never causes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UpdateError {
    /// The version does not follow from this end's state.
    #[error("version {received} does not follow version {held}")]
    UnexpectedVersion { received: u64, held: u64 },
    /// A signature does not cover the state that the message implies.
    #[error("a signature does not match the state")]
    InvalidSignature,
    /// A list breaks the rules.
    #[error(transparent)]
    InvalidList(#[from] ListError),
    /// A list on a hub channel adds a lock that H1 forbids.
    #[error("only the funder adds locks to a hub channel: ordinary ones, and at most 8 at a time")]
    ForbiddenHubLock,
}

/// The result of merging a peer's message.
#[derive(Debug, Default)]
pub(crate) struct Merge {
    /// Whether the record must be stored again.
    pub is_changed: bool,
    /// Whether this end replaced its copy with the peer's, skipping the events in between (C3).
    pub is_adopted: bool,
    pub events: Vec<LockEvent>,
    pub funding_events: Vec<FundingEvent>,
}

impl Merge {
    /// Whether it resolves a lock of which the node of `identity` is the payer or the funder.
    pub fn resolves_own_lock(&self, identity: &Identity) -> bool {
        self.events.iter().any(|it| {
            it.is_outgoing && matches!(it.step, LockStep::Settled(_)) && it.lock.is_own(identity)
        }) || self.funding_events.iter().any(|it| it.ends_own_lock(identity))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ChannelCopy {
    pub opening: Arc<Opening>,
    pub side: Side,
    pub record: ChannelCopyRecord,
    pub state: ChannelState,
    pub state_hash: Digest,
    /// The funding locks received so far of a newer copy that this end must adopt.
    pub(super) download: [FundingSet; 2],
    /// The snapshot of the current session that waits for `download`.
    pub incomplete_snapshot: Option<Box<Snapshot>>,
    /// The peer's locks in the state from which an adopted copy follows, until the next merge.
    pub skipped_locks: BTreeMap<u64, LockEntry>,
    /// The condition of the funding locks, if this is a hub channel.
    hub_condition: Option<Arc<OpenedCondition>>,
    opening_hash: Digest,
    /// Only the copy of a hub channel has any.
    experiments: Experiments,
}

impl ChannelCopyRecord {
    pub fn new(opening: &Opening) -> Self {
        let evidence = SignedState::new(opening);
        Self { evidence, last_list: None, pending_list: None, signature: None }
    }

    /// The committed state of the end at `side`.
    pub fn compute_state(&self, side: Side) -> Result<ChannelState, ListError> {
        match (&self.evidence.list, &self.last_list) {
            (Some(peer_list), Some(list)) => self.evidence.state.advance(side, list, peer_list),
            _ => Ok(self.evidence.state.clone()),
        }
    }
}

impl ChannelCopy {
    pub fn new(
        opening: Arc<Opening>,
        side: Side,
        record: ChannelCopyRecord,
    ) -> Result<Self, ListError> {
        let state = record.compute_state(side)?;
        let (opening_hash, state_hash) = (opening.to_digest(), state.to_digest());
        let download = Default::default();
        Ok(Self {
            opening,
            side,
            record,
            state,
            state_hash,
            download,
            incomplete_snapshot: None,
            skipped_locks: BTreeMap::new(),
            hub_condition: None,
            opening_hash,
            experiments: Experiments::default(),
        })
    }

    /// Makes this the copy of the hub channel over `condition`, whose signatures fit no other channel.
    pub fn with_hub_condition(self, condition: OpenedCondition) -> Self {
        let opening_hash = condition.to_digest();
        Self { hub_condition: Some(Arc::new(condition)), opening_hash, ..self }
    }

    /// Sets a deliberate defect, for the model checks.
    pub fn with_experiments(self, experiments: Experiments) -> Self {
        Self { experiments, ..self }
    }

    /// Returns the condition of the hub channel, if `side` is its funder.
    fn get_funded_condition(&self, side: Side) -> Option<&OpenedCondition> {
        self.hub_condition.as_deref().filter(|it| it.funder == self.opening.parties[side].key)
    }

    /// Returns whether `signer` has signed `state`, whose digest is `state_hash`, and `list`.
    pub(super) fn verify_signature(
        &self,
        signer: Side,
        (state, state_hash): (&ChannelState, &Digest),
        list: Option<&OperationList>,
        signature: &Signature,
    ) -> bool {
        let digest = hash_signed_state(&self.opening_hash, signer, state_hash, list);
        match self.get_funded_condition(signer) {
            Some(_) if self.experiments.has_defect(Defect::AnyHubVoucher) => true,
            Some(condition) => {
                let body = HubVoucherBody::new(signer, state, list, digest);
                if self.experiments.has_defect(Defect::AnyHubLockCount) {
                    let one_time_key = (**condition).funder;
                    return one_time_key.verify(&body.to_digest(condition), signature);
                }
                HubVoucher { body, signature: *signature }.verify(condition)
            }
            None => self.opening.parties[signer].key.verify(&digest, signature),
        }
    }

    /// Returns the funder's newest signature on this hub channel that this end holds, with its rank (H2).
    pub fn to_hub_voucher(&self) -> Option<(HubVoucher, (u64, bool))> {
        let ChannelCopyRecord { evidence, pending_list, signature, .. } = &self.record;
        if self.get_funded_condition(self.side).is_none() {
            let voucher =
                HubVoucher::from_evidence(&self.opening_hash, self.side.opposite(), evidence)?;
            // Only a defect admits an invalid voucher, which no peer would redeem.
            let is_valid = self.experiments == Experiments::default()
                || self.hub_condition.as_ref().is_some_and(|it| voucher.verify(it));
            return is_valid.then(|| (voucher, evidence.get_rank()));
        }
        let list = pending_list.as_ref();
        let digest = hash_signed_state(&self.opening_hash, self.side, &self.state_hash, list);
        let body = HubVoucherBody::new(self.side, &self.state, list, digest);
        Some((HubVoucher { body, signature: (*signature)? }, self.get_signed_rank()))
    }

    /// Iterates over the indices of the locks that the peer's newest voucher lists, in its order (H2).
    pub fn iter_voucher_indices(&self) -> impl Iterator<Item = u64> {
        let (SignedState { state, list, .. }, peer) = (&self.record.evidence, self.side.opposite());
        let pending = iter_adds(state, peer, list.as_deref().unwrap_or_default());
        state.sides[peer].iter_open_locks().chain(pending).map(|(index, _)| index)
    }

    /// Checks the peer's `list` against `base` (C2, H1).
    fn validate_peer_list(
        &self,
        base: &ChannelState,
        list: &[Operation],
    ) -> Result<(), UpdateError> {
        let peer = self.side.opposite();
        base.validate(peer, list)?;
        if self.hub_condition.is_none() || !list.iter().any(Operation::is_add) {
            return Ok(());
        }
        let mut lock_count = base.sides[peer].locks.len();
        for operation in list {
            match operation {
                Operation::Add(_) => lock_count += 1,
                Operation::Drop { .. } => lock_count -= 1,
                Operation::AddFunding(_) => return Err(UpdateError::ForbiddenHubLock),
                _ => {}
            }
        }
        let is_allowed = self.get_funded_condition(peer).is_some()
            && (lock_count <= MAX_HUB_LOCK_COUNT
                || self.experiments.has_defect(Defect::AnyHubLockCount));
        is_allowed.then_some(()).ok_or(UpdateError::ForbiddenHubLock)
    }

    /// A replica of the same channel end whose committed state is `state`.
    pub(super) fn with_state(&self, record: ChannelCopyRecord, state: ChannelState) -> Self {
        let (opening, state_hash) = (self.opening.clone(), state.to_digest());
        Self {
            opening,
            record,
            state,
            state_hash,
            download: Default::default(),
            incomplete_snapshot: None,
            skipped_locks: BTreeMap::new(),
            hub_condition: self.hub_condition.clone(),
            experiments: self.experiments.clone(),
            ..*self
        }
    }

    /// Whether the peer has not yet signed the result of one of this end's operations.
    pub fn is_pending(&self) -> bool {
        self.record.pending_list.is_some()
            || self.record.last_list.as_ref().is_some_and(|list| !list.is_empty())
    }

    /// The [`SignedState::get_rank`] of the newest state that this end signed.
    pub fn get_signed_rank(&self) -> (u64, bool) {
        (self.state.version, self.record.pending_list.is_some())
    }

    /// Makes `list`, which must be valid, this end's one list for the next version.
    pub fn propose(&mut self, list: OperationList) {
        assert!(self.record.pending_list.is_none(), "an end signs one list per version");
        debug_assert_eq!(self.state.validate(self.side, &list), Ok(()));
        self.record.pending_list = Some(list);
        self.record.signature = None;
    }

    /// Signs the committed state and the pending list, if they changed since the last signature.
    pub fn sign(&mut self, identity: &Identity) {
        let list = self.record.pending_list.as_ref();
        if self.record.signature.is_none() && (self.state.version > 0 || list.is_some()) {
            let digest = hash_signed_state(&self.opening_hash, self.side, &self.state_hash, list);
            self.record.signature = Some(match self.get_funded_condition(self.side) {
                Some(condition) => {
                    let body = HubVoucherBody::new(self.side, &self.state, list, digest);
                    condition.sign(End::Payer, identity, &body.to_digest(condition))
                }
                None => identity.sign(&digest),
            });
        }
    }

    pub fn to_update(&self) -> Update {
        Update {
            version: self.state.version,
            last_list: self.record.last_list.clone(),
            pending_list: self.record.pending_list.clone(),
            signature: self.record.signature,
            timing: None,
        }
    }

    /// Merges `update` completely or not at all. An older update changes nothing.
    pub fn merge_update(&mut self, update: &Update) -> Result<Merge, UpdateError> {
        let merge = self.begin_merge(update)?;
        Ok(self.finish_merge(merge))
    }

    /// Verifies all of `update`, and commits the state that it signs. [`Self::finish_merge`] must follow.
    pub fn begin_merge(&mut self, update: &Update) -> Result<Merge, UpdateError> {
        let (held, peer) = (self.state.version, self.side.opposite());
        let is_duplicate = update.version == self.record.evidence.state.version
            && update.signature == self.record.evidence.signature
            && update.pending_list == self.record.evidence.list;
        let mut merge = Merge::default();
        if update.version < held || is_duplicate {
            return Ok(merge);
        }
        let (base, base_hash, own_list) = match (&self.record.pending_list, &update.last_list) {
            _ if update.version == held => {
                (self.state.clone(), self.state_hash, self.record.pending_list.clone())
            }
            (Some(list), Some(peer_list)) if update.version - 1 == held => {
                self.validate_peer_list(&self.state, peer_list)?;
                let next = self.advance(&self.state, list, peer_list, &mut merge)?;
                let next_hash = next.to_digest();
                (next, next_hash, None)
            }
            _ => return Err(UpdateError::UnexpectedVersion { received: update.version, held }),
        };
        let peer_list = update.pending_list.as_ref();
        let is_valid = |it| self.verify_signature(peer, (&base, &base_hash), peer_list, &it);
        if !update.signature.is_some_and(is_valid) {
            return Err(UpdateError::InvalidSignature);
        }
        peer_list.map_or(Ok(()), |list| self.validate_peer_list(&base, list))?;
        merge.funding_events.extend(self.list_countersigned(update.version));
        (self.state, self.state_hash) = (base.clone(), base_hash);
        (self.record.last_list, self.record.pending_list) = (None, own_list);
        if self.state.version != held {
            self.record.signature = None;
        }
        self.record.evidence =
            SignedState { state: base, list: peer_list.cloned(), signature: update.signature };
        self.skipped_locks.clear();
        merge.is_changed = true;
        Ok(merge)
    }

    /// Whether [`Self::finish_merge`] has a list of the peer to commit.
    pub fn has_unmerged_list(&self) -> bool {
        self.record.evidence.list.is_some() && self.record.last_list.is_none()
    }

    /// Commits the peer's list together with this end's pending one, or with an empty one.
    pub fn finish_merge(&mut self, mut merge: Merge) -> Merge {
        if let (Some(peer_list), None) = (&self.record.evidence.list, &self.record.last_list) {
            let list = self.record.pending_list.take().unwrap_or_default();
            let next = self.advance(&self.state, &list, peer_list, &mut merge);
            self.state = next.expect("two valid lists merge");
            self.state_hash = self.state.to_digest();
            (self.record.last_list, self.record.signature) = (Some(list), None);
        }
        merge
    }

    /// Advances `base` and appends what happened to each lock to `merge`.
    fn advance(
        &self,
        base: &ChannelState,
        own_list: &[Operation],
        peer_list: &[Operation],
        merge: &mut Merge,
    ) -> Result<ChannelState, ListError> {
        let next = base.advance(self.side, own_list, peer_list)?;
        assert_eq!(
            next.sum_total(),
            self.opening.compute_total(next.get_refill_totals()),
            "the total of a channel and of each successor is constant"
        );
        for (signer, list) in [(self.side, own_list), (self.side.opposite(), peer_list)] {
            merge.events.extend(iter_lock_events(base, self.side, signer, list));
            merge.funding_events.extend(iter_funding_events(base, self.side, signer, list));
        }
        Ok(next)
    }

    /// The redeems and ends of this end that the peer's signature of `version` confirms.
    fn list_countersigned(&self, version: u64) -> Vec<FundingEvent> {
        let ChannelCopyRecord { evidence, last_list, pending_list, .. } = &self.record;
        let lists = [(&evidence.state, last_list), (&self.state, pending_list)].into_iter();
        let events = lists.filter(|(base, _)| base.version < version).flat_map(|(base, list)| {
            iter_funding_events(base, self.side, self.side, list.as_deref().unwrap_or_default())
        });
        let incoming = events.filter(|event| !event.is_outgoing);
        incoming.map(|event| FundingEvent { step: FundingStep::Countersigned, ..event }).collect()
    }

    /// The operations of the pending list.
    pub fn get_pending_operations(&self) -> &[Operation] {
        self.record.pending_list.as_deref().unwrap_or_default()
    }

    /// This end's operations whose result the peer has not signed.
    pub fn iter_unconfirmed_operations(&self) -> impl Iterator<Item = &Operation> {
        self.record.last_list.iter().flatten().chain(self.get_pending_operations())
    }

    /// The locks that this end added or released after the state of its evidence, by version (L7), with the
    /// refills that those locks may spend.
    pub fn list_offered_locks(&self) -> OfferedLocks {
        let mut lists = self.record.last_list.iter().chain(&self.record.pending_list);
        std::array::from_fn(|_| {
            let list = lists.next().map_or(&[][..], Vec::as_slice);
            let is_declared = |it: &&Operation| {
                it.is_add() || matches!(it, Operation::Release { .. } | Operation::Refill { .. })
            };
            list.iter().filter(is_declared).cloned().collect()
        })
    }

    /// The locks that the pending list adds, with the indices that they will have.
    pub fn iter_pending_adds(&self) -> impl Iterator<Item = (u64, &Arc<Lock>)> {
        iter_adds(&self.state, self.side, self.get_pending_operations())
    }
}

fn iter_adds<'a>(
    base: &ChannelState,
    signer: Side,
    list: &'a [Operation],
) -> impl Iterator<Item = (u64, &'a Arc<Lock>)> + use<'a> {
    base.sides[signer].iter_adds(list).filter_map(|(index, operation)| match operation {
        Operation::Add(lock) => Some((index, lock)),
        _ => None,
    })
}
