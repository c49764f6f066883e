//! Pays with vouchers: one at a time on each virtual channel (V4).

use meshpay_base::Address;

use super::{Funder, Phase, Reservation};
use crate::amount::Amount;
use crate::engine::payer::Payer;
use crate::engine::reservation_table::ReservationRecord;
use crate::engine::{Effect, Scope};
use crate::keys::NodeKey;
use crate::lock::ReleaseCause;
use crate::message::{BeneficiaryStatus, VoucherCommit, VoucherDecision, VoucherOffer};
use crate::records::Path;
use crate::reservation::ReservationKey;
use crate::terms::{PaymentId, Secret, SecretHash};

/// A pending payment that is to be paid with a voucher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct VoucherRequest {
    id: PaymentId,
    payee: NodeKey,
    amount: Amount,
    max_fee: Amount,
}

/// A voucher that is offered, and neither committed nor aborted.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct LiveOffer {
    pub offer: VoucherOffer,
    secret: Secret,
    request: VoucherRequest,
}

impl Reservation {
    /// The total and the fee of a voucher for `amount`, if the capacity allows it.
    fn price_voucher(&self, amount: Amount) -> Option<(Amount, Amount)> {
        let total = self.get_total().checked_add(amount)?;
        let cost = self.compute_payout(total).saturating_sub(self.compute_payout(self.get_total()));
        (total <= self.condition.capacity).then(|| (total, cost.saturating_sub(amount)))
    }

    /// The fee of a voucher for `amount` to `payee`, if this reservation can pay it.
    fn compute_voucher_fee(&self, payee: NodeKey, amount: Amount) -> Option<Amount> {
        let is_usable = self.phase == Phase::Open && self.condition.beneficiary == payee;
        self.price_voucher(amount).filter(|_| is_usable).map(|(_, fee)| fee)
    }

    fn can_pay(&self, request: &VoucherRequest) -> bool {
        self.compute_voucher_fee(request.payee, request.amount)
            .is_some_and(|fee| fee <= request.max_fee)
    }
}

impl Funder {
    /// The highest fee that a voucher for `amount` to `payee` may cost, if a reservation covers it.
    pub fn quote_voucher(&self, payee: NodeKey, amount: Amount) -> Option<Amount> {
        let reservations = self.reservations.iter_with(payee.to_address());
        reservations.filter_map(|it| it.compute_voucher_fee(payee, amount)).max()
    }

    /// Pays the pending payment `id` with a voucher, if a reservation covers it. Returns whether one
    /// does. Should that change, [`Effect::VoucherFailed`] follows.
    pub fn request_voucher(
        &mut self,
        scope: &mut Scope<'_>,
        payer: &Payer,
        id: PaymentId,
        max_fee: Amount,
    ) -> bool {
        let Some(order) = payer.get_pending_order(id) else { return false };
        let request = VoucherRequest { id, payee: order.payee, amount: order.amount, max_fee };
        let peer = order.payee.to_address();
        // Only an ordinary accept tells whether the payee has lost its history too (S10).
        if order.invoice_id.is_none()
            && payer.get_history_state(scope, id) == crate::HistoryState::Lost
            || !self.reservations.iter_with(peer).any(|it| it.can_pay(&request))
        {
            return false;
        }
        if !self.queues.contains_key(&peer) {
            // The payee may be in reach just now, so what holds up this payment is repeated at once.
            for reservation in self.reservations.iter_with(peer).filter(|it| it.can_pay(&request)) {
                self.retransmit(scope.services, reservation.get_key());
            }
        }
        self.queues.entry(peer).or_default().push_back(request);
        true
    }

    /// Aborts the vouchers of payments that are no longer pending, and offers those that are next.
    pub fn offer_vouchers(&mut self, scope: &mut Scope<'_>, payer: &Payer) {
        self.offers.retain(|_, live| payer.get_pending_order(live.request.id).is_some());
        let mut queues = std::mem::take(&mut self.queues);
        queues.retain(|_, queue| {
            while queue.front().is_some_and(|request| self.offer_voucher(scope, payer, *request)) {
                queue.pop_front();
            }
            !queue.is_empty()
        });
        self.queues = queues;
    }

