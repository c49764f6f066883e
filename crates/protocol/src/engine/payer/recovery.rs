//! The only way from an unfinished payment to `failed` or `unknown` (S6, S8, S10).
//!
//! ```text
//! no attempt of this store can pay -- the history is complete ----------------> failed
//!   | it is not                                                                   ^
//!   v                                                                             |
//! recovering -- close payment --> payee -- refusal, one history is complete ------+
//!   ^                                   -- refusal, both have lost history ---> unknown
//!   |                                   -- receipt ---------------------------> saved
//! a boot, with a lock of the payment on a channel, or with a channel peer that has restarted too
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use minicbor::{Decode, Encode};

use super::Payer;
use super::parts::load_parts;
use crate::channel::Channel;
use crate::engine::recovery::history_verifier::{BootIndex, HistoryScope, HistoryVerifier};
use crate::engine::{Defect, Scope};
use crate::failure::FailureReason;
use crate::lock::{AttemptId, ChannelId};
use crate::records::{HistoryState, Payment, PaymentStatus};
use crate::route::RoutedLock;
use crate::state::BootNonce;
use crate::store::{Key, StoreError, scan_records};
use crate::terms::PaymentId;

/// How long after its payee's refusal a payment waits for either history to be verified.
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(60);

/// What the store knows of the requests and attempts with a payment's id. It is stored unless the id
/// is new in this boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub(crate) struct Provenance {
    /// No request with the id precedes this boot.
    #[n(0)]
    pub since: BootIndex,
    /// Present once no attempt that this store shows can be paid.
    #[n(1)]
    pub failure: Option<FailureReason>,
}

/// The payments that a boot found pending without a lock, and the channels as this boot loaded them.
///
/// A lost copy of the store may have paid them. A channel rules that out only if its peer has run
/// without a restart since the store was written, because any boot may be from an old disk (S6).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct InterruptedPayments {
    ids: BTreeSet<PaymentId>,
    /// The boot of the peer's last fence on each channel (S5).
    peer_boots: BTreeMap<ChannelId, BootNonce>,
    /// The channels whose end the store has been compared with.
    ended_channels: BTreeSet<ChannelId>,
}

impl InterruptedPayments {
    fn load(scope: &Scope<'_>, ids: BTreeSet<PaymentId>) -> Result<Self, StoreError> {
        let mut interrupted = Self { ids, ..Self::default() };
        if interrupted.ids.is_empty() {
            return Ok(interrupted);
        }
        for channel in scope.channels.iter_first_hops() {
            interrupted.peer_boots.extend(channel.peer_state().fence.map(|it| (channel.id, it)));
            if scope.services.get_channel_metadata(channel.id).is_end_verified {
                interrupted.ended_channels.insert(channel.id);
            }
        }
        Ok(interrupted)
    }

    /// Whether `channel` has resumed, closed or been confirmed with a copy of the peer that may be as old as the store.
    fn may_hide_payment(&self, history_verifier: &HistoryVerifier, channel: &Channel) -> bool {
        if !channel.is_resumed {
            return history_verifier.has_final_ranks(channel.id)
                || channel.is_closed() && !self.ended_channels.contains(&channel.id);
        }
        let peer_boot = channel.session.get_expected_echo().map(|(nonce, _)| nonce);
        peer_boot.is_none_or(|nonce| self.peer_boots.get(&channel.id) != Some(&nonce))
    }
}

impl Payer {
    /// Loads the unfinished payments. The channels must be loaded.
    pub fn load_payments(&mut self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        let first = PaymentId([0; 16]);
        let (start, end) = (Key::ActivePayment(first), Key::FinalPayment(first));
        let payments = scan_records::<Payment>(scope.store, start, end, usize::MAX)?;
        let locked = if payments.is_empty() { BTreeSet::new() } else { list_locked(scope) };
        let mut interrupted_ids = BTreeSet::new();
        for payment in payments {
            let (id, mut status) = (payment.order.id, payment.status.clone());
            let mut provenance = load_provenance(scope, &payment);
            if status == PaymentStatus::Pending {
                status = PaymentStatus::Recovering;
                // With a lock, a newer store may have committed it without any further signature.
                provenance.failure = (!locked.contains(&id)).then_some(FailureReason::Interrupted);
                if scope.services.config.has_defect(Defect::FailAfterBoot) {
                    let since = scope.services.history_verifier.get_current_boot();
                    provenance = Provenance { since, failure: Some(FailureReason::Interrupted) };
                }
            }
            if provenance.failure == Some(FailureReason::Interrupted)
                && provenance.since != scope.services.history_verifier.get_current_boot()
            {
                interrupted_ids.insert(id);
            }
            let active = self.insert_payment(scope, payment, scope.now.monotonic);
            active.parts = load_parts(scope, id)?;
            let metadata = scope.services.get_payment_metadata(id);
            active.channels = metadata.committed_channels;
            self.set_provenance(scope, id, provenance);
            self.set_status(scope, id, status);
            if let Some(payee_state) = metadata.refusal_history {
                self.set_refusal(scope, id, payee_state);
            }
            if !metadata.refused_attempts.is_empty() && provenance.failure.is_none() {
                self.refused.insert(id, metadata.refused_attempts);
            }
            for lock in self.list_committed(scope.services, id) {
                scope.services.trace_loaded_commit(id, find_salted_id(scope, lock.to_id()));
            }
        }
        self.interrupted = InterruptedPayments::load(scope, interrupted_ids)?;
        self.load_proofs(scope)
    }

