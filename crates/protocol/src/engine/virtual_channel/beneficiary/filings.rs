//! Asks the ledger for what absent funders have filed, and ends their locks with its answer (V14).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::Timestamp;

use super::{Beneficiary, IncomingReservation};
use crate::amount::Amount;
use crate::channel::FundingStep;
use crate::engine::channel_set::ChannelSet;
use crate::engine::payee::Payee;
use crate::engine::virtual_channel::MAX_QUERY_COUNT;
use crate::engine::virtual_channel::table::ReservationRecord;
use crate::engine::{Defect, Effect, Scope, Services};
use crate::funding::{FundingClose, FundingCondition, get_claim_total};
use crate::ledger::{AccountView, Action, ExpectedLock, FiledLock, FundingFilings};
use crate::limits::UNVERIFIED_END_DELAY;
use crate::lock::ChannelId;
use crate::message::{
    BeneficiaryStatus, CompactCondition, FunderMessage, FunderRequest, HighestClaim,
};
use crate::reservation::ReservationKey;
use crate::route::RoutedLock;
use crate::store::StoreError;

impl Beneficiary {
    /// Whether an answer of the ledger at `time` closes `reservation`, provided that the funder
    /// holds no higher claim.
    fn is_end_due(
        &self,
        channels: &ChannelSet,
        reservation: &IncomingReservation,
        time: Timestamp,
    ) -> bool {
        let end_time = reservation.unrequested_end_time;
        // The resume of a hub channel replaces the query (H8).
        let has_funder_answered = || {
            !self.queries.contains_key(&reservation.get_key())
                && reservation.find_hub_channel(channels).is_none_or(|it| it.is_resumed)
        };
        reservation.status != BeneficiaryStatus::Closed
            && end_time <= time
            && (end_time + UNVERIFIED_END_DELAY <= time || has_funder_answered())
    }

    /// Whether the funder of `reservation` holds no claim above `total`, by its answer in this boot or by
    /// its filed `close`. Otherwise a lost copy of the store may have signed one, so the lock stays open
    /// until its claim expiry.
    fn is_total_verified(
        &self,
        services: &Services,
        (reservation, total): (&IncomingReservation, Amount),
        close: Option<FundingClose>,
    ) -> bool {
        !self.queries.contains_key(&reservation.get_key())
            || close.is_some_and(|close| close.total <= total)
            || total == reservation.condition.capacity
            || services.config.has_defect(Defect::EndWithoutFunder)
    }

    /// The filings of the claims that count only once the ledger has them. Each draw of a voucher gets the
    /// commit by itself (V16), and the one with the lowest key files for all once they have.
    fn iter_filings(&self, channels: &ChannelSet) -> impl Iterator<Item = Action> {
        self.provisional_claims.iter().filter_map(move |(key, claim)| {
            let others = claim.get_other_draws().iter().map(|draw| draw.condition);
            let draws = others.chain([key.digest]).map(|digest| {
                let drawn = ReservationKey { digest, ..*key };
                let drawn_claim = (self.provisional_claims.get(&drawn)).filter(|it| {
                    it.get_voucher_hash() == claim.get_voucher_hash() && *key <= drawn
                })?;
                Some((self.reservations.get(drawn)?, drawn_claim))
            });
            let draws = draws.collect::<Option<Vec<_>>>()?;
            // A lost copy of the store may have ended a lock that this boot has not heard of (V3).
            let is_known = draws.iter().all(|(it, _)| it.is_caught_up(channels));
            let last_hops = draws.iter().filter(|_| !is_known).map(|(it, _)| {
                Some(ExpectedLock { location: it.find_open_lock(channels)?, total: it.get_total() })
            });
            Some(Action::FileAllClaims {
                claims: draws.iter().map(|&(it, claim)| (*it.condition, claim.clone())).collect(),
                last_hops: last_hops.collect::<Option<_>>()?,
            })
        })
    }

    /// The conditions of the virtual channels that are due to end at `time`, and then of those whose funder has
    /// not answered in this boot, or left an accept open past the expiry.
    fn list_queried_conditions(
        &self,
        channels: &ChannelSet,
        time: Timestamp,
    ) -> Vec<FundingCondition> {
        let due = self.reservations.iter().filter(|it| self.is_end_due(channels, it, time));
        let unanswered = self.reservations.iter().filter(|it| {
            self.queries.contains_key(&it.get_key())
                || !it.holds.is_empty() && it.condition.expiry <= time
        });
        let selected = due.chain(unanswered.filter(|it| !self.is_end_due(channels, it, time)));
        selected.map(|it| *it.condition).collect()
    }

    /// The queries for those conditions. They follow the filings whose effect they report.
    pub fn list_ledger_queries(&self, services: &Services, channels: &ChannelSet) -> Vec<Action> {
        let conditions = self.list_queried_conditions(channels, services.clock.get_signed_time());
        self.iter_filings(channels).chain(self.filing_queries.list_queries(conditions)).collect()
    }

