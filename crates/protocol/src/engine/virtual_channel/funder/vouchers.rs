//! Pays with vouchers: one at a time on each virtual channel (V4, V16).

use std::cmp::Reverse;
use std::collections::BTreeMap;

use meshpay_base::{Address, Timestamp};

use super::{Funder, Phase, Reply, Reservation};
use crate::amount::Amount;
use crate::engine::payer::Payer;
use crate::engine::virtual_channel::table::ReservationRecord;
use crate::engine::{Effect, Scope};
use crate::failure::{FailureReason, Party};
use crate::funding::Draw;
use crate::keys::NodeKey;
use crate::limits::MAX_DRAW_COUNT;
use crate::lock::ReleaseCause;
use crate::message::{BeneficiaryStatus, VoucherCommit, VoucherDecision, VoucherOffer};
use crate::records::{HistoryState, Path};
use crate::reservation::ReservationKey;
use crate::terms::{PaymentId, SecretHash};

/// A pending payment that is to be paid with a voucher.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct VoucherRequest {
    id: PaymentId,
    payee: NodeKey,
    amount: Amount,
    max_fee: Amount,
    /// The reservations of each of its vouchers that the payee has deferred (V3).
    deferred_draws: Vec<Vec<ReservationKey>>,
}

/// A voucher that is offered, and neither committed nor aborted.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct LiveOffer {
    /// Its secret is not revealed yet.
    commit: VoucherCommit,
    request: VoucherRequest,
    path: Path,
}

impl LiveOffer {
    pub fn get_offer(&self) -> &VoucherOffer {
        &self.commit.offer
    }
}

/// What one voucher would take from each reservation. The first carries the offer.
struct DrawPlan<'a>(Vec<(&'a Reservation, Amount)>);

impl<'a> DrawPlan<'a> {
    /// Returns the plan with the fewest draws on one of `groups`, and then with the smallest last remainder.
    fn new(groups: Vec<Vec<&'a Reservation>>, amount: Amount) -> Option<Self> {
        let plans = groups.into_iter().filter_map(|group| Self::from_group(group, amount));
        plans.min_by_key(|plan| (plan.0.len(), plan.0.last().map(|(it, _)| it.get_remainder())))
    }

    /// Takes `amount` from as few of `unused` as possible. The last draw is on the smallest
    /// remainder that covers it, so that the others still cover large payments.
    fn from_group(mut unused: Vec<&'a Reservation>, mut amount: Amount) -> Option<Self> {
        let mut draws = Vec::new();
        unused.sort_by_key(|it| it.get_remainder());
        while draws.len() < MAX_DRAW_COUNT {
            if let Some(last) = unused.iter().find(|it| it.get_remainder() >= amount) {
                draws.push((*last, amount));
                return Some(Self(draws));
            }
            let largest = unused.pop()?;
            draws.push((largest, largest.get_remainder()));
            amount = amount.saturating_sub(largest.get_remainder());
        }
        None
    }

    fn includes_all(&self, keys: &[ReservationKey]) -> bool {
        keys.iter().all(|key| self.0.iter().any(|(reservation, _)| reservation.get_key() == *key))
    }

    fn compute_fee(&self) -> Amount {
        self.0.iter().map(|(reservation, amount)| reservation.compute_fee(*amount)).sum()
    }
}

/// What the draws of one voucher have in common (V16c). A held claim needs the payout of every last hop before
/// the earliest claim expiry, and each last hop closes by the earliest expiry of its own locks (V14d).
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum DrawGroup {
    LastRelay(Option<Address>),
    Expiry(Timestamp),
}

impl Reservation {
    /// The relay before the beneficiary.
    fn find_last_relay(&self) -> Option<Address> {
        self.path.nodes.iter().nth_back(1).copied()
    }

    fn get_remainder(&self) -> Amount {
        self.condition.capacity.saturating_sub(self.get_total())
    }

    fn compute_next_total(&self, amount: Amount) -> Amount {
        self.get_total().checked_add(amount).expect("a draw is at most the remainder")
    }

