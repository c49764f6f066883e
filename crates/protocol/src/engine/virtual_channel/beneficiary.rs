//! The beneficiary of virtual channels: it accepts funding locks, redeems its claims and ends the
//! locks (V2, V6, V7).

mod filings;
mod hub;
mod receipts;
mod requests;
mod vouchers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshpay_base::{Address, Instant, Timestamp};
use minicbor::{Decode, Encode};

use super::filed_commits::QueryCursor;
use super::locks::KnownFundingLock;
use super::table::{ReservationRecord, ReservationTable};
use crate::amount::Amount;
use crate::channel::FundingStep;
use crate::codec::embedded;
use crate::engine::channel_set::ChannelSet;
use crate::engine::payee::{Payee, get_history_state};
use crate::engine::recovery::history_verifier::Source;
use crate::engine::{Defect, Effect, Scope, Services, Topic};
use crate::funding::{
    FundingClaim, FundingCondition, FundingEntry, OpenedCondition, get_claim_total,
};
use crate::keys::NodeKey;
use crate::limits::{OFF_LEDGER_MARGIN, UNREQUESTED_END_DELAY};
use crate::lock::{ChannelId, LockReference, ReleaseCause};
use crate::message::{
    BeneficiaryMessage, BeneficiaryStatus, CompactCondition, FunderMessage, HighestClaim, Message,
    VoucherOffer,
};
use crate::reservation::{ReservationId, ReservationKey, ReservationPhase, ReservationView};
use crate::route::RoutedLock;
use crate::store::{Key, StoreError};
use crate::terms::{Receipt, SecretHash};

/// The refused vouchers in a row after which the beneficiary accepts no more, and asks for the close.
const MAX_REFUSED_COUNT: usize = 64;

/// The virtual channels that pay this node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Beneficiary {
    reservations: ReservationTable<IncomingReservation>,
    /// The virtual channels whose funder has not answered in this boot, each with the total that the
    /// store held (V13).
    queries: BTreeMap<ReservationKey, Amount>,
    /// The virtual channels whose locks have ended, and that stay active only for their query (V15).
    ended: BTreeSet<ReservationKey>,
    /// The requests that wait for a last hop or for a claim (V3).
    deferred_requests: BTreeMap<ReservationKey, FunderMessage>,
    /// The claims of commits that arrived within the margin of their claim expiry. Each is shown only to
    /// the ledger, and its voucher is paid when the ledger returns it (V14).
    provisional_claims: BTreeMap<ReservationKey, Arc<FundingClaim>>,
    filing_queries: QueryCursor,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
struct IncomingReservation {
    #[n(0)]
    condition: OpenedCondition,
    #[cbor(n(1), with = "minicbor::bytes")]
    funder_locator: Vec<u8>,
    /// The channel on which the first funding lock arrived.
    #[n(2)]
    last_hop: ChannelId,
    /// The ledger's time from which the locks end without the funder's request (V14).
    #[n(3)]
    unrequested_end_time: Timestamp,
    /// It only advances, and at most to [`BeneficiaryStatus::Closed`].
    #[n(4)]
    status: BeneficiaryStatus,
    /// The highest claim.
    #[cbor(n(5), with = "embedded")]
    claim: Option<Arc<FundingClaim>>,
    /// The accepted vouchers. Each directly follows `claim`, and holds its invoice.
    #[n(6)]
    holds: Vec<VoucherOffer>,
    /// The vouchers since `claim` that were aborted or refused.
    #[n(7)]
    refused: Vec<SecretHash>,
    /// The voucher since `claim` whose claim this node has signed for the ledger (V14).
    #[n(8)]
    provisional_voucher: Option<SecretHash>,
    /// The index of the lock on `last_hop`, if this store has it from a state that the offerer filed (V14).
    #[n(9)]
    filed_index: Option<u64>,
    /// The funder's commit, until it is decided (S12b).
    #[n(10)]
    deferred_commit: Option<requests::DeferredCommit>,
    /// Whether the channel of a funding lock takes no more locks. Each boot derives it anew.
    #[cbor(skip)]
    is_last_hop_closing: bool,
}

