//! One end of one channel: its durable copy, its session and the operations that wait for a list.
//!
//! The states of a lock that A offers B:
//!
//! ```text
//! queued     A may still withdraw it          `Channel::queued_locks`
//! signed     A --- add ---------------> B     A's pending list; B can enforce it from here on
//! open       A <-- countersignature --- B     in the committed state, without a proof
//! resolving  A <-- settle, or release - B     `Channel::resolutions` at B, then B's pending list
//! resolved   A --- countersignature --> B     only now does B show "paid" or send a refusal
//! dropped    A --- drop --------------> B     a settled lock leaves the state with its proof
//! ```

mod closing;
mod copy;
mod events;
mod funding;
mod hub;
mod queue;
mod refill;
mod session;
mod slots;
mod snapshot;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub(crate) use closing::adds_funding_lock;
pub use copy::UpdateError;
pub(crate) use copy::{ChannelCopy, ChannelCopyRecord, Merge};
pub(crate) use events::{FundingEvent, FundingStep, LockEvent, LockStep};
use funding::FundingQueue;
pub(crate) use hub::{HubBacking, HubRecord};
use meshpay_base::{Address, Instant, Timestamp};
use minicbor::{Decode, Encode};
pub use queue::exceeds_share;
pub(crate) use refill::{RefillOffer, RefillRequest};
pub(crate) use session::{Echo, Session};
use slots::Slot;
pub(crate) use slots::{LockClass, has_slot};
pub(crate) use snapshot::SnapshotMerge;

use crate::amount::Amount;
use crate::funding::FundingSet;
use crate::keys::Identity;
use crate::ledger::{Claim, Consent, LedgerStatus, ListedChannel, LockOutcome};
use crate::lock::{AttemptId, ChannelId, Lock, ReleaseCause};
use crate::message::{Handshake, LockFingerprint, Message};
use crate::route::{ReleaseReason, RoutedLock};
use crate::state::{BootNonce, Operation, Party, Refill, Side, SideState};
use crate::terms::{Condition, Proof};

/// Whether this end wants the channel closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(flat)]
pub(crate) enum CloseIntent {
    #[n(0)]
    None,
    #[n(1)]
    Cooperative,
    #[n(2)]
    Unilateral,
}

/// How this end resolves an incoming lock.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Resolution {
    Settle(Proof),
    Release(ReleaseReason),
}

/// A lock that waits for the pending list to be countersigned. It is not signed, so it can still
/// be withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct QueuedLock {
    pub lock: Arc<Lock>,
    pub expires_at: Instant,
    pub lock_hints: LockHints,
    pub class: LockClass,
    /// The rank with which it competes for the slots of `class`.
    pub slot_rank: u8,
    /// Whether the last list had no slot for it.
    pub lacks_slot: bool,
}

/// What travels with a lock and is not signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct LockHints {
    /// When the payer stops waiting, on this node's monotonic clock.
    pub deadline: Instant,
    /// The most open locks that were ahead of this one on a channel of its path.
    pub rank: u8,
}

/// What this end owes its peer at the next flush.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Transmission {
    None,
    Update,
    Snapshot,
    /// A snapshot that asks for the peer's, because the two copies may have forked.
    Comparison,
}

/// A lock as far as this end knows.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KnownLock<'a> {
    pub index: u64,
    pub lock: &'a Arc<Lock>,
    /// Present once the lock is paid.
    pub proof: Option<&'a Proof>,
}

