//! The funder of virtual channels: it opens and closes them, and follows their first hop (V1, V6,
//! V7, V10).

mod answers;
mod hub;
mod messages;
mod returned_receipts;
mod vouchers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use meshpay_base::{Address, Instant, Timestamp};
use messages::Reply;
use minicbor::{Decode, Encode};
use vouchers::{LiveOffer, VoucherRequest};

use super::table::{ReservationRecord, ReservationTable};
use crate::amount::Amount;
use crate::blinding::End;
use crate::codec::embedded;
use crate::engine::channel_set::ChannelSet;
use crate::engine::payer::VoucherOutcome;
use crate::engine::recovery::history_verifier::{BootIndex, Source};
use crate::engine::{Defect, Effect, Scope, Services};
use crate::funding::{
    FundingClaim, FundingCondition, FundingEntry, FundingId, FundingLock, OpenedCondition,
    get_claim_total,
};
use crate::keys::{NodeKey, SharedSecret};
use crate::limits::{MAX_EXPIRY_DISTANCE, MAX_RESERVATION_COUNT};
use crate::lock::ReleaseCause;
use crate::message::CompactCondition;
use crate::message::VoucherCommit;
use crate::onion::RouteHop;
use crate::records::Path;
use crate::reservation::{
    ReservationId, ReservationKey, ReservationOrder, ReservationPhase, ReservationView,
};
use crate::route::{ReleaseReason, RoutedLock};
use crate::store::{Key, StoreError};
use crate::terms::PaymentId;

/// The upkeeps for which the first hop may lag before the beneficiary gets a reminder. The wait
/// doubles with each reminder.
const FIRST_REMINDER_UPKEEP_COUNT: u32 = 4;

/// A reservation gives up at most its lifetime divided by this, to share the expiry of an earlier one. That is
/// one day of [`MAX_EXPIRY_DISTANCE`].
const EXPIRY_REDUCTION_DIVISOR: u32 = 14;

/// The virtual channels that this node funds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Funder {
    reservations: ReservationTable<Reservation>,
    /// The vouchers that may still be committed, by the reservation that carries the offer. They are never stored (P2).
    offers: BTreeMap<ReservationKey, LiveOffer>,
    /// The payments that wait for their turn, by payee.
    queues: BTreeMap<Address, VecDeque<VoucherRequest>>,
    /// For how many upkeeps the first hop has not shown the highest claim, or the close.
    lag_counts: BTreeMap<ReservationKey, u32>,
    /// The secrets of the onions that this boot has sent, until their reservation has opened or failed.
    hop_secrets: BTreeMap<ReservationKey, Vec<SharedSecret>>,
    /// The reservations of an earlier boot whose beneficiary has not answered in this one (V13).
    queries: BTreeSet<ReservationKey>,
    unacknowledged_receipts: BTreeMap<PaymentId, returned_receipts::UnacknowledgedReceipt>,
    /// Whether [`Defect::UnrelatedDraws`] or [`Defect::LegacyReservations`] is set.
    allows_unrelated_draws: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
struct Reservation {
    #[n(0)]
    condition: OpenedCondition,
    #[n(1)]
    path: Path,
    #[cbor(n(2), with = "minicbor::bytes")]
    beneficiary_locator: Vec<u8>,
    #[n(3)]
    phase: Phase,
    /// The highest claim.
    #[cbor(n(4), with = "embedded")]
    claim: Option<Arc<FundingClaim>>,
    /// The committed voucher that has no receipt yet (V4).
    #[n(5)]
    commit: Option<VoucherCommit>,
    /// Whether the beneficiary refused `commit`.
    #[n(6)]
    is_commit_refused: bool,
    /// Whether the funding lock on the first hop has ended, or provably does not exist.
    #[n(7)]
    has_lock_ended: bool,
    /// The boot that opened the reservation. It is absent if the record was rebuilt from the lock, or is of format 5.
    #[n(8)]
    opening_boot: Option<BootIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Encode, Decode)]
#[cbor(flat)]
enum Phase {
    #[n(0)]
    Opening,
    #[n(1)]
    Open,
    /// No voucher is signed or committed any more, and the close request is repeated.
    #[n(2)]
    Closing,
    /// The beneficiary has answered the close request, or the lock has ended and its claim expiry has passed.
    #[n(3)]
    Closed,
}