    /// Creates the records of the locks in `view` that this store has lost, and requests the sync that asks for their commits.
    pub fn recover_filed_locks(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        view: &AccountView,
    ) -> Result<(), StoreError> {
        if scope.services.config.has_defect(Defect::IgnoreFiledLocks) {
            return Ok(());
        }
        for FiledLock { location, is_outgoing, entry } in &view.filed_locks {
            let identity = &scope.services.identity;
            if *is_outgoing
                || scope.channels.get(location.channel).is_none()
                || scope.channels.is_caught_up(location.channel)
                || entry.lock.get_next_hop(identity).is_some()
            {
                continue;
            }
            let Some((condition, _)) = entry.lock.open_terms(identity) else { continue };
            if self.reservations.find(scope, ReservationKey::at_beneficiary(&condition))?.is_none()
            {
                self.handle_lock_change(scope, payee, *location, (entry, FundingStep::Recovered))?;
                scope.services.outbox.push(Effect::LedgerSyncNeeded);
            }
        }
        Ok(())
    }

    /// The last hops that L4 closes for a lock which only a filed state shows, and those whose payout a held
    /// claim of an earlier release needs before their own margin (V16f).
    pub fn list_expiring_last_hops(&self, scope: &Scope<'_>) -> BTreeSet<ChannelId> {
        let expiring = self
            .reservations
            .iter()
            .filter(|it| it.status != BeneficiaryStatus::Closed && it.is_expiring(scope.services));
        let filed = expiring.filter_map(|it| it.find_filed_lock(scope.channels));
        let held = self.iter_filings(scope.channels).flat_map(|filing| match filing {
            Action::FileAllClaims { claims, last_hops }
                if claims.iter().any(|(condition, _)| condition.id.is_legacy())
                    && !scope.services.config.has_defect(Defect::NoHeldDrawClose) =>
            {
                last_hops
            }
            _ => Vec::new(),
        });
        filed.chain(held.map(|lock| lock.location)).map(|location| location.channel).collect()
    }

    /// Takes the filings in `view` as if each funder had sent them, with its close request if that is due.
    pub fn handle_filings(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        view: &AccountView,
    ) -> Result<(), StoreError> {
        let conditions = self.list_queried_conditions(scope.channels, view.time);
        let has_next_page = self.filing_queries.advance(
            &conditions,
            &view.funding_filings,
            (view.time, Duration::ZERO),
        );
        let mut waiting_count = 0;
        let mut sales = Vec::new();
        let keys = BTreeMap::from_iter(self.reservations.iter_keys().map(|key| (key.digest, key)));
        for filings in &view.funding_filings {
            let Some(&key) = keys.get(&filings.condition.to_digest()) else { continue };
            let Some(old) = self.reservations.get(key).cloned() else { continue };
            let mut new = old.clone();
            if old.condition.is_routable() {
                new.follow_hub_filings(
                    scope,
                    filings,
                    self.is_end_due(scope.channels, &old, view.time),
                );
                self.apply(scope, payee, Some(&old), &mut new);
            } else {
                self.apply_filings(scope, payee, &mut new, filings, view.time)?;
            }
            if new.status != old.status {
                self.retransmit(scope.services, key);
            }
            waiting_count += usize::from(self.is_end_due(scope.channels, &new, view.time));
            sales.extend(filings.commit.as_ref().map(|commit| (key, &commit.offer)));
        }
        for (key, offer) in sales {
            self.recover_sale(scope, payee, key, offer)?;
        }
        let due_count = self
            .reservations
            .iter()
            .filter(|it| self.is_end_due(scope.channels, it, view.time))
            .count();
        if has_next_page || conditions.len() <= MAX_QUERY_COUNT && waiting_count < due_count {
            scope.services.outbox.push(Effect::LedgerSyncNeeded);
        }
        Ok(())
    }

    /// Applies the `filings` that the ledger has returned at `time` to `new`, and stores it.
    fn apply_filings(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        new: &mut IncomingReservation,
        filings: &FundingFilings,
        time: Timestamp,
    ) -> Result<(), StoreError> {
        let (old, FundingFilings { condition, claim, commit, close, .. }) = (new.clone(), filings);
        let is_undecided =
            filings.find_undecided_offer().is_some_and(|it| it.total > old.get_total());
        let commit = commit.clone().filter(|_| is_undecided);
        let total = old.get_total().max(get_claim_total(claim.as_ref()));
        let is_verified = self.is_total_verified(scope.services, (&old, total), *close);
        let message = FunderMessage {
            condition: CompactCondition::new(condition),
            last_hop: None,
            claim: HighestClaim::new(claim.as_ref(), Amount::ZERO),
            aborted: Vec::new(),
            request: match is_verified && self.is_end_due(scope.channels, &old, time) {
                true => Some(FunderRequest::Close(commit)),
                false => commit.map(FunderRequest::Commit),
            },
            echo: None,
            has_query: false,
            may_lack_vouchers: false,
        };
        self.apply_message(scope, payee, &old, new, &message)?;
        // A commit that no channel can decide any more must not keep the lock open until L4.
        if is_verified
            && self.is_end_due(scope.channels, new, time)
            && !self.provisional_claims.contains_key(&old.get_key())
            && scope.channels.iter().all(|it| scope.channels.is_caught_up(it.id))
        {
            let message = FunderMessage { request: Some(FunderRequest::Close(None)), ..message };
            self.apply_message(scope, payee, &new.clone(), new, &message)?;
        }
        Ok(())
    }
}