    /// What the relays earn if `amount` of the remainder is paid.
    fn compute_fee(&self, amount: Amount) -> Amount {
        let [before, after] =
            [self.get_total(), self.compute_next_total(amount)].map(|it| self.compute_payout(it));
        after.saturating_sub(before).saturating_sub(amount)
    }
}

impl Funder {
    /// Lists the subsets of one payee's `reservations` on which one voucher may draw. They overlap.
    fn group_draws<'a>(
        &self,
        reservations: impl Iterator<Item = &'a Reservation>,
    ) -> Vec<Vec<&'a Reservation>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for reservation in reservations {
            let last_relay = reservation.find_last_relay().filter(|_| !self.allows_unrelated_draws);
            // The conditions of format 2 have other keys, so no voucher or receipt is valid for both kinds.
            let is_blinded = reservation.condition.blinding.is_some();
            for group in
                [DrawGroup::LastRelay(last_relay), DrawGroup::Expiry(reservation.condition.expiry)]
            {
                groups.entry((is_blinded, group)).or_default().push(reservation);
            }
        }
        groups.into_values().collect()
    }

    /// Yields the best fit for `amount`, and then each single reservation, since the best fit may have the
    /// most expensive route.
    fn iter_plans<'a, Candidates: Iterator<Item = &'a Reservation>>(
        &self,
        iter_candidates: impl Fn() -> Candidates,
        amount: Amount,
    ) -> impl Iterator<Item = DrawPlan<'a>> {
        let singles =
            iter_candidates().filter_map(move |it| DrawPlan::from_group(vec![it], amount));
        DrawPlan::new(self.group_draws(iter_candidates()), amount).into_iter().chain(singles)
    }

    fn iter_usable(&self, payee: NodeKey) -> impl Iterator<Item = &Reservation> {
        let reservations = self.reservations.iter_with(payee.to_address());
        reservations.filter(move |it| {
            it.phase == Phase::Open
                && it.condition.beneficiary == payee
                && !it.condition.is_routable()
        })
    }

    /// The most that one voucher can pay `payee`.
    pub fn get_voucher_limit(&self, payee: NodeKey, suspended_hops: &[Address]) -> Amount {
        let groups = self.group_draws(self.iter_unsuspended(payee, suspended_hops));
        let limits = groups.into_iter().map(|mut group| {
            group.sort_unstable_by_key(|it| Reverse(it.get_remainder()));
            group.into_iter().take(MAX_DRAW_COUNT).map(Reservation::get_remainder).sum::<Amount>()
        });
        limits.max().unwrap_or_default()
    }

    /// The fee of a voucher for `amount` to `payee`, and the last relay of the reservation that would
    /// carry its offer.
    pub fn quote_voucher(
        &self,
        payee: NodeKey,
        amount: Amount,
        max_fee: Amount,
        suspended_hops: &[Address],
    ) -> Option<(Amount, Option<Address>)> {
        let mut plans = self.iter_plans(|| self.iter_unsuspended(payee, suspended_hops), amount);
        let plan = plans.find(|plan| plan.compute_fee() <= max_fee)?;
        Some((plan.compute_fee(), plan.0.first()?.0.find_last_relay()))
    }

    fn iter_unsuspended(
        &self,
        payee: NodeKey,
        suspended_hops: &[Address],
    ) -> impl Iterator<Item = &Reservation> {
        self.iter_usable(payee)
            .filter(|it| it.find_last_relay().is_none_or(|relay| !suspended_hops.contains(&relay)))
    }

    /// The draws for `request`, with `only_idle` among the reservations that have no voucher under way.
    fn plan_draws(&self, request: &VoucherRequest, only_idle: bool) -> Option<DrawPlan<'_>> {
        let iter_candidates =
            || self.iter_usable(request.payee).filter(|it| !only_idle || self.is_idle(it));
        // The payee defers every reservation of a last hop, and does not say which one of a voucher's.
        let is_deferred = |it: &&Reservation| {
            request.deferred_draws.iter().any(|keys| keys.contains(&it.get_key()))
        };
        let alternatives = iter_candidates().filter(is_deferred).filter_map(|deferred| {
            let relay = deferred.find_last_relay();
            DrawPlan::new(
                self.group_draws(iter_candidates().filter(|it| it.find_last_relay() != relay)),
                request.amount,
            )
        });
        self.iter_plans(iter_candidates, request.amount).chain(alternatives).find(|plan| {
            plan.compute_fee() <= request.max_fee
                && !request.deferred_draws.iter().any(|keys| plan.includes_all(keys))
        })
    }

    fn is_idle(&self, reservation: &Reservation) -> bool {
        reservation.commit.is_none() && self.find_offer(reservation).is_none()
    }

    /// The key of the live voucher that draws on `reservation`.
    fn find_offer(&self, reservation: &Reservation) -> Option<ReservationKey> {
        let own_key = reservation.get_key();
        let mut offers = self.offers.iter().filter(|(key, _)| key.peer == own_key.peer);
        let found = offers.find(|(key, live)| {
            **key == own_key || live.get_offer().has_other_draw(&reservation.condition)
        });
        found.map(|(key, _)| *key)
    }

    /// Pays the pending payment `id` with a voucher, if the reservations cover it. Returns whether
    /// they do. Should that change, [`Effect::VoucherFailed`] follows.
    pub fn request_voucher(
        &mut self,
        scope: &mut Scope<'_>,
        payer: &Payer,
        id: PaymentId,
        max_fee: Amount,
    ) -> bool {
        let Some(order) = payer.get_pending_order(id) else { return false };
        let request = VoucherRequest {
            id,
            payee: order.payee,
            amount: order.amount,
            max_fee,
            deferred_draws: Vec::new(),
        };
        let peer = order.payee.to_address();
        if self.plan_draws(&request, false).is_none() {
            return false;
        }
        if !self.queues.contains_key(&peer) {
            // The payee may be in reach just now, so what holds up this payment is repeated at once.
            for reservation in self.iter_usable(request.payee).filter(|it| self.has_request(it)) {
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
            while queue.front().is_some_and(|request| self.offer_voucher(scope, payer, request)) {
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
        request: &VoucherRequest,
    ) -> bool {
        if payer.get_pending_order(request.id).is_none() {
            return true;
        }
        let Some(plan) = self.plan_draws(request, true) else {
            let is_covered = self.plan_draws(request, false).is_some();
            if !is_covered {
                scope.services.outbox.push(Effect::VoucherFailed { id: request.id, cause: None });
            }
            return !is_covered;
        };
        let draws = plan
            .0
            .iter()
            .map(|(it, amount)| Draw::new(&it.condition, it.compute_next_total(*amount)));
        let parts =
            plan.0.iter().map(|(it, amount)| it.path.to_part(*amount, it.compute_fee(*amount)));
        let (first, path) = (plan.0[0].0.clone(), Path::from_parts(parts.collect()));
        let attempt = payer.draw_attempt(scope, request.id, None);
        let identity = &scope.services.identity;
        let commit = VoucherCommit::sign(identity, &first.condition, draws.collect(), attempt);
        for (reservation, amount) in &plan.0 {
            let amounts = [*amount, reservation.compute_next_total(*amount)];
            scope.services.trace_voucher(&reservation.condition, &commit.offer, amounts);
        }
        self.offers.insert(first.get_key(), LiveOffer { commit, request: request.clone(), path });
        self.send_request(scope, &first);
        true
    }

    /// Sends the new request of `reservation`, without the claim that the beneficiary should have.
    fn send_request(&self, scope: &mut Scope<'_>, reservation: &Reservation) {
        let reply = Reply { known_total: reservation.get_total(), ..Reply::default() };
        self.send(scope.services, reservation, reply);
    }

    /// Aborts the uncommitted voucher that draws on `reservation`. Its payment is next in turn.
    pub(super) fn requeue_offer(&mut self, reservation: &Reservation) {
        if let Some(live) = self.find_offer(reservation).and_then(|key| self.offers.remove(&key)) {
            self.queues
                .entry(live.request.payee.to_address())
                .or_default()
                .push_front(live.request);
        }
    }

    /// Commits the live voucher of the open `reservation` if it is `accepted` in time (P5). Its other
    /// draws are stored in the same write, and each repeats the commit by itself (V16).
    pub(super) fn commit_offer(
        &mut self,
        scope: &mut Scope<'_>,
        payer: &mut Payer,
        reservation: &mut Reservation,
        accepted: &[SecretHash],
        payee_history: HistoryState,
    ) {
        let key = reservation.get_key();
        if !self.offers.get(&key).is_some_and(|live| accepted.contains(&live.get_offer().hash)) {
            return;
        }
        let LiveOffer { commit, path, request } =
            self.offers.remove(&key).expect("the offer is live");
        let preimage = commit.derive_preimage(&reservation.condition).expect("the secret is bound");
        payer.abandon_if_forgotten(scope, request.id, payee_history);
        if !payer.commit_voucher(scope, request.id, preimage, path) {
            return;
        }
        let mut drawn = vec![commit.offer.total.saturating_sub(reservation.get_total())];
        for draw in &commit.offer.other_draws {
            let other = self.reservations.get(ReservationKey { digest: draw.condition, ..key });
            let mut other = other.expect("a live voucher draws on open reservations").clone();
            let converted = commit.convert_to_condition(&reservation.condition, &other.condition);
            assert!(std::mem::replace(&mut other.commit, converted).is_none(), "the draw was idle");
            drawn.push(draw.total.saturating_sub(other.get_total()));
            self.send_request(scope, &other);
            self.reservations.put(scope, other, false);
        }
        assert_eq!(
            drawn.into_iter().sum::<Amount>(),
            request.amount,
            "the draws follow the highest claims"
        );
        assert!(
            reservation.commit.replace(commit).is_none(),
            "no voucher is offered beside a commit"
        );
    }

    /// Leaves to ordinary attempts what the beneficiary of the open `reservation` does not take.
    pub(super) fn handle_rejection(
        &mut self,
        scope: &mut Scope<'_>,
        payer: &mut Payer,
        reservation: &Reservation,
        status: BeneficiaryStatus,
        decision: Option<(SecretHash, VoucherDecision)>,
    ) {
        let key = reservation.get_key();
        if let Some((hash, decision)) = decision
            && let Some(live) = self.offers.get(&key).filter(|live| live.get_offer().hash == hash)
        {
            match decision {
                VoucherDecision::Rejected(cause) => self.fail_offer(scope, key, Some(cause)),
                VoucherDecision::Deferred { has_usable_channel } => {
                    let id = live.request.id;
                    let receiver = reservation.find_last_relay().map_or(Party::Payer, Party::Relay);
                    let cause = ReleaseCause::Unreachable;
                    payer.set_timeout_reason(
                        id,
                        FailureReason::HopFailed { sender: Party::Payee, receiver, cause },
                    );
                    if !self.replan_offer(key) && has_usable_channel {
                        // The voucher stays live, and races with the attempts (V10).
                        scope.services.outbox.push(Effect::VoucherFailed { id, cause: None });
                    }
                }
                _ => {}
            }
        }
        if status == BeneficiaryStatus::Resuming {
            self.fail_offer(scope, key, None);
            self.fail_queue(scope, key.peer);
        }
    }

    /// Aborts the deferred voucher at `key` if other idle reservations cover its payment, which is then
    /// next in turn. Returns whether they do.
    fn replan_offer(&mut self, key: ReservationKey) -> bool {
        let live = self.offers.remove(&key).expect("the offer is live");
        let mut request = live.request.clone();
        let others = live.get_offer().other_draws.iter();
        let others = others.map(|draw| ReservationKey { digest: draw.condition, ..key });
        request.deferred_draws.push(others.chain([key]).collect());
        let has_alternative = self.plan_draws(&request, true).is_some();
        if has_alternative {
            self.queues.entry(key.peer).or_default().push_front(request);
        } else {
            self.offers.insert(key, live);
        }
        has_alternative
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