    pub(super) fn set_provenance(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        provenance: Provenance,
    ) {
        self.active.get_mut(&id).expect("the payment is active").provenance = provenance;
        if provenance.since != scope.services.history_verifier.get_current_boot() {
            scope.services.edit_payment_metadata(id, |it| it.provenance = Some(provenance));
        }
        self.failing.extend(provenance.failure.map(|_| id));
    }

    /// Ends the payment `id`, of which no attempt that this store shows can be paid any more. Until
    /// its history is known to be complete, the payee is asked.
    pub(super) fn fail_payment(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        reason: FailureReason,
    ) {
        let provenance = Provenance { failure: Some(reason), ..self.active[&id].provenance };
        self.set_provenance(scope, id, provenance);
        self.refused.remove(&id);
        self.finish_failure(scope, id);
        match self.get_active_status(id) {
            Some(PaymentStatus::Pending) => self.set_status(scope, id, PaymentStatus::Recovering),
            _ => _ = self.send_message(scope.services, id),
        }
    }

    /// Acts on the refusal of the whole payment `id` by a payee whose history is `payee_state`.
    pub(super) fn handle_payment_refusal(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        payee_state: HistoryState,
    ) {
        if scope.services.get_payment_metadata(id).refusal_history != Some(payee_state) {
            scope.services.edit_payment_metadata(id, |it| it.refusal_history = Some(payee_state));
        }
        self.set_refusal(scope, id, payee_state);
        self.finish_failure(scope, id);
    }

    fn set_refusal(&mut self, scope: &Scope<'_>, id: PaymentId, payee_state: HistoryState) {
        let refusal = &mut self.active.get_mut(&id).expect("the payment is active").refusal;
        let deadline = refusal.map_or(scope.now.monotonic + VERIFICATION_TIMEOUT, |it| it.1);
        *refusal = Some((payee_state, deadline));
        self.deadlines.set(id, Some(deadline));
        self.failing.insert(id);
    }

    /// Makes final the payments that waited only for the store to be verified.
    pub fn finish_failures(&mut self, scope: &mut Scope<'_>) {
        self.revoke_unverifiable_failures(scope);
        for id in Vec::from_iter(self.failing.iter().copied()) {
            self.finish_failure(scope, id);
        }
        // The id of an `unknown` payment can start again.
        self.interrupted.ids.retain(|id| self.failing.contains(id));
        if self.interrupted.ids.is_empty() {
            self.interrupted = InterruptedPayments::default();
        }
    }

    /// Leaves the [`InterruptedPayments`] to their payees once a channel may hide them. It must be in the
    /// commit that stores the peer's new fence or the channel's end, after which no boot could tell.
    fn revoke_unverifiable_failures(&mut self, scope: &mut Scope<'_>) {
        let history_verifier = &scope.services.history_verifier;
        if self.interrupted.ids.is_empty()
            || !scope
                .channels
                .iter_first_hops()
                .any(|it| self.interrupted.may_hide_payment(history_verifier, it))
        {
            return;
        }
        for id in std::mem::take(&mut self.interrupted).ids {
            let active = self.active.get(&id);
            let active = active.filter(|it| it.payment.status == PaymentStatus::Recovering);
            let Some((provenance, refusal)) = active.map(|it| (it.provenance, it.refusal)) else {
                continue;
            };
            self.set_provenance(scope, id, Provenance { failure: None, ..provenance });
            if refusal.is_none() {
                self.failing.remove(&id);
            }
        }
    }

