//! What a hub channel has beyond a ledger channel (H1 to H7, H10). The rules are in
//! `docs/internals/hub-channels.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meshpay_base::{Instant, NodeKind};
use minicbor::{Decode, Encode};

use super::{Backing, Channel, Resolution};
use crate::amount::Amount;
use crate::codec::embedded;
use crate::funding::{FundingClaim, FundingCondition, HubLock, OpenedCondition, get_claim_total};
use crate::keys::Identity;
use crate::ledger::{Claim, LedgerStatus, LockOutcome, Outcome};
use crate::lock::{ChannelId, Lock};
use crate::route::RoutedLock;
use crate::state::{Opening, Party};
use crate::terms::{Condition, Proof};

/// What an end stores of a hub channel beside its copy.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct HubRecord {
    #[n(0)]
    pub condition: OpenedCondition,
    /// Where the other end was, for the transport.
    #[cbor(n(1), with = "minicbor::bytes")]
    pub peer_locator: Vec<u8>,
    /// Closed once this end's funding lock has ended for good, and never disputed.
    #[n(2)]
    pub status: LedgerStatus,
    /// At the hub: whether the store has lost data since the funder and the last hop confirmed this copy (H5).
    #[n(3)]
    pub may_be_old: bool,
    /// At the funder: the committed locks that the hub has released, by index. An earlier voucher can still
    /// pay them (H10).
    #[cbor(n(4), with = "embedded")]
    pub released_locks: BTreeMap<u64, Arc<Lock>>,
    /// At the hub: whether the store has lost data, and the wait for the backups on the next channels has not ended (H5d).
    #[cbor(n(5), default)]
    pub may_lack_backups: bool,
}

/// The part of a [`Channel`] that only a hub channel has.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct HubBacking {
    pub record: HubRecord,
    /// See [`Channel::get_name`].
    name: ChannelId,
    /// Whether the reservation is open at this end, so that the funder offers locks and the hub forwards them.
    pub is_open: bool,
    /// The channel that holds this end's funding lock.
    pub funding_channel: Option<ChannelId>,
    /// What this end's funding lock holds for the relays under it.
    pub funding_fee: Amount,
    /// The reservation's highest claim, or its final one.
    pub claim: Option<Arc<FundingClaim>>,
    /// At the funder: when it next repeats its update for an open lock, and the interval that ends then.
    pub reminder: Option<(Instant, Duration)>,
}

impl HubRecord {
    pub fn new(condition: OpenedCondition, peer_locator: Vec<u8>) -> Self {
        let (status, released_locks) = (LedgerStatus::Open, BTreeMap::new());
        Self {
            condition,
            peer_locator,
            status,
            may_be_old: false,
            released_locks,
            may_lack_backups: false,
        }
    }

    /// Builds the opening that both ends derive from the condition (H1).
    pub fn to_opening(&self) -> Opening {
        let OpenedCondition { funder, beneficiary, .. } = self.condition;
        Opening::new(
            Party { key: funder, kind: NodeKind::Phone, deposit: self.condition.capacity },
            Party { key: beneficiary, kind: NodeKind::Kiosk, deposit: Amount::ZERO },
            0,
        )
    }
}

impl HubBacking {
    /// Creates the backing of a channel that takes no lock until its reservation says so.
    pub fn new(record: HubRecord) -> Self {
        Self {
            name: ChannelId(record.condition.to_digest().truncate()),
            record,
            is_open: false,
            funding_channel: None,
            funding_fee: Amount::ZERO,
            claim: None,
            reminder: None,
        }
    }
}

impl Identity {
    /// Derives this node's id of the hub channel over `condition`. It is private, because a funder could
    /// otherwise find a ledger channel with the same id in 2^32 steps.
    pub(crate) fn derive_hub_channel_id(&self, condition: &FundingCondition) -> ChannelId {
        ChannelId(self.derive_private_digest("hub-channel", condition).truncate())
    }
}

fn take_proof(resolution: Resolution) -> Option<Proof> {
    match resolution {
        Resolution::Settle(proof) => Some(proof),
        Resolution::Release(_) => None,
    }
}

impl Channel {
    pub fn get_hub(&self) -> Option<&HubBacking> {
        match &self.backing {
            Backing::Hub(hub) => Some(hub),
            Backing::Ledger(_) => None,
        }
    }

