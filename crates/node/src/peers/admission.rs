//! Which locks a node offers. No clock may refund a signed lock, so a lock is signed only where it
//! is likely to arrive in time; until then it can be released at once.

use std::time::Duration;

use meshpay_base::Address;

use meshpay_protocol::{Admission, LockOffer, ReleaseCause};
use meshpay_routing::{MAX_INTERACTIVE_TIMEOUT, PathEstimate, Radio};

use super::PeerView;

/// How long a lock with a near deadline waits for its turn on the channel.
const URGENT_QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// The carry delay assumed toward an unreachable peer of which the mesh has no report.
const DEFAULT_CARRY_DELAY: Duration = Duration::from_secs(120);
/// A peer that has not answered for this long beyond four carry delays is taken to be down.
const SILENCE_MARGIN: Duration = Duration::from_secs(900);
/// The time that a fast delivery takes, as a share of the delay that the mesh expects.
const FAST_DELIVERY_FACTOR: f32 = 0.3;
/// A funding lock waits for the square of the carry delay in this unit, up to the maximum.
const FUNDING_DELAY_UNIT: Duration = Duration::from_secs(20);
const MAX_FUNDING_DELAY: Duration = Duration::from_secs(1800);

impl Admission for PeerView<'_> {
    fn is_reachable(&self, peer: Address) -> bool {
        matches!(
            self.mesh.estimate_path(self.now, peer, None),
            meshpay_mesh::PathEstimate::Live { .. }
        )
    }

    fn is_partitioned(&self) -> bool {
        self.mesh.is_partitioned(self.now)
    }

    /// A list of its own blocks the channel for a round trip. Both the chance that a payment meets
    /// that and its wait grow with the carry delay.
    fn get_funding_delay(&self, peer: meshpay_base::Address) -> Duration {
        if !self.mesh.is_probably_carried(self.now, peer) {
            return Duration::ZERO;
        }
        let delay = self.mesh.estimate_carry_delay(self.now, peer, None);
        let delay = delay.unwrap_or(DEFAULT_CARRY_DELAY).min(MAX_FUNDING_DELAY);
        delay.mul_f32(delay.div_duration_f32(FUNDING_DELAY_UNIT)).min(MAX_FUNDING_DELAY)
    }

    fn admit(&self, offer: &LockOffer) -> Result<Duration, ReleaseCause> {
        // A leaf's silence says nothing, and a lock behind a pending list can still be released.
        if offer.time_left > MAX_INTERACTIVE_TIMEOUT && self.mesh.is_asleep(self.now, offer.peer) {
            return Ok(offer.time_left);
        }
        let delay = match self.estimate_path(offer.peer) {
            // The router has judged the whole route, and may know better from a probe.
            _ if offer.is_own => Duration::ZERO,
            PathEstimate::Carried { delay } => delay,
            PathEstimate::Unreachable => DEFAULT_CARRY_DELAY,
            _ => Duration::ZERO,
        };
        compute_queue_timeout(offer, delay).ok_or(ReleaseCause::Unreachable)
    }
}

/// How long the lock may wait unsigned for its turn on a channel with this carry delay. `None` if
/// it is unlikely to arrive in time.
fn compute_queue_timeout(offer: &LockOffer, carry_delay: Duration) -> Option<Duration> {
    let min_delay = carry_delay.mul_f32(FAST_DELIVERY_FACTOR);
    // The payer of an urgent lock has other routes to try, and must hear of this one soon.
    let (silence_limit, timeout) = if offer.time_left <= MAX_INTERACTIVE_TIMEOUT {
        (URGENT_QUEUE_TIMEOUT, carry_delay.is_zero().then_some(URGENT_QUEUE_TIMEOUT))
    } else {
        (4 * carry_delay + SILENCE_MARGIN, offer.time_left.checked_sub(min_delay))
    };
    // The mesh does not report the return of a hub, so the offer itself repeats the pending list.
    let is_repeated = !offer.is_resumed || offer.hub_channel.is_some();
    timeout.filter(|_| is_repeated || offer.pending_duration <= silence_limit)
}

#[cfg(test)]
mod tests {
    use meshpay_protocol::Amount;

    use super::*;

    const RELAYED: LockOffer = LockOffer {
        peer: Address([1; 6]),
        hub_channel: None,
        hash: meshpay_protocol::SecretHash([0; 20]),
        amount: Amount(100),
        is_own: false,
        time_left: Duration::from_secs(1000),
        is_resumed: true,
        pending_duration: Duration::ZERO,
    };

    fn compute_timeout_s(offer: LockOffer, delay_s: u64) -> Option<u64> {
        let timeout = compute_queue_timeout(&offer, Duration::from_secs(delay_s))?;
        Some(timeout.as_secs_f32().round() as u64)
    }

    #[test]
    fn urgent_lock_needs_a_near_and_responsive_peer() {
        let urgent = LockOffer { time_left: Duration::from_secs(30), ..RELAYED };
        assert_eq!([0, 10].map(|delay_s| compute_timeout_s(urgent, delay_s)), [Some(3), None]);
        let stalled = LockOffer { pending_duration: 2 * URGENT_QUEUE_TIMEOUT, ..urgent };
        assert_eq!(compute_timeout_s(stalled, 0), None);
    }

    #[test]
    fn carried_lock_waits_only_while_it_can_arrive() {
        assert_eq!(
            [400, 4000].map(|delay_s| compute_timeout_s(RELAYED, delay_s)),
            [Some(880), None]
        );
    }

    #[test]
    fn silent_peer_gets_no_new_locks() {
        let silent = LockOffer { pending_duration: 2 * SILENCE_MARGIN, ..RELAYED };
        assert_eq!(compute_timeout_s(silent, 20), None);
    }
}