impl ReservationRecord for Reservation {
    const ACTIVE_KEY: fn(ReservationKey) -> Key = Key::Reservation;
    const FINISHED_KEY: fn(ReservationKey) -> Key = Key::FinishedReservation;

    fn get_key(&self) -> ReservationKey {
        ReservationKey::at_funder(&self.condition)
    }

    fn get_condition(&self) -> &FundingCondition {
        &self.condition
    }

    fn get_claim(&self) -> Option<&Arc<FundingClaim>> {
        self.claim.as_ref()
    }
}

impl Reservation {
    /// The record of `lock`, which this node offers along `nodes`.
    fn new(lock: &FundingLock, condition: OpenedCondition, nodes: Vec<Address>) -> Self {
        let fee = lock.amount.saturating_sub(condition.capacity);
        Self {
            condition,
            path: Path {
                part_count: 1,
                parts: Vec::new(),
                nodes,
                fee,
                reservation: Some(condition.id.to_reservation_id()),
                hub_reservation: None,
            },
            beneficiary_locator: Vec::new(),
            phase: Phase::Opening,
            claim: None,
            commit: None,
            is_commit_refused: false,
            has_lock_ended: false,
            opening_boot: None,
        }
    }

    fn get_total(&self) -> Amount {
        get_claim_total(self.claim.as_ref())
    }

    /// What the first hop pays for `total` (V1).
    fn compute_payout(&self, total: Amount) -> Amount {
        let amount = [self.condition.capacity, self.path.fee].into_iter().sum();
        self.condition.compute_payout(amount, total)
    }

    fn close(&mut self) {
        self.phase = self.phase.max(Phase::Closing);
    }

    /// Whether no payment and no money depends on the record, and the beneficiary needs no claim.
    fn is_finished(&self) -> bool {
        self.has_lock_ended
            && self.commit.is_none()
            && (self.phase == Phase::Closed || self.claim.is_none() || self.condition.is_routable())
    }

    fn find_lock<'a>(&'a self, channels: &'a ChannelSet) -> Option<&'a FundingEntry> {
        let mut locks = channels.iter_funding_locks(&self.condition);
        let own = locks.find(|known| {
            known.is_outgoing && known.entry.lock.is_own(&channels[known.location.channel].identity)
        });
        own.map(|known| known.entry)
    }

    /// Whether the first hop has no funding lock, and never will.
    fn is_lock_absent(&self, scope: &mut Scope<'_>) -> bool {
        let (first_hop, fingerprint) = (self.path.nodes[0], (&*self.condition).into());
        let is_uncommitted = scope.channels.iter_with(first_hop).any(|channel| {
            channel
                .iter_uncommitted_funding_locks()
                .any(|lock| lock.condition == *self.condition && lock.is_own(&channel.identity))
        });
        !is_uncommitted && scope.channels.prove_absence(scope.services, first_hop, fingerprint)
    }

    fn get_public_phase(&self) -> ReservationPhase {
        match self.phase {
            _ if self.has_lock_ended => ReservationPhase::Closed,
            Phase::Opening => ReservationPhase::Opening,
            Phase::Open => ReservationPhase::Open,
            Phase::Closing | Phase::Closed => ReservationPhase::Closing,
        }
    }

    fn describe(&self, channels: &ChannelSet) -> ReservationView {
        let (FundingCondition { id, capacity, expiry, .. }, peer) =
            (*self.condition, self.condition.beneficiary);
        let (redeemed, locked) = match self.find_lock(channels) {
            Some(entry) => (entry.get_total(), entry.get_locked_amount()),
            None if self.has_lock_ended => (self.get_total(), Amount::ZERO),
            None => (Amount::ZERO, self.compute_payout(capacity)),
        };
        ReservationView {
            id: id.to_reservation_id(),
            is_outgoing: true,
            is_routable: self.condition.is_routable(),
            peer,
            capacity,
            paid: self.compute_paid(channels),
            redeemed,
            locked,
            expiry,
            phase: self.get_public_phase(),
            path: Some(self.path.clone()),
        }
    }
}