impl ReservationRecord for IncomingReservation {
    const ACTIVE_KEY: fn(ReservationKey) -> Key = Key::IncomingReservation;
    const FINISHED_KEY: fn(ReservationKey) -> Key = Key::FinishedIncomingReservation;

    fn get_key(&self) -> ReservationKey {
        ReservationKey::at_beneficiary(&self.condition)
    }

    fn get_condition(&self) -> &FundingCondition {
        &self.condition
    }

    fn get_claim(&self) -> Option<&Arc<FundingClaim>> {
        self.claim.as_ref()
    }
}

impl IncomingReservation {
    fn get_total(&self) -> Amount {
        get_claim_total(self.claim.as_ref())
    }

    fn advance_status(&mut self, status: BeneficiaryStatus) {
        self.status = self.status.max(status);
    }

    /// The last-hop locks of this virtual channel that hold exactly its capacity, open or ended.
    fn iter_locks<'a>(
        &'a self,
        channels: &'a ChannelSet,
    ) -> impl Iterator<Item = KnownFundingLock<'a>> {
        channels.iter_funding_locks(&self.condition).filter(|known| {
            let lock = &known.entry.lock;
            let identity = &channels[known.location.channel].identity;
            !known.is_outgoing
                && lock.get_next_hop(identity).is_none()
                && lock.amount == lock.condition.capacity
        })
    }

    /// Whether this boot knows that a last hop still holds the funding lock (V3).
    fn is_caught_up(&self, channels: &ChannelSet) -> bool {
        self.iter_locks(channels).any(|known| channels.is_caught_up(known.location.channel))
    }

    fn find_open_lock(&self, channels: &ChannelSet) -> Option<LockReference> {
        let open = self.iter_locks(channels).find(|known| !known.entry.is_ended);
        open.map(|known| known.location).or_else(|| self.find_filed_lock(channels))
    }

    /// The lock that only a filed state shows, until a resume or the outcome replaces that state (V14).
    fn find_filed_lock(&self, channels: &ChannelSet) -> Option<LockReference> {
        let location = LockReference { channel: self.last_hop, index: self.filed_index? };
        let is_replaced = channels.get(self.last_hop).is_none()
            || channels.is_caught_up(self.last_hop)
            || self.iter_locks(channels).next().is_some();
        (!is_replaced).then_some(location)
    }

    /// Whether the claim expiry may precede the next ledger sync.
    fn is_expiring(&self, services: &Services) -> bool {
        self.condition.get_claim_expiry() <= services.clock.get_signed_time() + OFF_LEDGER_MARGIN
    }

    /// Whether the ledger may hold the claim of an accepted voucher until a last hop is paid out (V14).
    /// That may be the last hop of another draw, whatever this one's state.
    fn may_have_held_claim(&self, scope: &Scope<'_>) -> bool {
        let is_unknown = self.is_expiring(scope.services) && !self.is_caught_up(scope.channels);
        self.holds.iter().any(|offer| {
            is_unknown
                || self.provisional_voucher == Some(offer.hash) && !offer.other_draws.is_empty()
        })
    }

    /// Whether the ledger may hold the claim of the accepted voucher with `hash`.
    fn awaits_payout_of(&self, scope: &Scope<'_>, hash: SecretHash) -> bool {
        self.may_have_held_claim(scope) && self.holds.iter().any(|offer| offer.hash == hash)
    }

    /// Keeps the valid `claim` if it is the highest. Unless it pays an accepted voucher,
    /// this node has lost the record of some payment.
    fn adopt_claim(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        claim: Arc<FundingClaim>,
    ) -> Result<(), StoreError> {
        if claim.get_total() <= self.get_total() {
            return Ok(());
        }
        let condition = &self.condition;
        let accepted = claim.as_direct().and_then(|claim| {
            let offer = self.holds.iter().find(|it| it.to_voucher(condition) == claim.voucher)?;
            Some((offer, claim.proof.receipt))
        });
        match accepted {
            Some((offer, signature)) => {
                let terms = offer.to_terms(condition);
                payee.confirm_payment(scope, Receipt { terms, signature })?;
            }
            // The funder alone can make such a claim from any receipt, and none follows a bound one.
            None if !claim.is_bound() && self.claim.as_ref().is_some_and(|it| it.is_bound()) => {}
            // A hub channel pays other nodes, and its resume shows what the store lacks.
            None if condition.is_routable() => {}
            None => scope.services.record_history_loss(Source::Funder(self.get_key())),
        }
        self.set_claim(payee, claim);
        Ok(())
    }

    fn set_claim(&mut self, payee: &mut Payee, claim: Arc<FundingClaim>) {
        self.claim = Some(claim);
        // The total of each earlier voucher is now too low for a commit to pass (V5).
        self.release_holds(payee, |_| true);
        self.refused.clear();
        self.provisional_voucher = None;
    }

    /// Makes sure that no commit of the voucher `hash` is ever paid (V13).
    fn refuse_voucher(&mut self, payee: &mut Payee, hash: SecretHash) {
        let is_held = self.holds.iter().any(|offer| offer.hash == hash);
        self.release_holds(payee, |other| *other == hash);
        if !self.refused.contains(&hash) && (is_held || self.refused.len() < MAX_REFUSED_COUNT) {
            self.refused.push(hash);
        }
        if self.refused.len() >= MAX_REFUSED_COUNT {
            self.advance_status(BeneficiaryStatus::CloseRequested);
        }
    }

    fn release_holds(&mut self, payee: &mut Payee, is_released: impl Fn(&SecretHash) -> bool) {
        for offer in self.holds.extract_if(.., |offer| is_released(&offer.hash)) {
            payee.set_voucher_hold(&offer.to_terms(&self.condition), false);
        }
    }

    fn has_closing_channel(&self, channels: &ChannelSet) -> bool {
        self.iter_locks(channels).any(|known| !channels[known.location.channel].accepts_locks())
    }

    /// Asks for the close from the expiry on, or when a last hop closes (V7).
    fn follow_last_hops(&mut self, scope: &Scope<'_>) {
        let (clock, expiry) = (&scope.services.clock, self.condition.expiry);
        // An old channel list may lack the last hop (S9).
        let is_gone = self.iter_locks(scope.channels).next().is_none()
            && self.find_filed_lock(scope.channels).is_none()
            && scope.channels.get(self.last_hop).is_some();
        self.is_last_hop_closing = self.has_closing_channel(scope.channels);
        if is_gone {
            self.advance_status(BeneficiaryStatus::Closed);
        } else if self.is_last_hop_closing || expiry <= clock.get_time(scope.now) {
            self.advance_status(BeneficiaryStatus::CloseRequested);
        }
    }

    /// Queues the highest claim for each open lock, and its end once the channel is closed. Returns
    /// whether any lock is open.
    fn redeem_locks(&self, channels: &mut ChannelSet) -> bool {
        let open = self.iter_locks(channels).filter(|known| !known.entry.is_ended);
        let locations = Vec::from_iter(open.map(|known| known.location));
        for location in &locations {
            if self.status == BeneficiaryStatus::Closed {
                channels.end_funding_lock(*location, &self.condition, self.claim.clone(), None);
            } else if let Some(claim) = &self.claim {
                channels.redeem_funding_lock(*location, &self.condition, claim.clone());
            }
        }
        !locations.is_empty()
    }

    fn describe(&self, channels: &ChannelSet) -> ReservationView {
        let (FundingCondition { id, capacity, expiry, .. }, peer) =
            (*self.condition, self.condition.funder);
        let entries = Vec::from_iter(self.iter_locks(channels).map(|known| known.entry));
        let phase = match self.status {
            _ if self.find_open_lock(channels).is_none() => ReservationPhase::Closed,
            BeneficiaryStatus::Accepted | BeneficiaryStatus::Open => ReservationPhase::Open,
            _ => ReservationPhase::Closing,
        };
        ReservationView {
            id: id.to_reservation_id(),
            is_outgoing: false,
            is_routable: self.condition.is_routable(),
            peer,
            capacity,
            paid: self.compute_paid(channels),
            redeemed: entries.iter().map(|it| it.get_total()).max().unwrap_or(self.get_total()),
            locked: entries.iter().map(|entry| entry.get_locked_amount()).sum(),
            expiry,
            phase,
            path: None,
        }
    }
}