    fn finish_failure(&mut self, scope: &mut Scope<'_>, id: PaymentId) {
        let (active, history_verifier) = (&self.active[&id], &scope.services.history_verifier);
        let Provenance { since, failure } = active.provenance;
        assert!(failure.is_some() || active.refusal.is_some(), "no stored attempt can be paid");
        let sent = HistoryScope::Sent(Some(active.payment.order.payee.to_address()));
        let verdict = match active.refusal {
            Some((payee_state, deadline)) => {
                let has_waited = deadline <= scope.now.monotonic;
                history_verifier.confirm_refused(sent, since, payee_state, has_waited)
            }
            None if since == BootIndex::MIN || scope.may_be_refund(id, since) => {
                history_verifier.confirm_unpaid_on_any_channel(sent, since)
            }
            None => history_verifier.confirm_unpaid(sent, since),
        };
        let status = match verdict {
            Ok(witness) => {
                PaymentStatus::Failed(failure.unwrap_or(FailureReason::Interrupted), witness)
            }
            Err(HistoryState::Lost) if active.refusal.is_some() => PaymentStatus::Unknown,
            Err(_) => return,
        };
        self.set_status(scope, id, status);
    }

    /// Makes the pending payment `id` `unknown` if an earlier request with its id may have been paid,
    /// and neither this node nor its payee, whose history is `payee_state`, would know (S8). An invoice
    /// of the payee's current boot rules that out. Fails it if it [may repeat a failure](Self::may_repeat_failure).
    /// Returns whether it did either.
    pub fn abandon_if_forgotten(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        payee_state: HistoryState,
    ) -> bool {
        let is_forgotten = payee_state == HistoryState::Lost
            && self.get_pending_order(id).is_some_and(|order| order.invoice_id.is_none())
            && self.get_history_state(scope, id) == HistoryState::Lost;
        if is_forgotten {
            self.set_status(scope, id, PaymentStatus::Unknown);
        } else if self.get_pending_order(id).is_some() && self.may_repeat_failure(scope, id) {
            self.fail_payment(scope, id, FailureReason::Interrupted);
            return true;
        }
        is_forgotten
    }

    /// Whether the active payment `id` must not pay, because a lost copy of the store may hold its failure (S8).
    pub(super) fn may_repeat_failure(&self, scope: &Scope<'_>, id: PaymentId) -> bool {
        let active = &self.active[&id];
        let is_copied = scope.services.history_verifier.is_copied_after(active.provenance.since)
            && !scope.services.config.has_defect(Defect::RetryOnCopiedStore);
        !active.may_retry && (is_copied || self.get_history_state(scope, id) == HistoryState::Lost)
    }

    /// Whether the store shows every request with the id of the active payment `id`.
    pub fn get_history_state(&self, scope: &Scope<'_>, id: PaymentId) -> HistoryState {
        let active = &self.active[&id];
        let sent = HistoryScope::Sent(Some(active.payment.order.payee.to_address()));
        scope.services.history_verifier.get_state(sent, active.provenance.since)
    }
}

fn load_provenance(scope: &Scope<'_>, payment: &Payment) -> Provenance {
    let metadata = scope.services.get_payment_metadata(payment.order.id);
    if let Some(provenance) = metadata.provenance {
        return provenance;
    }
    let since = scope.services.history_verifier.get_previous_boot();
    if payment.status != PaymentStatus::Recovering {
        return Provenance { since, failure: None };
    }
    let is_locked = metadata.had_lock_in_format_2;
    Provenance {
        since: is_locked.map_or(BootIndex::MIN, |_| since),
        failure: (is_locked == Some(false)).then_some(FailureReason::Interrupted),
    }
}

/// Returns the salted id of the outgoing lock of `attempt`. The record of an unsplit payment has no salt.
fn find_salted_id(scope: &Scope<'_>, attempt: AttemptId) -> AttemptId {
    let mut locks = scope.channels.iter_first_hops().flat_map(Channel::iter_unresolved_locks);
    locks.find(|lock| lock.has_id(attempt)).map_or(attempt, |lock| lock.to_salted_id())
}

/// The payments of this node of which a channel holds an open or signed lock.
fn list_locked(scope: &Scope<'_>) -> BTreeSet<PaymentId> {
    let locks =
        scope.channels.iter_first_hops().flat_map(|channel| channel.iter_unresolved_locks());
    let own = locks.filter(|lock| lock.is_own(&scope.services.identity));
    own.filter_map(|lock| Some(lock.open_own_terms(&scope.services.identity, |_| None)?.payment_id))
        .collect()
}
