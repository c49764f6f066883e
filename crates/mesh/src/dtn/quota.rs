//! Bounds what one neighbor's bundles can displace.
//!
//! A bundle does not prove its source, so the quota is per neighbor. What exceeds it gets a higher
//! label, and is not refused: an honest carrier may bring a whole store at once.

use std::time::Duration;

use meshpay_base::{Address, Instant};

use super::bundle::Bundle;
use crate::Spread;
use crate::expiring_map::ExpiringMap;
use crate::meter::{Meter, RateLabel};
use crate::wire::packet::Packet;

const WINDOW: Duration = Duration::from_secs(120);
/// Of each neighbor, class and window.
const QUOTA_BYTES: f32 = 48.0 * 1024.0;
/// Of all neighbors together, so that this node does not pass on a flood that has many carriers.
const TOTAL_QUOTA_BYTES: f32 = 2.0 * QUOTA_BYTES;
/// A bundle costs about this much in a store and in inventories, whatever its payload.
const MIN_COST_BYTES: usize = 256;
/// How far a bundle spreads if it is narrow, wide, without a target, or an epidemic. Each of these
/// classes has its own meters.
const COPY_FACTORS: [usize; 4] = [1, 3, 4, 16];

#[derive(Debug)]
pub(super) struct Quotas {
    /// What multiplies the quotas.
    pub scale: f32,
    by_neighbor: ExpiringMap<(Option<Address>, usize), Meter, 512>,
    totals: [Meter; COPY_FACTORS.len()],
}

impl Default for Quotas {
    fn default() -> Self {
        Self { scale: 1.0, by_neighbor: ExpiringMap::default(), totals: Default::default() }
    }
}

impl Quotas {
    /// Counts the new bundle `packet` against `neighbor`, and raises its label. Without a
    /// `neighbor`, it is a relayed packet that this node replicates.
    pub fn label_bundle(&mut self, now: Instant, neighbor: Option<Address>, packet: &mut Packet) {
        let class = match packet.spread {
            Spread::Epidemic => 3,
            _ if packet.destination.kiosk.is_none() => 2,
            Spread::Wide => 1,
            Spread::Narrow => 0,
        };
        let cost_bytes = COPY_FACTORS[class] * packet.get_size_bytes().max(MIN_COST_BYTES);
        let cost_bytes = cost_bytes as f32 / self.scale;
        let quota_share = cost_bytes / QUOTA_BYTES;
        let label = &mut packet.progress.rate_label;
        let mut meter = self.by_neighbor.get(now, &(neighbor, class)).copied().unwrap_or_default();
        meter.raise_label(now, WINDOW, quota_share, label);
        self.by_neighbor.insert(now, (neighbor, class), meter, now + WINDOW);
        self.totals[class].raise_label(now, WINDOW, cost_bytes / TOTAL_QUOTA_BYTES, label);
    }
}

/// What `bundle` may use of the unspent `budget_share`, scaled to at most 1. Each excess level
/// leaves more of the budget to the lower ones.
pub(super) fn limit_budget_share(bundle: &Bundle, budget_share: f32) -> f32 {
    let usable_share =
        1.0 - f32::from(bundle.excess_level) / f32::from(RateLabel::MAX.get_excess_level());
    if usable_share > 0.0 { 1.0 - (1.0 - budget_share) / usable_share } else { 0.0 }
}
