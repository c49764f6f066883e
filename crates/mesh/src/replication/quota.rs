//! Bounds what one neighbor's replicas can displace.
//!
//! A replica does not prove its source, so the limit is per neighbor. What exceeds it is marked, not
//! refused, and keeps the mark on its way: an honest carrier may bring a whole store at once.

use std::time::Duration;

use meshpay_base::{Address, Instant, Rate, TokenBucket};

use super::replica::Replica;
use crate::Spread;
use crate::expiring_map::ExpiringMap;
use crate::wire::packet::Packet;

/// The bytes of new, narrowly spread replicas from one neighbor.
const QUOTA: Rate = Rate::per_second(200, 24 * 1024);
/// The bytes of marked replicas that a kiosk sends on live routes.
const ROUTED_EXCESS_RATE: Rate = Rate::per_second(250, 32 * 1024);
const QUOTA_MEMORY: Duration = Duration::from_secs(120);
/// The share of a node's byte budget that marked replicas leave unspent.
const RESERVED_BUDGET_SHARE: f32 = 0.6;

#[derive(Debug, Default)]
pub(super) struct Quotas {
    by_neighbor: ExpiringMap<Option<Address>, TokenBucket, 512>,
    routed_bucket: TokenBucket,
}

impl Quotas {
    /// Whether a kiosk may send a copy of `replica` on a live route now.
    pub fn admit_routed_copy(&mut self, now: Instant, replica: &Replica) -> bool {
        !replica.is_excess
            || self.routed_bucket.try_consume(
                now,
                ROUTED_EXCESS_RATE,
                replica.packet.get_size_bytes(),
            )
    }

    /// Marks the replica `packet` if it exceeds the quota of `neighbor`.
    pub fn mark_excess(&mut self, now: Instant, neighbor: Option<Address>, packet: &mut Packet) {
        let cost_bytes = compute_cost_bytes(packet);
        let Some(tag) = packet.replica.as_mut().filter(|tag| !tag.is_excess) else { return };
        let mut bucket = self.by_neighbor.get(now, &neighbor).copied().unwrap_or_default();
        tag.is_excess = (bucket.count_tokens(now, QUOTA) as usize) < cost_bytes;
        if !tag.is_excess {
            bucket.consume(now, QUOTA, cost_bytes);
            self.by_neighbor.insert(now, neighbor, bucket, now + QUOTA_MEMORY);
        }
    }
}

/// What `replica` may use of the unspent `budget_share`, scaled to at most 1.
pub(super) fn limit_budget_share(replica: &Replica, budget_share: f32) -> f32 {
    let reserved_share = if replica.is_excess { RESERVED_BUDGET_SHARE } else { 0.0 };
    (budget_share - reserved_share) / (1.0 - reserved_share)
}

/// The size of `packet`, weighted by how far its replicas would spread.
pub(crate) fn compute_cost_bytes(packet: &Packet) -> usize {
    let copy_factor = match packet.spread {
        Spread::Epidemic => 16,
        _ if packet.destination.kiosk.is_none() => 4,
        Spread::Wide => 3,
        Spread::Narrow => 1,
    };
    copy_factor * packet.get_size_bytes()
}
