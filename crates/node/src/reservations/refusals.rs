//! The hops that have recently refused this wallet's automatic reservations for lack of room. Most of a
//! wallet's routes share their first hops, so one refusal spares the other searches a funding lock each.

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::{Amount, FundingPriority};

use crate::fifo_map::FifoMap;

const MAX_HOP_COUNT: usize = 64;
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1800);

/// What a hop was asked for.
#[derive(Clone, Copy, Debug)]
pub(super) struct LockSize {
    pub priority: FundingPriority,
    pub capacity: Amount,
}

/// The latest refusal of each hop, by its sender and its receiver.
#[derive(Debug, Default)]
pub(super) struct RefusedHops(FifoMap<[Address; 2], (LockSize, Instant), MAX_HOP_COUNT>);

impl RefusedHops {
    /// Notes that the node before `route[hop_index]` has refused `size`.
    pub fn record_refusal(
        &mut self,
        now: Instant,
        route: &[Address],
        hop_index: usize,
        size: LockSize,
    ) {
        if let Some(&[sender, receiver]) =
            hop_index.checked_sub(1).and_then(|it| route.get(it..it + 2))
        {
            self.0.insert([sender, receiver], (size, now + REFUSAL_LIFETIME));
        }
    }

    /// Returns the `hop_index` of the first hop of `route` that is expected to refuse `size`.
    pub fn find_refusal(&self, now: Instant, route: &[Address], size: LockSize) -> Option<usize> {
        let would_refuse = |hop: &[Address]| {
            self.0.get(&[hop[0], hop[1]]).is_some_and(|(refused, expires_at)| {
                now < *expires_at
                    && size.priority <= refused.priority
                    && size.capacity.0 * 3 >= refused.capacity.0 * 2
            })
        };
        route.windows(2).position(would_refuse).map(|index| index + 1)
    }
}
