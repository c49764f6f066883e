//! The attempts of a pending payment, up to the commit of one (P2, P5).

use std::sync::Arc;

use meshpay_base::Address;

use super::{Attempt, Payer};
use crate::amount::Amount;
use crate::channel::LockHints;
use crate::engine::HubChannelView;
use crate::engine::{Defect, Effect, Scope};
use crate::keys::{NodeKey, Signature};
use crate::limits::{MAX_HOP_COUNT, MAX_PARALLEL_ATTEMPT_COUNT, MAX_PART_COUNT};
use crate::lock::ChannelId;
use crate::lock::{AttemptId, Lock, LockDetails, LockSalt, ReleaseCause};
use crate::message::{Message, hash_accept};
use crate::onion::RouteHop;
use crate::records::{HistoryState, Path, PaymentStatus};
use crate::reservation::ReservationId;
use crate::route::{ReleaseReason, RoutedLock};
use crate::state::BootNonce;
use crate::store::StoreError;
use crate::terms::{PaymentId, Receipt, Secret, Terms};

impl Payer {
    /// The terms and the secret of a new attempt of the active payment `id` (P2). A `part` gets those
    /// of the payment's open parts, if it has any (M1).
    pub fn draw_attempt(
        &self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        part: Option<Amount>,
    ) -> (Terms, Secret) {
        if let Some((open_part, _)) = part.and_then(|_| self.iter_parts(id).next()) {
            return (open_part.terms.clone(), open_part.secret);
        }
        let (active, mut secret) = (&self.active[&id], Secret(scope.services.draw_random()));
        if scope.services.config.has_defect(Defect::KeepAbortedSecret) {
            secret =
                Secret(scope.services.identity.derive_private_digest("secret", &id).truncate());
        }
        // The estimate of the time may have improved since the payment started.
        let date =
            scope.services.clock.get_time(scope.now) + (active.deadline - scope.now.monotonic);
        let payer = &scope.services.identity;
        (
            active.payment.order.make_terms(
                payer,
                secret.to_hash(),
                date,
                part,
                active.returned_token,
            ),
            secret,
        )
    }

    /// A salt that no open attempt with `terms` has.
    fn draw_salt(&self, scope: &mut Scope<'_>, terms: &Terms) -> LockSalt {
        let is_unused = |salt: &LockSalt| {
            *salt != LockSalt::NONE
                && !self.attempts.contains_key(&AttemptId::new(terms.hash, *salt))
        };
        let mut salts = std::iter::repeat_with(|| LockSalt(scope.services.draw_random()));
        salts.find(is_unused).expect("the draws do not end")
    }

