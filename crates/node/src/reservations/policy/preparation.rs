//! Starts a wallet's preparation for an outage, and describes its plan.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{Amount, NodeKey, ReservationPhase};

use super::funds::get_remainder;
use super::{Funds, Opening, ReservationPolicy};
use crate::api::PlannedReservation;

/// For this long after a preparation, each new listing changes the plan. A vendor lists itself once its
/// customers have prepared, which they may be doing at the same time.
const FOLLOW_UP_TIME: Duration = Duration::from_secs(900);
/// The next plan waits until the vendors have counted their customers. The wallets spread it, so that the
/// later ones learn from the listings which vendors have no room.
const MIN_FOLLOW_UP_DELAY: Duration = Duration::from_secs(10);
const FOLLOW_UP_SPREAD: Duration = Duration::from_secs(15);

/// Where a wallet would reserve, and how much.
#[derive(Debug)]
pub(crate) struct PreparationPlan {
    /// Each with the reservation that it adds, if any. The payees without room are last.
    pub reservations: Vec<(PlannedReservation, Option<Opening>)>,
    pub budget: Amount,
    /// What it leaves for the vendors and hubs that listings name later.
    pub vendor_budget: Amount,
}

impl ReservationPolicy {
    /// Adds `purchases` to the history, and plans for an outage. `old_payees`
    /// has the addresses that the record lacks. The caller opens the reservations, or discards the policy.
    /// Naming a payee in `purchases` overrides an earlier close there, as opening a reservation does.
    pub fn plan_preparation(
        &mut self,
        now: Instant,
        funds: &Funds,
        purchases: &[(Contact, Amount)],
        old_payees: Vec<Contact>,
    ) -> PreparationPlan {
        self.import_purchases(funds, purchases, old_payees);
        self.record_peers(funds);
        self.record.prepared_at = Some(funds.time);
        self.record.attempts.reset_delays();
        let follow_up_at = now + MIN_FOLLOW_UP_DELAY + self.compute_jitter(FOLLOW_UP_SPREAD);
        self.follow_up = Some(follow_up_at..now + FOLLOW_UP_TIME);
        self.paused_until = now;
        self.schedule_plan(follow_up_at);

        // The plan adds what would be missing even if every opening reservation succeeded.
        let mut opened_funds = funds.clone();
        for view in &mut opened_funds.reservations {
            if view.phase == ReservationPhase::Opening {
                view.phase = ReservationPhase::Open;
            }
        }
        let expects_listings =
            self.is_enabled() && self.record.directory.iter_others().next().is_none();
        let late_share = self.assume_late_share(funds.time);
        let mut plan = self.build_plan(&opened_funds, late_share, expects_listings);
        // The listings may never come, and the user must not be left with an empty plan.
        if plan.additions.is_empty() && funds.iter_automatic().next().is_none() {
            plan = self.build_plan(&opened_funds, late_share, false);
        }
        let openings = plan.additions.into_iter().map(|addition| addition.into_opening(true));
        let mut reservations = Vec::from_iter(openings.map(|opening| {
            let planned = self.describe_holdings(funds, opening.contact.key, opening.is_hub);
            (PlannedReservation { amount: opening.capacity, id: None, ..planned }, Some(opening))
        }));
        let added = reservations.iter().map(|(planned, _)| planned.amount).sum();
        let held = funds.reservations.iter().filter(|view| {
            let is_planned =
                view.id.get_tag().is_some() || self.record.history.has_paid(view.peer.to_address());
            is_planned && get_remainder(view) > Amount::ZERO
        });
        let unfunded = plan.unfunded.iter().filter(|it| {
            !it.is_speculative
                && !it.is_hub
                && funds.get_channel_balance(it.contact.key) == Amount::ZERO
        });
        let others = (held.map(|view| (view.peer, view.is_routable)))
            .chain(unfunded.map(|candidate| (candidate.contact.key, false)));
        for (payee, is_hub) in others {
            if reservations.iter().all(|(it, _)| (it.payee, it.is_hub) != (payee, is_hub)) {
                reservations.push((self.describe_holdings(funds, payee, is_hub), None));
            }
        }
        let room = self.compute_budget(funds).room.saturating_sub(added);
        let vendor_budget = if self.is_enabled() { room } else { Amount::ZERO };
        PreparationPlan { reservations, budget: self.get_total_budget(funds), vendor_budget }
    }

    fn import_purchases(
        &mut self,
        funds: &Funds,
        purchases: &[(Contact, Amount)],
        old_payees: Vec<Contact>,
    ) {
        let record = &mut self.record;
        let mut amounts = BTreeMap::<_, Vec<_>>::new();
        for (payee, amount) in purchases {
            amounts.entry(payee.key.to_address()).or_default().push(*amount);
        }
        for (address, amounts) in amounts {
            record.history.import_purchases(funds.time, address, &amounts);
            record.unblock_payee(address);
        }
        // Of several addresses of one payee the last counts, which has the newest routing hints.
        let contacts = (old_payees.iter().chain(record.iter_contacts()))
            .chain(purchases.iter().map(|(payee, _)| payee));
        let contacts = BTreeMap::from_iter(contacts.map(|contact| (contact.key, contact.clone())));
        let mut contacts = Vec::from_iter(contacts.into_values());
        contacts.retain(|contact| record.history.has_paid(contact.key.to_address()));
        // The record keeps those that it was given last.
        contacts.sort_by_cached_key(|contact| {
            record.history.get_visit_weight(funds.time, contact.key.to_address()).to_bits()
        });
        contacts.iter().for_each(|contact| record.save_contact(contact));
    }

    /// Describes the open reservations at `payee`, and the largest that is opening.
    fn describe_holdings(&self, funds: &Funds, payee: NodeKey, is_hub: bool) -> PlannedReservation {
        let address = payee.to_address();
        let (opening, open): (Vec<_>, Vec<_>) = funds
            .iter_usable(payee, is_hub)
            .partition(|view| view.phase == ReservationPhase::Opening);
        let opening = opening.into_iter().max_by_key(|view| view.capacity);
        PlannedReservation {
            payee,
            is_hub,
            purchase_count: self.record.history.count_purchases(address),
            existing: open.into_iter().map(get_remainder).sum(),
            amount: opening.map_or(Amount::ZERO, |view| view.capacity),
            id: opening.map(|view| view.id),
        }
    }
}