impl Beneficiary {
    pub fn load(scope: &mut Scope<'_>, payee: &mut Payee) -> Result<Self, StoreError> {
        let mut reservations = ReservationTable::<IncomingReservation>::load(scope)?;
        let closing = reservations.iter().filter(|it| it.has_closing_channel(scope.channels));
        for old in Vec::from_iter(closing.cloned()) {
            reservations.put(
                scope,
                IncomingReservation { is_last_hop_closing: true, ..old },
                false,
            );
        }
        // A hub only repeats what its funders have not answered (H5).
        let (routable, direct): (Vec<_>, Vec<_>) =
            reservations.iter().partition(|it| it.condition.is_routable());
        let routable_keys = Vec::from_iter(routable.iter().map(|it| it.get_key()));
        let totals = Vec::from_iter(direct.iter().map(|it| (it.get_key(), it.get_total())));
        for reservation in reservations.iter() {
            for offer in &reservation.holds {
                payee.set_voucher_hold(&offer.to_terms(&reservation.condition), true);
            }
        }
        let deferred_requests = (reservations.iter())
            .filter_map(|it| Some((it.get_key(), it.build_deferred_message()?)))
            .collect();
        let mut beneficiary = Self { reservations, deferred_requests, ..Self::default() };
        for key in routable_keys {
            beneficiary.retransmit(scope.services, key);
        }
        for (key, total) in totals {
            let metadata = scope.services.get_reservation_metadata(key);
            if let Some(boot) = metadata.arrival_boot {
                let recovery_boot = metadata.recovery_boot.unwrap_or(boot);
                scope.services.history_verifier.set_arrival_boot(key, boot, recovery_boot);
            }
            let total = metadata.queried_total.unwrap_or(total);
            beneficiary.start_query(scope.services, key, total);
            beneficiary.retransmit(scope.services, key);
        }
        Ok(beneficiary)
    }