    pub fn get_hub_mut(&mut self) -> Option<&mut HubBacking> {
        match &mut self.backing {
            Backing::Hub(hub) => Some(hub),
            Backing::Ledger(_) => None,
        }
    }

    /// Returns whether this is a hub channel, and this node its hub.
    pub fn is_hub_end(&self) -> bool {
        self.get_hub().is_some_and(|hub| hub.record.condition.funder != self.identity.key())
    }

    /// Returns whether this is a hub channel, and this node its funder.
    pub fn is_funder_end(&self) -> bool {
        self.get_hub().is_some() && !self.is_hub_end()
    }

    /// Returns the id that both ends use in messages.
    pub fn get_name(&self) -> ChannelId {
        self.get_hub().map_or(self.id, |hub| hub.name)
    }

    /// Returns whether this end works toward the resume. A hub leaves an idle channel to its funder (H5).
    pub fn needs_resume(&self) -> bool {
        let Some(hub) = self.get_hub().filter(|_| self.is_hub_end()) else { return true };
        hub.record.may_be_old
            || self.copy.is_pending()
            || self.has_unresolved_lock()
            || !self.resolutions.is_empty()
            || self.session.get_tokens().is_some()
            || self.is_below_claim()
    }

    /// Returns whether the reservation has claimed more than the hub's copy shows, which is then old (H5).
    pub fn is_below_claim(&self) -> bool {
        self.get_hub()
            .is_some_and(|hub| get_claim_total(hub.claim.as_ref()) > self.compute_hub_total())
    }

    /// Returns the hub's balance and the open locks that it has decided to settle.
    pub fn compute_hub_total(&self) -> Amount {
        if !self.is_hub_end() {
            return self.peer_state().balance;
        }
        self.iter_settling_locks().map(|lock| lock.amount).chain([self.own_state().balance]).sum()
    }

    /// Returns the hub's balance and the open locks that it has not decided to release.
    pub fn compute_max_hub_total(&self) -> Amount {
        let payable = self.peer_state().iter_open_locks().filter(|(index, lock)| {
            !matches!(self.get_resolution(*index, lock), Some(Resolution::Release(_)))
        });
        payable.map(|(_, lock)| lock.amount).chain([self.own_state().balance]).sum()
    }

    /// Iterates over the open locks that the hub has decided to settle.
    fn iter_settling_locks(&self) -> impl Iterator<Item = &Arc<Lock>> {
        self.peer_state().iter_open_locks().filter_map(|(index, lock)| {
            matches!(self.get_resolution(index, lock), Some(Resolution::Settle(_))).then_some(lock)
        })
    }

    /// Sums the hub's fees of the locks that `claim` pays, and whose settlement the funder has not countersigned.
    pub fn sum_claimed_fees(&self, claim: &FundingClaim) -> Amount {
        let is_complete = claim.get_total() >= self.compute_hub_total();
        let locks = self.iter_settling_locks();
        let paid = locks.filter(|lock| is_complete || claim.find_proof(&lock.condition).is_some());
        paid.filter_map(|lock| Some(lock.get_next_hop(&self.identity)?.fee)).sum()
    }

    /// Builds the hub's claim from the funder's newest voucher. With `uses_proofs`, each lock that the hub settles
    /// counts with the proof of its own forward, since the parts of a set differ in their signatures (H3, M4a).
    pub fn build_hub_claim(&self, uses_proofs: bool) -> Option<Arc<FundingClaim>> {
        let (voucher, _) = self.copy.to_hub_voucher()?;
        let mut indices = self.copy.iter_voucher_indices().filter(|_| uses_proofs);
        voucher.to_claim(|_| take_proof(self.find_hub_resolution(indices.next()?)?))
    }

    /// Returns the proof with which the hub has settled, or will settle, a lock with `condition`.
    pub fn find_hub_proof(&self, condition: &Condition) -> Option<Proof> {
        self.iter_hub_resolutions(*condition).find_map(take_proof)
    }

    /// Iterates over the hub's resolutions of the locks with `condition` in the committed state.
    pub fn iter_hub_resolutions(&self, condition: Condition) -> impl Iterator<Item = Resolution> {
        let locks = self.peer_state().locks.iter();
        let matching = locks.filter(move |(_, it)| it.lock.condition == condition);
        matching.filter_map(|(index, _)| self.find_hub_resolution(*index))
    }