    /// Offers a lock along `route` if the payment `id` is pending: for `part` of its amount, or all.
    /// Its first hop is the hub channel of `hub_reservation`, or else the ledger channel.
    pub fn start_attempt(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        route: &[RouteHop],
        part: Option<Amount>,
        hub_reservation: Option<ReservationId>,
    ) {
        let Some(active) = self.active.get(&id) else { return };
        let Some((first, rest)) = route.split_first() else { return };
        if active.payment.status != PaymentStatus::Pending {
            return;
        }
        let (deadline, attempt_count) = (active.deadline, active.attempts.len());
        let (mut terms, secret) = self.draw_attempt(scope, id, part);
        if self.iter_parts(id).next().is_none() || part.is_none() {
            // A hub refuses a date after the expiry (H4). The parts share one date, on any hub channel.
            let hubs = scope.channels.iter_funded_hub_channels().filter_map(HubChannelView::new);
            let expiries = hubs
                .filter(|hub| part.is_some() || Some(hub.reservation) == hub_reservation)
                .filter(|hub| hub.is_spendable(&scope.services.clock, scope.now))
                .map(|hub| hub.expiry);
            terms.deadline = expiries.fold(terms.deadline, Ord::min);
        }
        let nodes: Vec<Address> = route.iter().map(|hop| hop.key.to_address()).collect();
        let mut path = Path {
            part_count: 1,
            parts: Vec::new(),
            nodes,
            fee: rest.iter().map(|hop| hop.fee).sum(),
            reservation: None,
            hub_reservation,
        };
        let salt = self.draw_salt(scope, &terms);
        scope.services.trace_attempt(id, AttemptId::new(terms.hash, salt), &path, part);
        let mut details = LockDetails::new(
            self.locator.clone(),
            active.payment.deadline - active.payment.created_at,
            scope.services.config.grace_period,
        );
        details.part = part;
        details.salt = salt;
        let max_count = if part.is_some() { MAX_PART_COUNT } else { MAX_PARALLEL_ATTEMPT_COUNT };
        let channel = match hub_reservation {
            Some(reservation) => scope.channels.find_open_hub_channel(first.key, reservation),
            None => scope.channels.get_newest(first.key.to_address()),
        };
        let channel = channel.filter(|channel| {
            let ledger_id = channel.get_hub().map_or(Some(channel.id), |hub| hub.funding_channel);
            ledger_id.is_some_and(|id| {
                scope.services.history_verifier.is_among_first(id, active.channel_count)
            }) && (rest.is_empty() || scope.services.may_pay_others(channel))
        });
        let (channel_id, hub) = (channel.map(|it| it.id), channel.and_then(HubChannelView::new));
        let (lock, hop_secrets) =
            Lock::new(&scope.services.identity, &terms, route, &details).unzip();
        if let Some((hub, lock)) = hub.zip(lock.as_ref()) {
            path.fee = path.fee.saturating_add(hub.compute_fee(lock.amount));
        }
        let result = match lock.zip(channel_id) {
            _ if attempt_count >= max_count => Err(ReleaseCause::TooManyLocks),
            _ if part.is_some_and(|part| part.0 == 0 || part > self.get_unassigned_amount(id)) => {
                Err(ReleaseCause::InvalidTerms)
            }
            _ if hub.is_some_and(|hub| hub.expiry < terms.deadline) => {
                Err(ReleaseCause::DeadlineTooFar)
            }
            Some((lock, channel)) if hub.is_none() || !rest.is_empty() => {
                scope.offer_lock(channel, Arc::new(lock), LockHints { deadline, rank: 0 })
            }
            _ => Err(ReleaseCause::UnknownPeer),
        };
        let hop_secrets = hop_secrets.unwrap_or_default();
        let attempt = Attempt {
            terms,
            secret,
            salt,
            path,
            channel: channel_id,
            hop_secrets,
            part,
            accepting_boot: None,
        };
        if let Err(cause) = result {
            return report_failed_attempt(scope, attempt, 0, cause);
        }
        if let Some(active) = self.active.get_mut(&id) {
            active.attempts.insert(attempt.to_id());
        }
        self.attempts.insert(attempt.to_id(), attempt);
        self.update_set_timeout(scope, id);
    }

    /// Commits the attempt if it still can, and otherwise aborts it (P5).
    pub fn handle_accept(
        &mut self,
        scope: &mut Scope<'_>,
        (payee, id): (NodeKey, PaymentId),
        (attempt_id, payee_boot): (AttemptId, BootNonce),
        (is_recovered, payee_history): (bool, HistoryState),
        signature: &Signature,
    ) -> Result<(), StoreError> {
        self.expire_payments(scope);
        let is_open =
            self.get_payment_to((payee, id)).is_some_and(|it| it.attempts.contains(&attempt_id));
        if is_open && !self.is_committed_attempt(id, attempt_id) {
            let terms = self.attempts[&attempt_id].terms.clone();
            if !payee.verify(&hash_accept(&terms.to_digest(), is_recovered), signature) {
                scope.services.reject_message("the accept has an invalid signature");
                return Ok(());
            }
            if is_recovered && !scope.services.config.has_defect(Defect::CommitOnRecoveredAccept) {
                // The payee may have forgotten that another payment paid the invoice.
                let cause = match payee_history {
                    HistoryState::Complete => ReleaseCause::InvalidInvoice,
                    _ => ReleaseCause::InvoiceUnknown,
                };
                self.abandon_attempt(scope, attempt_id, MAX_HOP_COUNT, cause);
            } else if !self.abandon_if_forgotten(scope, id, payee_history) {
                match self.attempts[&attempt_id].part {
                    Some(_) => self.accept_part(scope, id, attempt_id, payee_boot),
                    None => self.commit_attempt(scope, terms),
                }
                return Ok(());
            }
        }

        self.send_decision(scope, (payee, id), attempt_id)
    }