impl Funder {
    pub fn load(scope: &mut Scope<'_>) -> Result<Self, StoreError> {
        let reservations = ReservationTable::<Reservation>::load(scope)?;
        // The resume of a hub channel replaces the query, once the hub has accepted the reservation.
        let queried = reservations
            .iter()
            .filter(|it| !it.condition.is_routable() || it.phase == Phase::Opening);
        let queries = queried.map(Reservation::get_key).collect();
        // A crash may have dropped the event of the commit that started a reservation.
        for reservation in reservations.iter().filter(|it| it.phase == Phase::Opening) {
            scope.services.trace_reservation(&reservation.condition, &reservation.path);
        }
        let allows_unrelated_draws = scope.services.config.has_defect(Defect::UnrelatedDraws)
            || scope.services.config.has_defect(Defect::LegacyReservations);
        let mut funder = Self { reservations, queries, allows_unrelated_draws, ..Self::default() };
        for key in funder.queries.iter().copied() {
            scope.services.history_verifier.expect_source(Source::Beneficiary(key));
            funder.retransmit(scope.services, key);
        }
        funder.load_receipts(scope)?;
        Ok(funder)
    }

    fn finish_query(&mut self, services: &mut Services, key: ReservationKey) {
        self.queries.remove(&key);
        services.history_verifier.verify_source(Source::Beneficiary(key));
    }

