//! Opens the reservations again that were closed for a payment that then failed, or left their money.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{
    Amount, AutomaticTag, FundingPriority, NodeKey, PaymentId, PaymentStatus, ReservationId,
    ReservationPhase, ReservationView,
};
use minicbor::{Decode, Encode};

use super::funds::get_unspent;
use super::{Funds, Opening, ReservationPolicy};

/// The time from the first search to the second. It triples with each, so the searches span 14 hours.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SEARCH_COUNT: u32 = 10;

/// A reservation that was closed for the payment `payment_id`.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
pub(crate) struct Restoration {
    #[n(0)]
    pub payment_id: PaymentId,
    /// Once a search has started, the id of the latest replacement.
    #[n(1)]
    closed_id: ReservationId,
    #[n(2)]
    pub payee: Contact,
    #[n(3)]
    capacity: Amount,
    /// The user's switch at the close. Only turning it off later cancels the restoration.
    #[n(4)]
    was_enabled: bool,
    #[n(5)]
    search_count: u32,
    #[cbor(n(6), default)]
    is_hub: bool,
    /// The earliest start of the next search. A boot resets it.
    #[cbor(skip)]
    pub retry_at: Option<Instant>,
}

impl ReservationPolicy {
    /// Records that the reservation `view` is closed for the payment `payment_id`.
    pub(super) fn add_restoration(&mut self, payment_id: PaymentId, view: &ReservationView) {
        let Some(payee) = self.find_contact(view.peer) else { return };
        let (closed_id, capacity, was_enabled) = (view.id, get_unspent(view), self.is_enabled());
        let restoration = Restoration {
            payment_id,
            closed_id,
            payee,
            capacity,
            was_enabled,
            search_count: 0,
            is_hub: view.is_routable,
            retry_at: None,
        };
        self.record.release.restorations.push(restoration);
    }

    /// Delays the first searches after a saved payment: the next one of its batch may need the money.
    pub(super) fn delay_restorations(&mut self, now: Instant) {
        let restorations = self.record.release.restorations.iter_mut();
        for restoration in restorations.filter(|it| it.search_count == 0) {
            restoration.retry_at = Some(now + MIN_RETRY_INTERVAL);
        }
    }

    /// Removes the restorations that have started a search at a payee for which `is_match`.
    pub(super) fn cancel_restoration_retries(&mut self, is_match: impl Fn(NodeKey) -> bool) {
        self.record
            .release
            .restorations
            .retain(|it| it.search_count == 0 || !is_match(it.payee.key));
    }

    /// Removes the restorations that have ended, and searches for those whose payment has ended and
    /// whose money has returned unspent. `statuses` has the payment of each, and `start_search` returns
    /// the replacement's id. Returns whether the record has changed.
    pub(super) fn advance_restorations(
        &mut self,
        now: Instant,
        funds: &Funds,
        statuses: Vec<Option<PaymentStatus>>,
        mut start_search: impl FnMut(&Opening) -> Option<ReservationId>,
    ) -> bool {
        let (old_count, mut has_searched) = (statuses.len(), false);
        let restorations = std::mem::take(&mut self.record.release.restorations);
        let mut balances = Vec::from_iter(funds.channel_balances.iter().map(|it| it.1));
        let mut take_balance = |amount: Amount| {
            let balance = balances.iter_mut().find(|balance| **balance >= amount);
            balance.map(|balance| *balance = balance.saturating_sub(amount)).is_some()
        };
        for (mut restoration, status) in restorations.into_iter().zip(statuses) {
            restoration.retry_at.take_if(|retry_at| *retry_at <= now);
            let Restoration { closed_id, capacity, was_enabled, search_count, .. } = restoration;
            let phase = funds.reservations.iter().find(|it| it.id == closed_id).map(|it| it.phase);
            if search_count > 0 && phase == Some(ReservationPhase::Open) {
                continue;
            }
            if status.as_ref().is_some_and(|status| !status.is_final())
                || phase.is_some()
                || restoration.retry_at.is_some()
            {
                self.record.release.restorations.push(restoration);
            } else if let Some(status) = status
                && (matches!(status, PaymentStatus::Failed(..)) || take_balance(capacity))
                && let Some(tag) = closed_id.get_tag()
                && search_count < MAX_SEARCH_COUNT
            {
                let payee = &restoration.payee;
                let is_blocked = self.record.is_blocked(payee.key.to_address(), funds.time);
                // Its path has had room for it.
                let tag = AutomaticTag { priority: FundingPriority::High, ..tag };
                let opening = Opening {
                    contact: payee.clone(),
                    is_hub: restoration.is_hub,
                    capacity,
                    min_capacity: capacity,
                    tag,
                };
                if !is_blocked && (self.is_enabled() || !was_enabled) {
                    has_searched = true;
                    self.record.release.restorations.push(Restoration {
                        closed_id: start_search(&opening).unwrap_or(closed_id),
                        search_count: search_count + 1,
                        retry_at: Some(now + MIN_RETRY_INTERVAL * 3u32.pow(search_count)),
                        ..restoration
                    });
                }
            }
        }
        has_searched || self.record.release.restorations.len() < old_count
    }
}
