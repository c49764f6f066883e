//! Plans the reservations with which a wallet prepares for an outage.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{Amount, NodeKey, ReservationPhase, ReservationView};

use super::{Action, Budget, Funds, Origin, ReservationPolicy, VendorDirectory};
use crate::api::PlannedReservation;

/// How long after a preparation the wallet reserves at vendors that its peers name. A vendor lists
/// itself once its customers have prepared, which they may be doing at the same time.
const FOLLOW_UP_TIME: Duration = Duration::from_secs(900);
/// The time between two such reservations, in which a vendor can say that it has no more room.
const FOLLOW_UP_INTERVAL: Duration = Duration::from_secs(3);
/// The first of them waits until the vendors' known customers have had their turn.
const FIRST_FOLLOW_UP_DELAY: Duration = Duration::from_secs(20);
/// The most vendors without a past purchase that a preparation considers.
const MAX_UNKNOWN_VENDOR_COUNT: usize = 10;

/// Where a wallet would reserve, and how much.
#[derive(Debug)]
pub(crate) struct Plan {
    pub reservations: Vec<(Contact, PlannedReservation)>,
    pub budget: Amount,
    /// What it leaves for vendors without a past purchase.
    pub vendor_budget: Amount,
    /// The past payees for which the budget has no room. Both amounts of each are zero.
    pub unfunded: Vec<PlannedReservation>,
}

/// The part of a preparation that continues after its request.
#[derive(Clone, Debug)]
pub(super) struct FollowUp {
    pub due_at: Instant,
    ends_at: Instant,
    /// The vendors that it has tried.
    tried_keys: Vec<NodeKey>,
}

impl ReservationPolicy {
    /// Adds `purchases` to the history, and plans a reservation at each past payee and then at the
    /// vendors in `directory`. `old_payees` has the addresses that the record lacks. The caller
    /// opens the reservations, or discards the policy. Naming a payee in `purchases` overrides an
    /// earlier close there, as opening a reservation does.
    pub fn plan_preparation(
        &mut self,
        now: Instant,
        funds: &Funds,
        directory: &VendorDirectory,
        (purchases, old_payees): (&[(Contact, Amount)], Vec<Contact>),
    ) -> Plan {
        let mut amounts = BTreeMap::<_, Vec<_>>::new();
        for (payee, amount) in purchases {
            amounts.entry(payee.key.to_address()).or_default().push(*amount);
        }
        for (address, amounts) in amounts {
            self.record.history.import_purchases(funds.time, address, &amounts);
            self.record.unblock_payee(address);
        }
        // Of several addresses of one payee the last counts, which has the newest routing hints.
        let contacts = (old_payees.iter().chain(self.record.iter_contacts()))
            .chain(purchases.iter().map(|(payee, _)| payee))
            .chain(directory.iter_listings(funds.time).map(|listing| &listing.advert.vendor));
        let contacts = BTreeMap::from_iter(contacts.map(|contact| (contact.key, contact.clone())));
        let history = &self.record.history;
        let mut payees = Vec::from_iter(contacts.into_values().map(|contact| (contact, None)));
        payees.retain(|(payee, _)| history.has_paid(payee.key.to_address()));
        payees.sort_by_cached_key(|(payee, _)| Reverse(history.get_rank(payee.key.to_address())));
        payees.extend(self.list_unknown_vendors(funds, directory));

        let (mut budget, mut reservations) = (self.compute_budget(funds), Vec::new());
        let (total, mut unfunded) = (budget.total, Vec::new());
        // The plan adds what would be missing even if every opening reservation succeeded.
        let mut opened_funds = funds.clone();
        for view in &mut opened_funds.reservations {
            if view.phase == ReservationPhase::Opening {
                view.phase = ReservationPhase::Open;
            }
        }
        for (payee, typical_amount) in payees {
            let address = payee.key.to_address();
            let target = self.record.history.compute_target(address, typical_amount);
            let added = self.allocate(&opened_funds, &mut budget, payee.key, target);
            let opening = (funds.iter_at(payee.key))
                .filter(|view| added.is_none() && view.phase == ReservationPhase::Opening)
                .max_by_key(|view| view.capacity);
            let amount = added.or(opening.map(|view| view.capacity)).unwrap_or_default();
            let existing = funds.iter_at(payee.key).map(ReservationView::get_available).sum();
            let purchase_count = self.record.history.get_rank(address).0;
            let (key, id) = (payee.key, opening.map(|view| view.id));
            let planned = PlannedReservation { payee: key, purchase_count, existing, amount, id };
            if amount.max(existing) > Amount::ZERO {
                reservations.push((payee, planned));
            } else if self.record.history.has_paid(address) {
                let mut unused_budget = Budget { total, room: total, speculative_room: total };
                let capacity = self.allocate(funds, &mut unused_budget, payee.key, target);
                unfunded.extend(capacity.map(|_| planned));
            }
        }
        reservations.iter().rev().for_each(|(payee, _)| self.record.save_contact(payee));
        let follows_up = self.is_enabled() && self.options.reserve_ahead;
        self.follow_up = follows_up.then(|| FollowUp {
            due_at: now + FIRST_FOLLOW_UP_DELAY,
            ends_at: now + FOLLOW_UP_TIME,
            tried_keys: Vec::new(),
        });
        let vendor_budget = if follows_up { budget.get_room(false) } else { Amount::ZERO };
        Plan { reservations, budget: total, vendor_budget, unfunded }
    }