    /// Sends the secret or the abort of attempt `attempt_id`, unless it is undecided (P5).
    pub fn send_decision(
        &mut self,
        scope: &mut Scope<'_>,
        (payee, id): (NodeKey, PaymentId),
        attempt_id: AttemptId,
    ) -> Result<(), StoreError> {
        if let Some(active) = self.get_payment_to((payee, id)) {
            if self.is_committed_attempt(id, attempt_id) {
                self.send_message(scope.services, id);
                return Ok(());
            } else if active.attempts.contains(&attempt_id) {
                return Ok(());
            }
        } else if self.answer_saved_part(scope, (payee, id), attempt_id)?
            || self.answer_saved_attempt(scope, (payee, id), attempt_id)?
        {
            return Ok(());
        }
        let payment = self.get_payment(&scope.services.outbox, scope.store, id)?;
        let order = payment.map(|payment| payment.order).filter(|order| order.payee == payee);
        let locator = order.map(|order| order.payee_locator).unwrap_or_default();
        scope.services.send_to(
            payee,
            &locator,
            Message::Abort { payment_id: id, attempt: attempt_id },
            None,
        );
        Ok(())
    }

    fn commit_attempt(&mut self, scope: &mut Scope<'_>, terms: Terms) {
        let Attempt { secret, salt, path, .. } = self.attempts[&terms.hash.into()].clone();
        let id = terms.payment_id;
        scope.services.trace_commit(id, AttemptId::new(terms.hash, salt));
        self.set_status(scope, id, PaymentStatus::Committed { secret, path });
        if scope.services.config.has_defect(Defect::SaveWithoutReceipt) {
            self.save_payment(scope, Receipt::sign(&scope.services.identity, terms));
        }
    }

    /// Acts on the own `lock` that its first hop has released if it `was_signed`, or else that left the queue.
    pub fn handle_attempt_released(
        &mut self,
        scope: &mut Scope<'_>,
        lock: &Lock,
        reason: ReleaseReason,
        was_signed: bool,
    ) {
        let open_report = |attempt: &Attempt| {
            lock.as_reports().open_report(&scope.services.identity, &attempt.hop_secrets, reason)
        };
        let ids = [lock.to_salted_id(), lock.condition.hash.into()];
        if let Some(attempt) = ids.iter().find_map(|id| self.attempts.get(id)) {
            let (hop_index, cause) = open_report(attempt);
            if was_signed && !scope.services.config.has_defect(Defect::ReplaceReleasedPart) {
                self.abandon_attempt(scope, attempt.to_id(), hop_index, cause);
            } else {
                self.fail_attempt(scope, attempt.to_id(), hop_index, cause);
            }
        } else if let Some(part) = self.aborted_parts.remove(&lock.to_salted_id()) {
            // The payee's answer to the abort is no failure of the route.
            let (hop_index, cause) = match open_report(&part) {
                (_, ReleaseCause::Aborted) => (0, ReleaseCause::Aborted),
                (hop_index, cause) => (hop_index.min(part.path.nodes.len()), cause),
            };
            report_failed_attempt(scope, part, hop_index, cause);
        }
        self.fail_refused_payments(scope);
    }