    /// Returns `false` if `request` must wait for an earlier voucher.
    fn offer_voucher(
        &mut self,
        scope: &mut Scope<'_>,
        payer: &Payer,
        request: VoucherRequest,
    ) -> bool {
        if payer.get_pending_order(request.id).is_none() {
            return true;
        }
        let suitable = self.reservations.iter_with(request.payee.to_address());
        let suitable = suitable.filter(|reservation| reservation.can_pay(&request));
        // The smallest remainder is used up first, so that the others still cover large payments.
        let chosen = suitable.min_by_key(|it| {
            (self.expects_answer(it), it.condition.capacity.saturating_sub(it.get_total()))
        });
        let Some(reservation) = chosen else {
            scope.services.outbox.push(Effect::VoucherFailed { id: request.id, cause: None });
            return true;
        };
        if self.expects_answer(reservation) {
            return false;
        }
        let (terms, secret) = payer.draw_attempt(scope, request.id);
        let (total, _) = reservation.price_voucher(terms.amount).expect("the reservation can pay");
        let condition = &reservation.condition;
        let offer = VoucherOffer::sign(&scope.services.identity, condition, total, &terms);
        scope.services.trace_voucher(condition, &offer);
        self.offers.insert(reservation.get_key(), LiveOffer { offer, secret, request });
        self.send(scope.services, reservation, reservation.get_total(), Vec::new());
        true
    }

    /// Aborts the uncommitted voucher of the reservation `key`. Its payment is next in turn.
    pub(super) fn requeue_offer(&mut self, key: ReservationKey) {
        if let Some(live) = self.offers.remove(&key) {
            self.queues.entry(key.peer).or_default().push_front(live.request);
        }
    }

    /// Commits the live voucher of the open `reservation` if it is `accepted` in time (P5).
    pub(super) fn commit_offer(
        &mut self,
        scope: &mut Scope<'_>,
        payer: &mut Payer,
        reservation: &mut Reservation,
        accepted: &[SecretHash],
    ) {
        let key = reservation.get_key();
        if !self.offers.get(&key).is_some_and(|live| accepted.contains(&live.offer.hash)) {
            return;
        }
        let LiveOffer { offer, secret, .. } = self.offers.remove(&key).expect("the offer is live");
        let (total, fee) = reservation.price_voucher(offer.amount).expect("the offer fits");
        assert_eq!(total, offer.total, "a live voucher follows the highest claim");
        assert!(reservation.commit.is_none(), "no voucher is offered beside a committed one");
        if payer.commit_voucher(
            scope,
            offer.payment_id,
            secret,
            Path { part_count: 1, fee, ..reservation.path.clone() },
        ) {
            reservation.commit = Some(VoucherCommit { offer, secret });
        }
    }

    /// Leaves to ordinary attempts what the beneficiary of the open `reservation` does not take.
    pub(super) fn handle_rejection(
        &mut self,
        scope: &mut Scope<'_>,
        reservation: &Reservation,
        status: BeneficiaryStatus,
        decision: Option<(SecretHash, VoucherDecision)>,
    ) {
        let key = reservation.get_key();
        if let Some((hash, VoucherDecision::Rejected(cause))) = decision
            && self.offers.get(&key).is_some_and(|live| live.offer.hash == hash)
        {
            self.fail_offer(scope, key, Some(cause));
        }
        if status == BeneficiaryStatus::Resuming {
            self.fail_offer(scope, key, None);
            self.fail_queue(scope, key.peer);
        }
    }

    fn fail_offer(
        &mut self,
        scope: &mut Scope<'_>,
        key: ReservationKey,
        cause: Option<ReleaseCause>,
    ) {
        if let Some(live) = self.offers.remove(&key) {
            scope.services.outbox.push(Effect::VoucherFailed { id: live.request.id, cause });
        }
    }

    fn fail_queue(&mut self, scope: &mut Scope<'_>, payee: Address) {
        for request in self.queues.remove(&payee).unwrap_or_default() {
            scope.services.outbox.push(Effect::VoucherFailed { id: request.id, cause: None });
        }
    }
}
