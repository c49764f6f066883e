//! What an end may still do on a channel that is closing, and what it tells the ledger (L8).
//!
//! | consent | the end exchanges lists | it relies on the peer's signatures |
//! | --- | --- | --- |
//! | none, `Draining` | yes | yes: the ledger waits for its next sync |
//! | `Withheld`, `IfIdle` | only to refund locks that were under way | no, and it has no lock that needs them |
//! | `Full` | no | no |

use std::time::Duration;

use meshpay_base::Timestamp;

use super::{Channel, CloseIntent, Resolution};
use crate::amount::Amount;
use crate::ledger::{Consent, DisputeStatus, LedgerStatus, Submission, SubmittedRanks};
use crate::limits::{DISPUTE_WINDOW, OFF_LEDGER_MARGIN};
use crate::route::RoutedLock;
use crate::state::{Operation, Side, SignedState};

const DIRECT_RESOLUTION_TIMEOUT: Duration = Duration::from_secs(5);

impl Channel {
    pub fn is_closed(&self) -> bool {
        matches!(self.get_status(), LedgerStatus::Closed(_))
    }

    /// Whether either end has asked for a close.
    pub fn is_closing(&self) -> bool {
        self.close_intent != CloseIntent::None
            || self.has_close_notice
            || self.consent.is_some()
            || *self.get_status() != LedgerStatus::Open
            || self.copy.state.sides.iter().any(|side| side.is_closing)
    }

    /// Whether only the ledger can change the channel now.
    pub fn is_frozen(&self) -> bool {
        match self.consent {
            Some(consent) => consent == Consent::Full || self.is_closed(),
            None if self.is_consent_deferred => self.is_closed(),
            None => *self.get_status() != LedgerStatus::Open,
        }
    }

    /// Whether an ordinary lock waits for the ledger, and with it the locks on the hops before it.
    pub fn holds_up_lock(&self) -> bool {
        let mut incoming = self.iter_locks(self.peer_side());
        let countersigned = &self.copy.record.evidence.state.sides[self.peer_side()];
        self.is_frozen()
            && (self.iter_unresolved_locks().next().is_some()
                || incoming.any(|known| !self.is_resolution_countersigned(known.index))
                || !self.is_closed() && countersigned.iter_open_locks().next().is_some())
    }

    /// Whether an ordinary lock waits for the ledger, or a funding lock is pending there.
    pub fn awaits_ledger(&self) -> bool {
        let has_funding_lock = |side| self.get_funding_set(side).count_open() > 0;
        self.holds_up_lock() || self.is_closed() && Side::BOTH.into_iter().any(has_funding_lock)
    }

    /// Whether this end takes a new incoming lock only to release it.
    pub fn is_refund_only(&self) -> bool {
        matches!(self.consent, Some(Consent::Withheld | Consent::IfIdle)) && !self.is_closed()
    }

    /// Whether the ledger will honour the open locks of this copy. It may have paid without them while
    /// it holds a consent of this end that is not full.
    pub fn can_enforce_locks(&self) -> bool {
        self.consent <= Some(Consent::Draining)
            || self.is_closed()
            || self.get_filed_consent(self.copy.side) == Some(Consent::Full)
    }

    pub fn get_dispute(&self) -> Option<&DisputeStatus> {
        match self.get_status() {
            LedgerStatus::Disputed(dispute) => Some(dispute),
            LedgerStatus::Open | LedgerStatus::Closed(_) => None,
        }
    }

    fn get_filed_consent(&self, side: Side) -> Option<Consent> {
        Some(self.get_dispute()?.submitted[side]?.1)
    }

    /// Whether the ledger holds a state that the peer submitted.
    pub fn has_peer_submitted(&self) -> bool {
        self.get_filed_consent(self.peer_side()).is_some()
    }

    /// Whether this end signed a newer state than its copy, as the peer's submission shows.
    pub fn is_behind_ledger(&self) -> bool {
        let own_rank = self.copy.get_signed_rank();
        let submitted = self.get_dispute().and_then(|dispute| dispute.submitted[self.peer_side()]);
        submitted.is_some_and(|(rank, _)| rank > own_rank)
    }