    /// Fails the attempts on the hub channel `id`, whose funding lock has ended without them (H7).
    pub fn abandon_hub_attempts(&mut self, scope: &mut Scope<'_>, id: ChannelId) {
        let find_attempt = |payer: &Self| {
            payer.attempts.values().find(|it| it.channel == Some(id)).map(Attempt::to_id)
        };
        while let Some(attempt_id) = find_attempt(self) {
            self.abandon_attempt(scope, attempt_id, 0, ReleaseCause::UnknownPeer);
        }
        for (_, part) in self.aborted_parts.extract_if(.., |_, it| it.channel == Some(id)) {
            report_failed_attempt(scope, part, 0, ReleaseCause::Aborted);
        }
    }

    /// Fails a signed attempt. A part aborts its set, since the set's proof could pay it on some hop (M1b).
    /// Each other part is reported after its refund, so that the next set can use the same balances.
    fn abandon_attempt(
        &mut self,
        scope: &mut Scope<'_>,
        attempt_id: AttemptId,
        hop_index: usize,
        cause: ReleaseCause,
    ) {
        let attempt = &self.attempts[&attempt_id];
        let (id, is_part) = (attempt.terms.payment_id, attempt.part.is_some());
        self.fail_attempt(scope, attempt_id, hop_index, cause);
        if is_part {
            for (part, was_queued) in self.cancel_parts(scope, id) {
                match was_queued {
                    true => report_failed_attempt(scope, part, 0, ReleaseCause::Aborted),
                    false => _ = self.aborted_parts.insert(part.to_id(), part),
                }
            }
        }
    }

    /// Forgets the secret of an attempt, and its lock if that is not signed yet. Returns whether it was not.
    pub(super) fn cancel_attempt(&mut self, scope: &mut Scope<'_>, attempt_id: AttemptId) -> bool {
        let Some(attempt) = self.attempts.remove(&attempt_id) else { return false };
        let was_queued =
            attempt.channel.is_some_and(|it| scope.channels.cancel_own_lock(it, attempt_id));
        let Terms { payee, payment_id, .. } = attempt.terms;
        if attempt.accepting_boot.is_some() && !self.is_committed_attempt(payment_id, attempt_id) {
            let locator = &self.active[&payment_id].payment.order.payee_locator;
            scope.services.send_to(
                payee,
                locator,
                Message::Abort { payment_id, attempt: attempt_id },
                None,
            );
        }
        was_queued
    }

    fn fail_attempt(
        &mut self,
        scope: &mut Scope<'_>,
        attempt_id: AttemptId,
        hop_index: usize,
        cause: ReleaseCause,
    ) {
        let Some(attempt) = self.attempts.remove(&attempt_id) else { return };
        if let Some(active) = self.active.get_mut(&attempt.terms.payment_id) {
            active.attempts.remove(&attempt_id);
        }
        self.update_set_timeout(scope, attempt.terms.payment_id);
        let hop_index = hop_index.min(attempt.path.nodes.len());
        report_failed_attempt(scope, attempt, hop_index, cause);
    }
}

pub(super) fn report_failed_attempt(
    scope: &mut Scope<'_>,
    attempt: Attempt,
    hop_index: usize,
    cause: ReleaseCause,
) {
    // The hub channel has expired while the lock was on its way, so no clock is at fault.
    let has_expired = (hop_index, cause) == (1, ReleaseCause::DeadlineTooFar)
        && attempt.path.hub_reservation.is_some()
        && attempt.terms.deadline <= scope.services.clock.get_time(scope.now);
    let (hop_index, cause) =
        if has_expired { (0, ReleaseCause::UnknownPeer) } else { (hop_index, cause) };
    let salted_id = attempt.to_salted_id();
    let Attempt { terms, path: Path { nodes: route, .. }, part, .. } = attempt;
    let id = terms.payment_id;
    scope.services.trace_failed_attempt(id, salted_id, hop_index.min(route.len() - 1), cause);
    scope.services.outbox.push(Effect::AttemptFailed { id, part, route, hop_index, cause });
}