    /// Notes that an earlier boot may have taken vouchers beyond `stored_total` on `key` (V13).
    fn start_query(&mut self, services: &mut Services, key: ReservationKey, stored_total: Amount) {
        self.queries.insert(key, stored_total);
        services.history_verifier.expect_source(Source::Funder(key));
    }

    fn finish_query(&mut self, services: &mut Services, reservation: &IncomingReservation) {
        let key = reservation.get_key();
        if self.queries.remove(&key).is_some_and(|total| total < reservation.get_total()) {
            services.edit_reservation_metadata(key, |it| it.queried_total = None);
        }
        services.history_verifier.verify_source(Source::Funder(key));
    }

    /// Ends the query of the closed `reservation`, unless its funder has receipts to return (V15). No
    /// further voucher can be paid, so the history no longer waits for the funder in either case.
    fn close_query(&mut self, services: &mut Services, reservation: &IncomingReservation) {
        let key = reservation.get_key();
        let lacks_receipts = self.queries.get(&key).is_some_and(|it| *it < reservation.get_total());
        // One sync shows a claim that was filed just before its expiry, and the next one asks for its commit.
        let query_expiry = reservation.condition.get_claim_expiry() + 2 * OFF_LEDGER_MARGIN;
        if lacks_receipts && services.clock.get_signed_time() < query_expiry {
            services.history_verifier.verify_source(Source::Funder(key));
        } else {
            self.finish_query(services, reservation);
        }
    }

    /// The last hops of the open virtual channels that take no voucher yet (V3).
    pub fn list_awaited_peers(&self, channels: &ChannelSet) -> Vec<Address> {
        let open = self
            .reservations
            .iter()
            .filter(|it| it.status <= BeneficiaryStatus::Open && !it.condition.is_routable());
        let waiting = open.filter(|it| !it.is_caught_up(channels));
        let peers = waiting.filter_map(|it| Some(channels.get(it.last_hop)?.peer_address));
        Vec::from_iter(BTreeSet::from_iter(peers))
    }

