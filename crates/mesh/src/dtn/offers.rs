//! Applies the spreading rule to the store, and so fills the sessions' next inventories.

use std::time::Duration;

use meshpay_base::Instant;

use super::Replicator;
use super::ages::AgeCache;
use super::bundle::{Bundle, Holder};
use super::clock::{Seconds, UNKNOWN_AGE_S, to_seconds};
use super::quota::limit_budget_share;
use crate::Priority;

/// How often a scan includes the bundles that no fresher age has woken.
const FULL_SCAN_INTERVAL: Duration = Duration::from_secs(120);
/// A node whose ages of all kiosks exceed this is in a town that has none.
const MAX_KIOSK_AGE_S: Seconds = 900;
/// Where bundles are few, they cost little, and ages are rarely exchanged.
const QUIET_SLACK_FACTOR: Seconds = 3;
/// A node with one neighbor has this many times more slack, and one with `n` a share of `1 / n²` of
/// that. Its radio is idle, and the next carrier may be minutes away.
const SPARSE_SLACK_FACTOR: Seconds = 10;
/// The lag that a holder allows is this plus [`LAG_PER_SLACK`] times the configured slack.
const BASE_LAG_S: Seconds = 120;
const LAG_PER_SLACK: Seconds = 2;
/// The share of that lag which remains when the budget is almost spent.
const MIN_LAG_SHARE: f32 = 0.3;
/// A larger packet is offered only to its destination.
const MAX_SPREAD_PAYLOAD_BYTES: usize = 64 * 1024;

impl Replicator {
    /// Applies the rule to the new bundles, and with `is_scan` to all that may spread.
    pub(super) fn select_offers(&mut self, now: Instant, is_scan: bool, is_congested: bool) {
        if !is_scan && self.new_ids.is_empty() {
            return;
        }
        let now_s = to_seconds(now);
        let budget_share = self.budget.get_bundle_share(now);
        let max_live_age_s = self.find_max_live_age_s(now_s);
        let holder = self.describe_holder(now, is_congested);
        let (mut all_bits, mut uplink_bit) = (0, 0);
        for session in self.sessions.iter().filter(|session| !session.is_leaf) {
            all_bits |= session.bit;
            uplink_bit |=
                if Some(session.link) == self.attachment.uplink { session.bit } else { 0 };
        }
        if is_scan && self.full_scan_at <= now {
            self.full_scan_at = now + FULL_SCAN_INTERVAL;
            self.adapt_to_town_size(now);
            self.store.remove_expired(now);
            self.store.wake_all(std::mem::take(&mut self.closed_bits));
        }
        let mut ages = AgeCache::new(&self.ages, now_s);
        let new_indices = self.new_ids.drain(..).filter_map(|id| self.store.wake_bundle(id));
        let mut indices = Vec::from_iter(new_indices);
        if is_scan {
            let neighbors = self.sessions.iter().map(|session| session.neighbor);
            indices = self.store.list_awake(neighbors, holder.slack_s, |target| {
                match ages.get_age_s(target) {
                    age_s if age_s <= max_live_age_s => Seconds::MIN,
                    age_s => age_s,
                }
            });
        }
        for index in indices {
            let bundle = self.store.get_held_mut(index);
            if bundle.expires_at <= now {
                continue;
            }
            let age_s = bundle.target.map_or(UNKNOWN_AGE_S, |target| ages.get_age_s(target));
            let share = get_usable_share(bundle, budget_share);
            let lag_share = MIN_LAG_SHARE + (1.0 - MIN_LAG_SHARE) * share.max(0.0);
            let max_lag_s = (holder.max_lag_s as f32 * lag_share) as Seconds;
            let is_live = age_s <= max_live_age_s;
            let is_urgent = !is_congested
                && (bundle.makes_progress(age_s)
                    || bundle.is_urgent(now_s)
                    || bundle.is_near(now_s));
            let is_spreading = bundle.apply_gradient(Holder { max_lag_s, ..holder }, age_s);
            let previous_scan_at = std::mem::replace(&mut bundle.scanned_at, now_s);
            bundle.is_at_kiosk &= self.attached_at <= previous_scan_at;
            let mut bits = 0;
            if self.may_relay && share > 0.0 && !bundle.is_routed {
                // Without an age, a phone with a route to all kiosks leaves the packet to them.
                if is_spreading && !(is_live && age_s == UNKNOWN_AGE_S) {
                    (bits, bundle.active_at) = (all_bits, now_s);
                }
                if is_live
                    && !(bundle.is_absent && holder.is_covered)
                    && !std::mem::replace(&mut bundle.is_at_kiosk, true)
                {
                    bundle.is_handed_up = true;
                    bits |= uplink_bit;
                }
            }
            if bundle.payload_byte_count as usize > MAX_SPREAD_PAYLOAD_BYTES {
                bits = 0;
            }
            for session in &mut self.sessions {
                let is_delivery = session.neighbor == bundle.destination;
                if session.bit & bundle.offered_bits == 0
                    && (is_delivery || session.bit & bits != 0)
                {
                    bundle.offered_bits |= session.bit;
                    session.is_urgent |= is_delivery || is_urgent;
                    session.needs_ack |= is_delivery || bundle.is_urgent(now_s);
                    session.unlisted_ids.push(bundle.id);
                }
            }
            let condition =
                bundle.compute_wake_condition(holder, to_seconds(self.full_scan_at.max(now)));
            self.store.set_wake_condition(index, condition);
        }
    }

    fn describe_holder(&self, now: Instant, is_congested: bool) -> Holder {
        let now_s = to_seconds(now);
        let factor = if self.demand.is_steady(now) { 1 } else { QUIET_SLACK_FACTOR };
        let sparse_slack_s =
            if self.demand.is_present(now) { SPARSE_SLACK_FACTOR * self.slack_s } else { 0 };
        let neighbor_count = self.sessions.len().max(1) as Seconds;
        let slack_s = factor * self.slack_s + sparse_slack_s / neighbor_count.pow(2);
        Holder {
            now: now_s,
            slack_s: if is_congested { 0 } else { slack_s },
            max_lag_s: factor * (BASE_LAG_S + LAG_PER_SLACK * self.slack_s),
            is_covered: self.is_covered(now),
            is_hedging: self.is_hedging_useful(now) && !is_congested,
            has_kiosk_age: self.ages.has_kiosk_age_below(now_s, MAX_KIOSK_AGE_S),
        }
    }
}

/// The share of the allowed lag that `bundle` gets while `budget_share` of the budget is unspent. As the
/// budget runs out, that lag shrinks, and then the bundle stops: last of all one that ends a lock.
fn get_usable_share(bundle: &Bundle, budget_share: f32) -> f32 {
    let reserve = match bundle.priority {
        _ if bundle.is_origin => return 1.0,
        Priority::Resolve => 0.0,
        _ => 0.1,
    };
    (2.0 * (limit_budget_share(bundle, budget_share) - reserve)).min(1.0)
}