    /// The reservations whose first hop has not ended.
    pub fn iter_views<'a>(
        &'a self,
        channels: &'a ChannelSet,
    ) -> impl Iterator<Item = ReservationView> {
        let unended = self.reservations.iter().filter(|reservation| !reservation.has_lock_ended);
        unended.map(|reservation| reservation.describe(channels))
    }

    /// The key of `peer`, if this node has a reservation there.
    pub fn find_peer_key(&self, peer: Address) -> Option<NodeKey> {
        self.reservations.iter_with(peer).next().map(|it| it.condition.beneficiary)
    }

    /// Offers a funding lock for `order` along `route`, which runs from the first hop to the
    /// beneficiary. If it is released later, [`Effect::FundingFailed`] follows.
    pub fn start_reservation(
        &mut self,
        scope: &mut Scope<'_>,
        order: &ReservationOrder,
        route: &[RouteHop],
    ) -> Result<(), ReleaseCause> {
        if self.reservations.iter().len() >= MAX_RESERVATION_COUNT {
            return Err(ReleaseCause::TooManyLocks);
        }
        let first_hop = route.first().ok_or(ReleaseCause::UnknownPeer)?.key.to_address();
        let pays_others = route.len() > 1 || order.is_routable;
        let channel = scope.channels.get_newest(first_hop);
        if pays_others && channel.is_some_and(|it| !scope.services.may_pay_others(it)) {
            return Err(ReleaseCause::UnknownPeer);
        }
        let fields = CompactCondition {
            id: match order.is_routable {
                true => FundingId::new_routable(order.id, scope.services.draw_random()),
                false if scope.services.config.has_defect(Defect::LegacyReservations) => {
                    FundingId::new_v4(order.id, scope.services.draw_random())
                }
                false => FundingId::new(order.id, scope.services.draw_random()),
            },
            capacity: order.capacity,
            expiry: self.choose_expiry(order, scope.services.clock.get_time(scope.now)),
        };
        let identity = &scope.services.identity;
        let condition = OpenedCondition::new(fields, identity, End::Payer, order.beneficiary)
            .ok_or(ReleaseCause::InvalidTerms)?;
        let (lock, hop_secrets) =
            FundingLock::new(identity, &condition, route, &order.funder_locator)
                .ok_or(ReleaseCause::InvalidTerms)?;
        let lock = Arc::new(lock);
        scope.offer_funding_lock(first_hop, lock.clone())?;
        let reservation = Reservation {
            beneficiary_locator: order.beneficiary_locator.clone(),
            opening_boot: Some(scope.services.history_verifier.get_current_boot()),
            ..Reservation::new(
                &lock,
                condition,
                route.iter().map(|hop| hop.key.to_address()).collect(),
            )
        };
        self.hop_secrets.insert(reservation.get_key(), hop_secrets);
        scope.services.trace_reservation(&condition, &reservation.path);
        reservation.sync_hub_channel(scope);
        self.reservations.put(scope, reservation, false);
        Ok(())
    }

    /// Returns the expiry for `order` at `time`. It is that of an earlier reservation for the beneficiary if
    /// that costs little of the lifetime, so that one voucher can draw on both over any last hops (V16c).
    fn choose_expiry(&self, order: &ReservationOrder, time: Timestamp) -> Timestamp {
        let lifetime = order.lifetime.min(MAX_EXPIRY_DISTANCE);
        let range = time + (lifetime - lifetime / EXPIRY_REDUCTION_DIVISOR)..=time + lifetime;
        let earlier = self.reservations.iter_with(order.beneficiary.to_address());
        // A routable reservation takes no voucher with draws.
        let earlier = earlier.filter(|it| !order.is_routable && !it.condition.is_routable());
        let expiries = earlier.filter(|it| it.phase <= Phase::Open).map(|it| it.condition.expiry);
        expiries.filter(|expiry| range.contains(expiry)).max().unwrap_or(time + lifetime)
    }

    /// Closes the reservation `id`, or repeats its close request. Returns whether it exists.
    pub fn close_reservation(
        &mut self,
        scope: &mut Scope<'_>,
        outcomes: &mut Vec<VoucherOutcome>,
        id: ReservationId,
    ) -> bool {
        let matches = self.reservations.iter().filter(|it| it.path.reservation == Some(id));
        let matches = Vec::from_iter(matches.cloned());
        for old in &matches {
            let mut reservation = Reservation { phase: Phase::Closing, ..old.clone() };
            reservation.has_lock_ended |=
                scope.channels.cancel_own_funding_lock(old.path.nodes[0], &old.condition);
            if !self.apply(scope, outcomes, old, reservation, None) {
                self.retransmit(scope.services, old.get_key());
            }
        }
        !matches.is_empty()
    }

    /// Acts on a change of this node's own funding lock `entry` on the channel with `first_hop`.
    /// `reason` is present if a node refused it.
    pub fn handle_lock_change(
        &mut self,
        scope: &mut Scope<'_>,
        outcomes: &mut Vec<VoucherOutcome>,
        (first_hop, entry): (Address, &FundingEntry),
        reason: Option<ReleaseReason>,
    ) -> Result<(), StoreError> {
        let Some((condition, nodes)) =
            entry.lock.open_own_route(&scope.services.identity, first_hop)
        else {
            return Ok(());
        };
        let key = ReservationKey::at_funder(&condition);
        // An earlier boot may have paid on a virtual channel of which there is no record (V7).
        let old = (self.reservations.find(scope, key)?)
            .unwrap_or_else(|| Reservation::new(&entry.lock, condition, nodes));
        let mut reservation = Reservation { has_lock_ended: entry.is_ended, ..old.clone() };
        if self.reservations.get(key).is_none() {
            reservation.close();
        }
        if let Some(claim) = &entry.claim {
            reservation.adopt_claim(scope, outcomes, claim);
        }
        let (identity, reports) = (&scope.services.identity, entry.lock.as_reports());
        let hop_secrets = self.hop_secrets.get(&key).map_or(&[][..], Vec::as_slice);
        let refusal = reason.map(|it| {
            reports.open_report(identity, hop_secrets, reports.wrap_report(identity, it))
        });
        self.apply(scope, outcomes, &old, reservation, refusal);
        Ok(())
    }

    /// Acts on the withdrawal of this node's own funding lock with `condition`, which was never signed.
    pub fn handle_withdrawal(
        &mut self,
        scope: &mut Scope<'_>,
        outcomes: &mut Vec<VoucherOutcome>,
        condition: &FundingCondition,
        cause: ReleaseCause,
    ) {
        let old = self.reservations.iter().find(|it| *it.condition == *condition).cloned();
        if let Some(old) = old {
            let reservation = Reservation { has_lock_ended: true, ..old.clone() };
            self.apply(scope, outcomes, &old, reservation, Some((0, cause)));
        }
    }

    /// Follows the first hops, after a resume, a fence or a close.
    pub fn reconcile(&mut self, scope: &mut Scope<'_>, outcomes: &mut Vec<VoucherOutcome>) {
        for key in Vec::from_iter(self.reservations.iter().map(Reservation::get_key)) {
            self.reconcile_reservation(scope, outcomes, key);
        }
    }

    /// Follows the first hop and the hub channel of the reservation `key`, if it is active.
    pub fn reconcile_reservation(
        &mut self,
        scope: &mut Scope<'_>,
        outcomes: &mut Vec<VoucherOutcome>,
        key: ReservationKey,
    ) {
        if let Some(old) = self.reservations.get(key).cloned() {
            self.apply(scope, outcomes, &old, old.clone(), None);
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.reservations.get_next_deadline()
    }

    /// See [`ReservationTable::schedule_upkeep`].
    pub fn schedule_upkeep(&mut self, now: Instant) {
        self.reservations.schedule_upkeep(now);
    }

    /// Closes what has expired, and reminds each beneficiary of a claim or a close that the first
    /// hop has not shown for long. It may have lost them with its disk (V6).
    pub fn handle_timeout(&mut self, scope: &mut Scope<'_>, outcomes: &mut Vec<VoucherOutcome>) {
        if !self.reservations.poll_upkeep(scope.now.monotonic) {
            return;
        }
        self.reconcile(scope, outcomes);
        let previous_counts = std::mem::take(&mut self.lag_counts);
        for reservation in self.reservations.iter() {
            let is_lagging = reservation.find_lock(scope.channels).is_some_and(|entry| {
                !entry.is_ended
                    && (entry.get_total() < reservation.compute_paid(scope.channels)
                        || reservation.phase == Phase::Closed
                        || reservation.phase == Phase::Closing
                            && reservation.condition.is_routable())
            });
            if is_lagging {
                let key = reservation.get_key();
                let count = previous_counts.get(&key).map_or(1, |count| count + 1);
                self.lag_counts.insert(key, count);
                if count >= FIRST_REMINDER_UPKEEP_COUNT && count.is_power_of_two() {
                    match reservation.find_hub_channel(scope.channels).map(|channel| channel.id) {
                        Some(id) => scope.channels.repeat_hub_update(id),
                        None => self.send(scope.services, reservation, Reply::default()),
                    }
                }
            }
        }
        self.reservations.defer_upkeep(scope, |it| {
            it.condition.is_routable()
                && it.phase == Phase::Open
                && !self.lag_counts.contains_key(&it.get_key())
        });
    }

    /// Draws the consequences of the first hop and of the time for `new`, and stores it in place of
    /// `old`. `refusal` is the hop index and the cause of a refused lock. Returns whether it has just started to close, which sends the close request.
    fn apply(
        &mut self,
        scope: &mut Scope<'_>,
        outcomes: &mut Vec<VoucherOutcome>,
        old: &Reservation,
        mut new: Reservation,
        refusal: Option<(usize, ReleaseCause)>,
    ) -> bool {
        new.follow_first_hop(scope, outcomes);
        new.sync_hub_channel(scope);
        let failed_commit = new.take_failed_commit(scope.services);
        if new == *old {
            return false;
        }
        assert!(new.get_total() >= old.get_total(), "the highest claim never falls");
        assert!(
            new.phase >= old.phase.min(Phase::Closing),
            "a closed virtual channel stays closed"
        );
        if new.phase != Phase::Open || new.get_total() != old.get_total() {
            self.requeue_offer(&new);
        }
        if new.get_public_phase() != old.get_public_phase() {
            let view = Box::new(new.describe(scope.channels));
            let is_unaccepted = old.phase == Phase::Opening && new.claim.is_none();
            scope.services.outbox.push(if is_unaccepted && new.has_lock_ended {
                let (hop_index, cause) = refusal.unwrap_or((0, ReleaseCause::Restarted));
                let hop_index = hop_index.min(old.path.nodes.len());
                Effect::FundingFailed { view, hop_index, cause }
            } else {
                Effect::Reservation(view)
            });
        }
        if new.get_public_phase() != ReservationPhase::Opening {
            self.hop_secrets.remove(&new.get_key());
        }
        if new.has_lock_ended && !old.has_lock_ended {
            let is_paid = new.find_unpaid_claim(scope.channels).is_none();
            if !is_paid {
                let id = new.condition.id.to_reservation_id();
                scope.services.outbox.put(Key::UnpaidReservation(id), &());
            }
            self.update_queued_receipts(scope.services, &new, is_paid);
        }
        let is_finished = new.is_finished();
        let starts_closing = new.phase == Phase::Closing && old.phase != new.phase && !is_finished;
        if starts_closing && !new.condition.is_routable() {
            self.send(scope.services, &new, Reply::default());
        }
        if is_finished {
            self.finish_query(scope.services, new.get_key());
        }
        let peer = new.get_key().peer;
        self.reservations.put(scope, new.clone(), is_finished);
        if let Some((old, claim)) = self.reservations.find_missing_claim(peer, &[new]) {
            let mut new = old.clone();
            new.adopt_claim(scope, outcomes, &claim);
            self.apply(scope, outcomes, &old, new, None);
        }
        if let Some(commit) = failed_commit {
            self.fail_draw(scope, outcomes, peer, &commit.offer);
        }
        starts_closing
    }
}