    /// What the ends have submitted, while the channel is disputed.
    pub fn get_disputed_ranks(&self) -> Option<SubmittedRanks> {
        Some(self.get_dispute()?.submitted.map(|it| it.map(|(rank, _)| rank)))
    }

    /// Whether either end submitted a state that this copy has not reached.
    pub fn has_newer_signature(&self, ranks: SubmittedRanks) -> bool {
        ranks[self.peer_side()] > Some(self.copy.get_signed_rank())
            || ranks[self.copy.side] > Some(self.copy.record.evidence.get_rank())
    }

    /// The balances that the dispute decides so far, if they are of a newer state than this copy.
    pub fn find_newer_balances(&self) -> Option<[Amount; 2]> {
        let ranks = self.get_disputed_ranks()?;
        self.get_dispute()?.balances.filter(|_| self.has_newer_signature(ranks))
    }

    /// Whether this copy is old, or as empty as one that was lost. Every resume leaves a fence.
    fn is_stale(&self) -> bool {
        !self.is_resumed && (self.copy.state.version == 0 || self.is_behind_ledger())
    }

    /// Whether a lock of either kind is open, or the peer has not countersigned its resolution.
    pub fn has_unresolved_lock(&self) -> bool {
        let countersigned = &self.copy.record.evidence.state.sides[self.peer_side()];
        let mut sides = self.copy.state.sides.iter().chain([countersigned]);
        sides.any(|side| side.iter_open_locks().next().is_some() || side.funding.count_open() > 0)
            || self.iter_uncommitted_locks().next().is_some()
            || self.iter_uncommitted_funding_locks().next().is_some()
            || !self
                .iter_locks(self.peer_side())
                .all(|it| self.is_resolution_countersigned(it.index))
    }

    /// Whether the ends have exchanged close flags, and a payment in flight may still end between them.
    /// Freezing the channel would make it depend on both ends reaching the ledger again.
    pub fn is_resolving_directly(&self, ledger_time: Timestamp) -> bool {
        let sides = &self.copy.state.sides;
        self.is_resumed
            && sides.iter().all(|side| side.is_closing)
            && sides.iter().any(|side| side.iter_open_locks().next().is_some())
            && self.consent_since.is_none_or(|time| ledger_time < time + DIRECT_RESOLUTION_TIMEOUT)
    }

    /// Whether this end of a closing channel has given no consent, and nothing needs one yet: no end forces the close or has
    /// frozen the channel, so the ledger waits without a deadline.
    /// An outgoing funding lock that has expired at `ledger_time` may need this end's state there (V14d).
    pub fn can_defer_consent(&self, ledger_time: Timestamp) -> bool {
        let entries = self.get_funding_set(self.copy.side).iter().filter(|(_, it)| !it.is_ended);
        let mut outgoing =
            entries.map(|(_, entry)| &entry.lock).chain(self.iter_uncommitted_funding_locks());
        self.is_resumed
            && self.is_closing()
            && self.consent.or(self.get_filed_consent(self.copy.side)).is_none()
            && self.get_filed_consent(self.peer_side()).is_none_or(|it| it == Consent::Draining)
            && self.get_dispute().is_none_or(|dispute| dispute.ends_at.is_none())
            && self.close_intent != CloseIntent::Unilateral
            && !self.has_close_notice
            && !self.has_unenforceable_commit
            && outgoing.all(|lock| ledger_time < lock.condition.expiry)
    }

    /// The consent after a sync at `ledger_time`. `is_awaited` tells whether a lock, on this channel
    /// or another, depends on this channel.
    pub fn choose_consent(&self, ledger_time: Timestamp, is_awaited: bool) -> Option<Consent> {
        use Consent::{Draining, Full, IfIdle, Withheld};
        if self.is_closed()
            || self.close_intent == CloseIntent::None && self.get_dispute().is_none()
        {
            return self.consent;
        }
        let filed = self.get_filed_consent(self.copy.side);
        let ends_at = self.get_dispute().and_then(|dispute| dispute.ends_at);
        // The next sync may be a whole window away (L2).
        let can_drain = filed <= Some(Draining)
            && ends_at.is_none_or(|ends_at| ledger_time + DISPUTE_WINDOW <= ends_at);
        let chosen = match (self.get_filed_consent(self.peer_side()), is_awaited) {
            (Some(Draining), _) if can_drain && self.is_resolving_directly(ledger_time) => Draining,
            // A lock waits, at this end or at the peer.
            (Some(Draining | Full), _) | (Some(_), true) => Full,
            (None, true) if self.has_unenforceable_commit => Full,
            (None, true) if self.is_refund_only() => Withheld,
            (None, true) if can_drain => Draining,
            (None, true) => Full,
            _ if self.is_stale() && self.close_intent == CloseIntent::None => Withheld,
            _ => IfIdle,
        };
        Some(chosen).max(self.consent).max(filed)
    }