    /// Reserves at one more vendor of `directory`, if that is due. `jitter` is uniform in `0..1`.
    pub fn continue_preparation(
        &mut self,
        now: Instant,
        funds: &Funds,
        directory: &VendorDirectory,
        jitter: f32,
    ) -> Option<Action> {
        let mut follow_up = self.follow_up.take().filter(|follow_up| now < follow_up.ends_at)?;
        follow_up.due_at = now + FOLLOW_UP_INTERVAL.mul_f32(0.5 + jitter);
        // A past payee whose saved address led to no route has a new one in its listing.
        let known = directory.iter_listings(funds.time).map(|listing| &listing.advert.vendor);
        let known = known.filter(|vendor| self.record.history.has_paid(vendor.key.to_address()));
        let mut vendors = Vec::from_iter(known.map(|vendor| (vendor.clone(), None)));
        vendors.extend(self.list_unknown_vendors(funds, directory));
        vendors.retain(|(vendor, _)| !follow_up.tried_keys.contains(&vendor.key));
        let mut budget = self.compute_budget(funds);
        let action = vendors.into_iter().find_map(|(payee, typical_amount)| {
            let target = self.record.history.compute_target(payee.key.to_address(), typical_amount);
            let capacity = self.allocate(funds, &mut budget, payee.key, target)?;
            follow_up.tried_keys.push(payee.key);
            self.record.save_contact(&payee);
            Some(Action::Open { payee, capacity, origin: Origin::Prepared })
        });
        self.follow_up = Some(follow_up);
        action
    }

    /// The inviting vendors in `directory` that the user has never paid, with their typical amounts.
    fn list_unknown_vendors(
        &self,
        funds: &Funds,
        directory: &VendorDirectory,
    ) -> Vec<(Contact, Option<Amount>)> {
        let history = &self.record.history;
        let unknown = directory.iter_listings(funds.time).filter(|listing| {
            listing.hop_count > 0 && !history.has_paid(listing.advert.vendor.key.to_address())
        });
        let is_enabled = self.options.reserve_ahead && history.is_buyer();
        let inviting =
            unknown.take(MAX_UNKNOWN_VENDOR_COUNT).filter(|it| is_enabled && it.advert.has_room);
        inviting.map(|it| (it.advert.vendor.clone(), it.advert.typical_amount)).collect()
    }
}