    /// The virtual channels with an open funding lock.
    pub fn iter_views<'a>(
        &'a self,
        channels: &'a ChannelSet,
    ) -> impl Iterator<Item = ReservationView> {
        let unended = self.reservations.iter().filter(|it| !self.ended.contains(&it.get_key()));
        unended.map(|reservation| reservation.describe(channels))
    }

    /// The key of `peer`, if it has a reservation at this node.
    pub fn find_peer_key(&self, peer: Address) -> Option<NodeKey> {
        self.reservations.iter_with(peer).next().map(|it| it.condition.funder)
    }

    /// Acts on the arrival, recovery or change of the last-hop lock `entry` at `location` (V2).
    pub fn handle_lock_change(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        location: LockReference,
        (entry, step): (&FundingEntry, FundingStep),
    ) -> Result<(), StoreError> {
        let condition = entry.lock.condition;
        // Only a lock from before the upgrade may take vouchers that are not bound (V12).
        let is_allowed = condition.id.requires_binding() || step != FundingStep::Added;
        let terms = entry.lock.open_terms(&scope.services.identity);
        let Some((condition, funder_locator)) = terms.filter(|_| is_allowed) else {
            let reason = entry
                .lock
                .as_reports()
                .create_report(&scope.services.identity, ReleaseCause::InvalidTerms);
            scope.channels.end_funding_lock(location, &condition, None, Some(reason));
            return Ok(());
        };
        let old = self.reservations.find(scope, ReservationKey::at_beneficiary(&condition))?;
        let channel = &scope.channels[location.channel];
        let is_in_copy = channel.get_funding_set(channel.peer_side()).get(location.index).is_some();
        let mut new = old.clone().unwrap_or_else(|| IncomingReservation {
            condition,
            funder_locator,
            last_hop: location.channel,
            unrequested_end_time: condition.expiry + UNREQUESTED_END_DELAY,
            status: BeneficiaryStatus::Accepted,
            claim: None,
            holds: Vec::new(),
            refused: Vec::new(),
            provisional_voucher: None,
            filed_index: (step == FundingStep::Recovered && !is_in_copy).then_some(location.index),
            deferred_commit: None,
            is_last_hop_closing: false,
        });
        let (funder, mut sources) = (condition.funder.to_address(), Vec::new());
        if condition.is_routable() {
            new.sync_hub_channel(scope, step != FundingStep::Added);
        } else if old.is_none() && step != FundingStep::Added {
            sources = ReservationTable::list_finished_with(scope, funder)?;
            self.start_query(scope.services, new.get_key(), Amount::ZERO);
            // The previous resume showed every lock that a boot before it had seen.
            if let Some(boot) = scope.services.get_channel_metadata(location.channel).resumed_boot {
                let recovery_boot = scope.services.history_verifier.get_current_boot();
                scope.services.edit_reservation_metadata(new.get_key(), |metadata| {
                    metadata.arrival_boot = Some(boot);
                    metadata.recovery_boot = Some(recovery_boot);
                });
                scope.services.history_verifier.set_arrival_boot(
                    new.get_key(),
                    boot,
                    recovery_boot,
                );
            }
        } else if old.is_none() {
            let boot = scope.services.history_verifier.get_current_boot();
            scope
                .services
                .edit_reservation_metadata(new.get_key(), |it| it.arrival_boot = Some(boot));
        }
        if let Some(claim) = entry.claim.clone() {
            new.adopt_claim(scope, payee, claim)?;
        }
        if entry.is_ended {
            new.advance_status(BeneficiaryStatus::Closed);
        } else if old.is_none() && !is_admissible(scope, location, &condition, step) {
            new.advance_status(BeneficiaryStatus::CloseRequested);
        }
        sources.push(new.clone());
        self.apply_and_announce(scope, payee, old.as_ref(), new);
        self.complete_claims(scope, payee, funder, &sources)
    }

    /// Gives each virtual channel of `funder` what the claims of the active ones and of `sources` draw
    /// on it (V16).
    fn complete_claims(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        funder: Address,
        sources: &[IncomingReservation],
    ) -> Result<(), StoreError> {
        while let Some((old, claim)) = self.reservations.find_missing_claim(funder, sources) {
            let mut new = old.clone();
            new.adopt_claim(scope, payee, claim)?;
            self.apply_and_announce(scope, payee, Some(&old), new);
        }
        Ok(())
    }

    /// Asks the funder to close the reservation `id`. Returns whether it exists.
    pub fn close_reservation(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        id: ReservationId,
    ) -> bool {
        let matches =
            self.reservations.iter().filter(|it| it.condition.id.to_reservation_id() == id);
        let matches = Vec::from_iter(matches.cloned());
        for old in &matches {
            let mut new = old.clone();
            new.advance_status(BeneficiaryStatus::CloseRequested);
            self.apply(scope, payee, Some(old), &mut new);
            self.retransmit(scope.services, old.get_key());
        }
        !matches.is_empty()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.reservations.get_next_deadline()
    }

    pub fn handle_timeout(&mut self, scope: &mut Scope<'_>, payee: &mut Payee) {
        if self.reservations.poll_upkeep(scope.now.monotonic) {
            self.reconcile(scope, payee, None);
            self.reservations.defer_upkeep(scope, |it| {
                it.condition.is_routable() && it.status <= BeneficiaryStatus::Open
            });
        }
    }

    /// See [`ReservationTable::schedule_upkeep`].
    pub fn schedule_upkeep(&mut self, now: Instant) {
        self.reservations.schedule_upkeep(now);
    }

    /// Follows the time and the last hops, or only `last_hop`, where no event has told of a change.
    pub fn reconcile(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        last_hop: Option<ChannelId>,
    ) {
        let affected =
            self.reservations.iter().filter(|it| last_hop.is_none_or(|id| id == it.last_hop));
        for old in Vec::from_iter(affected.cloned()) {
            let mut new = old.clone();
            new.take_hub_claim(scope, true);
            self.apply_and_announce(scope, payee, Some(&old), new);
        }
    }

    /// Follows the last hop and the hub channel of the reservation `key`, if it is active.
    pub fn reconcile_reservation(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        key: ReservationKey,
    ) {
        if let Some(old) = self.reservations.get(key).cloned() {
            self.apply_and_announce(scope, payee, Some(&old), old.clone());
        }
    }

    /// Sends the funding accept, the query, the request to close or the accepts of the reservation
    /// `key` again. Returns `false` if the funder has answered them.
    pub fn retransmit(&self, services: &mut Services, key: ReservationKey) -> bool {
        let unanswered = self.reservations.get(key).filter(|it| self.expects_answer(it));
        if let Some(reservation) = unanswered {
            // A funder that answers a query with a lower total draws the claim.
            let is_idle =
                reservation.status == BeneficiaryStatus::Open && reservation.holds.is_empty();
            let known_total = if is_idle { reservation.get_total() } else { Amount::ZERO };
            self.send(services, reservation, self.make_message(services, reservation, known_total));
        }
        unanswered.is_some()
    }

    /// Whether the other end of the reservation `key` owes no answer.
    pub fn is_answered(&self, key: ReservationKey) -> bool {
        !self.reservations.get(key).is_some_and(|it| self.expects_answer(it))
    }

    fn expects_answer(&self, reservation: &IncomingReservation) -> bool {
        reservation.status.expects_answer()
            || !reservation.holds.is_empty()
            || self.queries.contains_key(&reservation.get_key())
    }

    /// This end's position, for a funder whose total is at least `known_total`.
    fn make_message(
        &self,
        services: &Services,
        reservation: &IncomingReservation,
        known_total: Amount,
    ) -> BeneficiaryMessage {
        BeneficiaryMessage {
            condition: CompactCondition::new(&reservation.condition),
            status: match reservation.status {
                BeneficiaryStatus::CloseRequested if reservation.is_last_hop_closing => {
                    BeneficiaryStatus::LastHopClosing
                }
                status => status,
            },
            claim: HighestClaim::new(reservation.claim.as_ref(), known_total),
            accepted: reservation.holds.iter().map(|offer| offer.hash).collect(),
            decision: None,
            echo: None,
            query: self.queries.get(&reservation.get_key()).copied(),
            history: get_history_state(services, reservation.condition.funder),
        }
    }

    fn send(
        &self,
        services: &mut Services,
        reservation: &IncomingReservation,
        message: BeneficiaryMessage,
    ) {
        let topic =
            self.expects_answer(reservation).then(|| Topic::Beneficiary(reservation.get_key()));
        let message = Message::Beneficiary(Box::new(message));
        services.send_to(reservation.condition.funder, &reservation.funder_locator, message, topic);
    }

    /// As [`apply`](Self::apply), and tells the funder of a new status that it must answer.
    fn apply_and_announce(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        old: Option<&IncomingReservation>,
        mut new: IncomingReservation,
    ) {
        self.apply(scope, payee, old, &mut new);
        if old.is_none_or(|old| old.status != new.status) {
            self.retransmit(scope.services, new.get_key());
        }
    }

    /// Draws the consequences of the last hops and of the time for `new`, redeems its claim, and
    /// stores it in place of `old`.
    fn apply(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        old: Option<&IncomingReservation>,
        new: &mut IncomingReservation,
    ) {
        new.follow_last_hops(scope);
        new.follow_hub_channel(scope);
        let is_closed = new.status == BeneficiaryStatus::Closed;
        if is_closed {
            new.release_holds(payee, |_| true);
            self.close_query(scope.services, new);
        }
        if let Some(total) = self.queries.get(&new.get_key())
            && new.get_total() > old.map_or(Amount::ZERO, IncomingReservation::get_total)
        {
            scope
                .services
                .edit_reservation_metadata(new.get_key(), |it| it.queried_total = Some(*total));
        }
        if (self.provisional_claims.get(&new.get_key())).is_some_and(|claim| {
            new.holds.iter().all(|offer| Some(offer.hash) != claim.get_voucher_hash())
        }) {
            self.provisional_claims.remove(&new.get_key());
        }
        assert!(new.get_total() <= new.condition.capacity, "no claim exceeds the capacity");
        if let Some(old) = old {
            assert!(old.status <= new.status, "a virtual channel's status only advances");
            assert!(
                old.get_total() <= new.get_total()
                    || scope.services.config.has_defect(Defect::AnyVoucherTotal),
                "the highest claim never falls"
            );
        }
        let has_open_lock = new.redeem_locks(scope.channels);
        let was_finished = old.is_some() && self.reservations.get(new.get_key()).is_none();
        let has_ended = is_closed && !has_open_lock;
        new.sync_hub_channel(scope, true);
        let is_finished = has_ended
            && !self.queries.contains_key(&new.get_key())
            && (!new.condition.is_routable() || new.is_end_countersigned(scope.channels));
        let had_ended = self.ended.remove(&new.get_key()) || was_finished;
        self.ended.extend((has_ended && !is_finished).then(|| new.get_key()));
        if old.is_none_or(|old| old.status != new.status) || has_ended != had_ended {
            scope.services.outbox.push(Effect::Reservation(Box::new(new.describe(scope.channels))));
        }
        if is_finished && !was_finished {
            scope.services.edit_reservation_metadata(new.get_key(), |metadata| {
                metadata.arrival_boot = None;
                metadata.recovery_boot = None;
            });
        }
        if old != Some(new) || is_finished != was_finished {
            self.reservations.put(scope, new.clone(), is_finished);
        }
    }
}

/// Whether this node takes vouchers on the funding lock at `location`, of which it has no record. If not,
/// it asks for the close (V2).
fn is_admissible(
    scope: &Scope<'_>,
    location: LockReference,
    condition: &OpenedCondition,
    step: FundingStep,
) -> bool {
    // The limits apply on arrival. A lost store has checked this lock, against the funds of that time.
    let verifier = &scope.services.history_verifier;
    let is_restored = step == FundingStep::Recovered
        && verifier.get_loss_boot() == Some(verifier.get_current_boot());
    // A funder may reserve any share of its own funds.
    let is_direct = condition.funder == scope.channels[location.channel].peer().key;
    let limits = &scope.services.config.funding;
    let is_within_limits = scope.check_expiry(condition).is_ok()
        && (is_direct || !scope.channels.is_funding_share_exceeded(limits, location));
    condition.id.requires_binding() && (is_restored || is_within_limits)
}