    /// What this end has to submit, if the ledger lacks any of it.
    pub fn prepare_submission(&self) -> Option<Submission> {
        let (copy, dispute) = (&self.copy, self.get_dispute());
        // In a final state the peer's signature alone shows the balances (C5).
        let is_final = copy.state.is_final() && !copy.is_pending();
        let consent = self.consent.or(is_final.then_some(Consent::Draining))?;
        // An end that has frozen the channel for its peer must not depend on that peer's next sync.
        let is_forced = self.close_intent == CloseIntent::Unilateral
            || consent == Consent::Full && self.has_peer_submitted();
        let opening_evidence = self.is_evidence_invalid.then(|| SignedState::new(&copy.opening));
        let evidence = opening_evidence.as_ref().unwrap_or(&copy.record.evidence);
        let is_filed = dispute.is_some_and(|dispute| {
            (dispute.ends_at.is_some() || !is_forced)
                && dispute.submitted[copy.side]
                    .is_some_and(|(rank, filed)| rank >= evidence.get_rank() && filed >= consent)
        });
        (!is_filed && !self.is_closed()).then(|| Submission {
            evidence: evidence.clone(),
            offered: if self.is_evidence_invalid {
                Default::default()
            } else {
                copy.list_offered_locks()
            },
            consent,
            is_forced,
        })
    }

    /// The first claim expiry of a lock that puts this end's money at stake, which one that it is
    /// releasing does not (L4). A funder's own funding lock and a relay's incoming one count two margins
    /// late: nothing is lost while they stay open, so they wait for the ledger to end the next hop (V9).
    pub fn find_first_claim_expiry(&self) -> Option<Timestamp> {
        let incoming = self.iter_locks(self.peer_side()).filter(|known| {
            !matches!(self.get_resolution(known.index, known.lock), Some(Resolution::Release(_)))
                && !self.is_resolution_countersigned(known.index)
        });
        let ordinary = incoming.map(|known| known.lock).chain(self.iter_unresolved_locks());
        let incoming = self.get_funding_set(self.peer_side()).iter().filter(|(index, entry)| {
            let total = self.find_highest_claim(*index, entry).map(|claim| claim.get_total());
            !entry.is_ended && !self.is_ending(*index, &entry.lock.condition)
                || total.is_some_and(|total| !self.is_total_countersigned(*index, total))
        });
        let outgoing = self.get_funding_set(self.copy.side).iter().filter(|(_, it)| !it.is_ended);
        let outgoing =
            outgoing.map(|(_, entry)| &entry.lock).chain(self.iter_uncommitted_funding_locks());
        let outgoing = outgoing.map(|lock| (lock, lock.is_own(&self.identity)));
        let incoming = incoming
            .map(|(_, entry)| (&entry.lock, entry.lock.get_next_hop(&self.identity).is_some()));
        let funding = incoming.chain(outgoing).map(|(lock, can_wait)| {
            lock.condition.get_claim_expiry() + 2 * u32::from(can_wait) * OFF_LEDGER_MARGIN
        });
        ordinary.map(|lock| lock.get_claim_expiry()).chain(funding).min()
    }
}

/// Whether one of `lists` adds a funding lock.
pub(crate) fn adds_funding_lock<'a>(
    lists: impl IntoIterator<Item = &'a Option<Vec<Operation>>>,
) -> bool {
    lists.into_iter().flatten().flatten().any(|it| matches!(it, Operation::AddFunding(_)))
}