    fn find_hub_resolution(&self, index: u64) -> Option<Resolution> {
        let entry = self.peer_state().locks.get(&index)?;
        let settlement = entry.proof.clone().map(Resolution::Settle);
        settlement.or_else(|| self.get_resolution(index, &entry.lock))
    }

    /// Returns whether the hub has decided the resolution of every open lock (H7).
    pub fn is_drained(&self) -> bool {
        let mut locks = self.peer_state().iter_open_locks();
        locks.all(|(index, lock)| self.get_resolution(index, lock).is_some())
    }

    /// Iterates over the funder's locks that some voucher of this copy covers, with their indices and proofs.
    fn iter_vouched_locks(&self) -> impl Iterator<Item = (u64, &Arc<Lock>, Option<&Proof>)> {
        let committed = self.own_state().locks.iter();
        let released = self.get_hub().into_iter().flat_map(|hub| &hub.record.released_locks);
        let unpaid = self.copy.iter_pending_adds().chain(released.map(|(index, it)| (*index, it)));
        (committed.map(|(index, entry)| (*index, &entry.lock, entry.proof.as_ref())))
            .chain(unpaid.map(|(index, lock)| (index, lock, None)))
    }

    /// Lists the funder's locks that the hub has not settled, and for which its claim holds a proof.
    pub fn list_claimed_locks(&self) -> Vec<(Arc<Lock>, Proof)> {
        let Some(claim) = self.get_hub().and_then(|hub| hub.claim.as_ref()) else {
            return Vec::new();
        };
        let unsettled = self.iter_vouched_locks().filter(|(.., proof)| proof.is_none());
        unsettled
            .filter_map(|(_, lock, _)| {
                Some((lock.clone(), claim.find_proof(&lock.condition)?.clone()))
            })
            .collect()
    }

    /// Computes what became of the funder's locks, when its funding lock has ended with `claim` (H10).
    pub fn compute_hub_outcome(&self, claim: Option<&FundingClaim>) -> Outcome {
        // The parts of a set share their condition, and their payee may need each signature back (M4b).
        let mut unmatched = match claim {
            Some(FundingClaim::Hub(claim)) => Vec::from_iter(claim.iter_proven_locks()),
            _ => Vec::new(),
        };
        unmatched.retain(|(_, it)| self.iter_vouched_locks().all(|(.., proof)| proof != Some(it)));
        let mut take_claimed_proof = |lock: &Lock| {
            let is_same = |it: &HubLock| (it.condition, it.amount) == (lock.condition, lock.amount);
            let position = unmatched.iter().position(|(it, _)| is_same(it));
            position.map(|it| unmatched.remove(it).1).or_else(|| claim?.find_proof(&lock.condition))
        };
        let locks = self.iter_vouched_locks().map(|(index, lock, proof)| {
            let proof = proof.or_else(|| take_claimed_proof(lock));
            let claim = proof.cloned().map_or(Claim::Refunded, Claim::Paid);
            LockOutcome { offerer: self.copy.side, index, lock: lock.clone(), claim }
        });
        let mut payouts = [Amount::ZERO; 2];
        payouts[self.peer_side()] = claim.map_or(Amount::ZERO, FundingClaim::get_total);
        Outcome { locks: locks.collect(), payouts, ..Outcome::default() }
    }

    /// Returns whether the hub may still need this end's voucher at the ledger (H9). A dishonest relay can end the
    /// first hop while the last hop is open, so the funder keeps a voucher that its final claim did not pay in full.
    pub fn is_voucher_needed(&self) -> bool {
        let Some(outcome) = self.get_status().get_outcome() else { return true };
        let voucher = self.is_funder_end().then(|| self.copy.to_hub_voucher()).flatten();
        voucher.is_some_and(|(it, _)| it.body.sum_amounts() > outcome.payouts[self.peer_side()])
    }

    /// Returns whether `claim` pays something that the funder's copy has never signed (S10).
    pub fn is_behind_claim(&self, claim: &FundingClaim) -> bool {
        let FundingClaim::Hub(claim) = claim else { return false };
        let is_known =
            |condition| self.iter_vouched_locks().any(|(_, lock, _)| lock.condition == condition);
        // A voucher with a lower balance is older, and its locks may have left the state.
        claim.get_balance() > self.peer_state().balance
            || claim.get_balance() == self.peer_state().balance
                && claim.iter_proven_locks().any(|(lock, _)| !is_known(lock.condition))
    }
}