/// What pays a channel out.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Backing {
    /// The deposits at the ledger.
    Ledger(Arc<ListedChannel>),
    /// The funding locks of a reservation (H1).
    Hub(Box<HubBacking>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Channel {
    pub id: ChannelId,
    /// Of this end, which needs it to read the routes of its locks.
    pub identity: Identity,
    pub peer_address: Address,
    pub backing: Backing,
    pub copy: ChannelCopy,
    pub close_intent: CloseIntent,
    /// The channel's metadata holds it.
    pub refill_request: Option<RefillRequest>,
    /// Whether an earlier boot has queued `refill_request`, and no view has arrived since (U5a).
    pub is_refill_restored: bool,
    /// The last refill that this end has offered for the peer's endorsement (D3b).
    pub refill_offer: Option<RefillOffer>,
    /// The last refill that the peer has offered, until this end has endorsed it.
    pub peer_offered_refill: Option<Refill>,
    /// Whether the certifier has listed the channel in this boot, before the node has pinned a ledger (S9f).
    pub has_certifier_view: bool,
    /// Whether a view of this boot has shown that the ledger would reject this copy for another ledger's refill (D3a).
    pub is_evidence_invalid: bool,
    /// What this end tells the ledger in a close. The channel list holds it (L8).
    pub consent: Option<Consent>,
    /// The ledger's time when `consent` last changed, or at the last sync before the boot.
    pub consent_since: Option<Timestamp>,
    /// Whether the last view of this boot has left `consent` unset on purpose, so a dispute freezes nothing (L9c).
    pub is_consent_deferred: bool,
    /// Whether the peer has said that it no longer uses the channel.
    pub has_close_notice: bool,
    /// Whether a payer has committed to a lock that this end can enforce only with a full consent (L8).
    pub has_unenforceable_commit: bool,
    pub session: Session,
    pub is_resumed: bool,
    /// Whether the durable record is out of date.
    pub is_dirty: bool,
    pub transmission: Transmission,
    /// Whether this end's last list has just crossed the peer's, which then probably holds it.
    pub has_crossed: bool,
    /// Whether this end has repeated its pending list to draw a list that the peer omitted.
    pub has_requested_list: bool,
    /// Whether the peer needs a new clock reading: this node's estimate has stepped, or is ahead of the peer's.
    pub has_outdated_reading: bool,
    /// Since when the pending list has waited for its countersignature.
    pub pending_since: Option<Instant>,
    pub queued_locks: Vec<QueuedLock>,
    /// The [`QueuedLock::lock_hints`] of each lock that this boot signed and may still transmit.
    pub signed_hints: BTreeMap<AttemptId, LockHints>,
    /// By the index of the outgoing lock.
    slots: BTreeMap<u64, Slot>,
    /// By index and condition of the incoming lock. If both ends lose their copies, a forward of a
    /// lost lock refers to an index that another lock takes.
    pub resolutions: BTreeMap<(u64, Condition), Resolution>,
    /// The incoming locks that cannot be paid, by index, until a list refunds them. The channel's metadata holds them (S12a).
    pub refundable_locks: BTreeSet<(u64, LockFingerprint)>,
    /// Until the peer has countersigned a list of this boot (S5). Every channel is fenced right after
    /// its resume, because a node with an old disk learns only later which locks need that.
    /// On a closed channel, the ledger's fence replaces it (L10).
    pub needs_fence: bool,
    /// The boot of this end that has fenced the closed channel, as the ledger has told this boot (L10).
    pub ledger_fence: Option<BootNonce>,
    /// Whether the next list holds a fence although the state has one of this boot (S10).
    pub repeats_fence: bool,
    pub funding_queue: FundingQueue,
    /// The funding locks that have a record in the store.
    pub stored_funding: [FundingSet; 2],
    /// For each side, the first funding lock that the peer lacks for its resume.
    pub requested_indices: [Option<u64>; 2],
}

impl Channel {
    pub fn new(
        identity: Identity,
        backing: Backing,
        copy: ChannelCopy,
        close_intent: CloseIntent,
        session: Session,
    ) -> Self {
        Self {
            id: match &backing {
                Backing::Ledger(_) => copy.opening.to_channel_id(),
                Backing::Hub(hub) => identity.derive_hub_channel_id(&hub.record.condition),
            },
            identity,
            peer_address: copy.opening.parties[copy.side.opposite()].key.to_address(),
            stored_funding: copy
                .record
                .evidence
                .state
                .sides
                .each_ref()
                .map(|side| side.funding.clone()),
            backing,
            copy,
            close_intent,
            refill_request: None,
            is_refill_restored: false,
            refill_offer: None,
            peer_offered_refill: None,
            has_certifier_view: false,
            is_evidence_invalid: false,
            consent: None,
            consent_since: None,
            is_consent_deferred: false,
            has_close_notice: false,
            has_unenforceable_commit: false,
            session,
            is_resumed: false,
            is_dirty: false,
            transmission: Transmission::None,
            has_crossed: false,
            has_requested_list: false,
            has_outdated_reading: false,
            pending_since: None,
            queued_locks: Vec::new(),
            signed_hints: BTreeMap::new(),
            slots: BTreeMap::new(),
            resolutions: BTreeMap::new(),
            refundable_locks: BTreeSet::new(),
            needs_fence: true,
            ledger_fence: None,
            repeats_fence: false,
            funding_queue: FundingQueue::default(),
            requested_indices: [None; 2],
        }
    }

    /// Returns the ledger's entry. A hub channel has none, and the ledger client never sees one.
    pub fn get_listing(&self) -> &ListedChannel {
        match &self.backing {
            Backing::Ledger(listing) => listing,
            Backing::Hub(_) => unreachable!("hub channel {} has no listing", self.id),
        }
    }

    /// As [`get_listing`](Self::get_listing), for a caller that keeps the listing.
    pub fn share_listing(&self) -> Arc<ListedChannel> {
        match &self.backing {
            Backing::Ledger(listing) => listing.clone(),
            Backing::Hub(_) => unreachable!("hub channel {} has no listing", self.id),
        }
    }

    /// Returns the stage at the ledger. A hub channel is closed once its funding lock has ended.
    pub fn get_status(&self) -> &LedgerStatus {
        match &self.backing {
            Backing::Ledger(listing) => &listing.status,
            Backing::Hub(hub) => &hub.record.status,
        }
    }

    pub fn peer(&self) -> &Party {
        &self.copy.opening.parties[self.peer_side()]
    }

    pub fn peer_side(&self) -> Side {
        self.copy.side.opposite()
    }

    pub fn own_state(&self) -> &SideState {
        &self.copy.state.sides[self.copy.side]
    }

    pub fn peer_state(&self) -> &SideState {
        &self.copy.state.sides[self.peer_side()]
    }

    /// Whether a new lock may wait for a list, now or after the resume.
    pub fn accepts_locks(&self) -> bool {
        !self.is_closing()
    }

    /// Whether the peer owes this end a message.
    pub fn expects_reply(&self) -> bool {
        !self.is_frozen() && if self.is_resumed { self.is_pending() } else { self.needs_resume() }
    }

    /// Whether a list of this end, or the offer of a refill, waits for the peer's signature.
    pub fn is_pending(&self) -> bool {
        self.copy.is_pending() || self.find_unanswered_refill().is_some()
    }

    /// The locks of `offerer` that are open or paid: by the ledger's outcome if there is one (L6),
    /// else by the committed state.
    pub fn iter_locks(&self, offerer: Side) -> impl Iterator<Item = KnownLock<'_>> {
        let (outcome, state) = match self.get_status() {
            LedgerStatus::Closed(outcome) => (&outcome.locks[..], None),
            _ => (&[][..], Some(&self.copy.state.sides[offerer].locks)),
        };
        let on_ledger = outcome.iter().filter(move |entry| entry.offerer == offerer);
        let on_ledger = on_ledger.filter_map(|entry| {
            let proof = match &entry.claim {
                Claim::Pending => None,
                Claim::Paid(proof) => Some(proof),
                Claim::Refunded => return None,
            };
            Some(KnownLock { index: entry.index, lock: &entry.lock, proof })
        });
        on_ledger.chain(state.into_iter().flatten().map(|(index, entry)| KnownLock {
            index: *index,
            lock: &entry.lock,
            proof: entry.proof.as_ref(),
        }))
    }

    /// The outgoing locks that are not in the committed state yet: signed or queued.
    pub fn iter_uncommitted_locks(&self) -> impl Iterator<Item = &Arc<Lock>> {
        let signed = self.copy.iter_pending_adds().filter(|_| !self.is_closed());
        signed.map(|(_, lock)| lock).chain(self.queued_locks.iter().map(|queued| &queued.lock))
    }

    /// Every outgoing lock that is or may become open.
    pub fn iter_unresolved_locks(&self) -> impl Iterator<Item = &Arc<Lock>> {
        let open = self.iter_locks(self.copy.side).filter(|known| known.proof.is_none());
        open.map(|known| known.lock).chain(self.iter_uncommitted_locks())
    }

    /// The first outgoing lock that satisfies `predicate`, as its proof if it is paid.
    pub fn find_outgoing(&self, predicate: impl Fn(&Lock) -> bool) -> Option<Option<&Proof>> {
        let known = self.iter_locks(self.copy.side).find(|known| predicate(known.lock));
        let uncommitted =
            || self.iter_uncommitted_locks().any(|lock| predicate(lock)).then_some(None);
        known.map(|known| known.proof).or_else(uncommitted)
    }

    /// What a new ordinary lock can take. It displaces the funding locks that are not signed yet.
    pub fn get_spendable(&self) -> Amount {
        let funding = self.iter_signed_funding_locks().map(|(_, lock)| lock.amount);
        let reserved = self.iter_uncommitted_locks().map(|lock| lock.amount).chain(funding).sum();
        self.get_own_balance().saturating_sub(self.get_withheld_refill()).saturating_sub(reserved)
    }

    /// This end's balance with its certified refills, less the locks of both kinds that its pending list adds.
    pub fn get_signed_balance(&self) -> Amount {
        let ordinary = self.copy.iter_pending_adds().filter(|_| !self.is_closed());
        let funding = self.iter_signed_funding_locks().map(|(_, lock)| lock.amount);
        let signed = ordinary.map(|(_, lock)| lock.amount).chain(funding).sum();
        self.get_own_balance().saturating_sub(signed)
    }

    /// How this end resolves the open incoming `lock` at `index`, if it has decided.
    pub fn get_resolution(&self, index: u64, lock: &Lock) -> Option<Resolution> {
        let signed =
            self.copy.iter_unconfirmed_operations().find_map(|operation| match operation {
                Operation::Settle { index: other, proof } if *other == index => {
                    Some(Resolution::Settle(proof.clone()))
                }
                Operation::Release { index: other, reason } if *other == index => (!self
                    .is_release_withheld(lock, *reason))
                .then_some(Resolution::Release(*reason)),
                _ => None,
            });
        signed.or_else(|| self.resolutions.get(&(index, lock.condition)).cloned())
    }

    /// Whether the payee withholds from the ledger its release of the part `lock` in a list of an earlier
    /// boot. No resume can show any more whether a later copy of the store has settled another part,
    /// which only the payer's abort rules out (L10).
    fn is_release_withheld(&self, lock: &Lock, reason: ReleaseReason) -> bool {
        self.is_closed()
            && !self.is_resumed
            && lock.get_next_hop(&self.identity).is_none()
            && lock.as_reports().read_own_report(&self.identity, reason)
                != Some(ReleaseCause::Aborted)
            && lock.open_terms(&self.identity).is_some_and(|(_, details)| details.part.is_some())
    }

    /// Whether an uncountersigned list of this end releases the incoming lock `index`. The peer may have
    /// refunded the hop before it.
    pub fn has_signed_release(&self, index: u64) -> bool {
        let mut operations = self.copy.iter_unconfirmed_operations();
        operations
            .any(|it| matches!(it, Operation::Release { index: other, .. } if *other == index))
    }

    /// Whether the peer, or the ledger in its stead, has signed that the incoming lock `index` is
    /// resolved. Holding the peer's concurrent list is not enough.
    pub fn is_resolution_countersigned(&self, index: u64) -> bool {
        if self.is_closed() {
            let mut locks = self.iter_locks(self.peer_side());
            return !locks.any(|known| known.index == index && known.proof.is_none());
        }
        let signed = &self.copy.record.evidence.state.sides[self.peer_side()];
        index < signed.next_lock_index && signed.get_open_lock(index).is_none()
    }

    /// Whether the ledger refunded the incoming lock `index`.
    pub fn has_refunded(&self, index: u64) -> bool {
        self.iter_refunded_locks().any(|entry| entry.index == index)
    }

    /// The incoming locks that the ledger refunded.
    pub fn iter_refunded_locks(&self) -> impl Iterator<Item = &LockOutcome> {
        let locks = match self.get_status() {
            LedgerStatus::Closed(outcome) => &outcome.locks[..],
            LedgerStatus::Open | LedgerStatus::Disputed(_) => &[],
        };
        locks.iter().filter(|it| it.offerer == self.peer_side() && it.claim == Claim::Refunded)
    }

    /// Whether the peer countersigned a list from the boot `nonce` (S5).
    pub fn is_fenced(&self, nonce: BootNonce) -> bool {
        self.copy.record.evidence.state.sides[self.copy.side].fence == Some(nonce)
    }

    /// Whether this end may sign a new list (C1, S2).
    pub fn can_propose(&self) -> bool {
        self.is_resumed && !self.is_frozen() && self.copy.record.pending_list.is_none()
    }

    /// Whether a new list may add locks of either kind, which may spend the offered refill (D3b).
    pub fn can_add_locks(&self) -> bool {
        self.can_propose() && self.find_unanswered_refill().is_none()
    }

    /// Makes the next flush send at least `transmission`.
    pub fn request_transmission(&mut self, transmission: Transmission) {
        self.transmission = self.transmission.max(transmission);
    }

    /// Returns the message that carries `handshake` on this kind of channel.
    pub fn wrap_handshake(&self, handshake: Handshake) -> Message {
        match self.backing {
            Backing::Ledger(_) => Message::Handshake(handshake),
            Backing::Hub(_) => Message::HubHandshake(handshake),
        }
    }

    /// The message that this end owes its peer. The replica must be signed.
    ///
    /// The first reply after two lists crossed omits this end's list if `is_reachable`. Elsewhere
    /// the reply may replace or overtake that list on its way (`journal/decisions/crossing-lists.md`).
    pub fn take_message(&mut self, is_reachable: impl FnOnce() -> bool) -> Option<Message> {
        let has_crossed = std::mem::take(&mut self.has_crossed);
        let transmission = std::mem::replace(&mut self.transmission, Transmission::None);
        if transmission == Transmission::None || self.is_frozen() {
            return None;
        }
        let tokens = self.session.get_tokens();
        let requested_indices = std::mem::take(&mut self.requested_indices);
        let needs_snapshot = !self.is_resumed || transmission == Transmission::Comparison;
        let pages = self.copy.to_pages(requested_indices).filter(|_| !needs_snapshot);
        let offered_refill = self.find_unanswered_refill().map(Box::new);
        let is_update = transmission == Transmission::Update && offered_refill.is_none();
        Some(match tokens {
            Some((_, echo)) if self.is_resumed && is_update => {
                let mut update = self.copy.to_update();
                update.last_list.take_if(|_| has_crossed && is_reachable());
                match self.backing {
                    Backing::Ledger(_) => Message::Update { echo, update },
                    Backing::Hub(_) => {
                        Message::HubUpdate { channel: self.get_name(), echo, update }
                    }
                }
            }
            _ => self.wrap_handshake(Handshake {
                channel: self.get_name(),
                token: tokens.map(|(token, _)| token),
                echo: tokens.map(|(_, echo)| echo),
                snapshot: tokens
                    .filter(|_| pages.is_none())
                    .map(|_| Box::new(self.copy.to_snapshot())),
                pages,
                needs_snapshot,
                offered_refill,
                refill_answer: None,
                clock: None,
            }),
        })
    }
}
