//! Which locks a node offers. No clock may refund a signed lock, so a lock is signed only where it
//! is likely to arrive in time; until then it can be released at once.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_mesh::{Mesh, PathEstimate};
use meshpay_protocol::{Admission, LockOffer, ReleaseCause};
use meshpay_routing::MAX_INTERACTIVE_TIMEOUT;
use serde::{Deserialize, Serialize};

/// How long a lock that needs a live path waits for its turn on the channel.
const LIVE_QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a lock with a distant deadline waits for its turn in a connected town.
const CONNECTED_QUEUE_TIMEOUT: Duration = Duration::from_secs(60);
/// The carry delay assumed toward a peer of which the mesh has learned nothing.
const DEFAULT_CARRY_DELAY: Duration = Duration::from_secs(120);
/// A peer that has not answered for this long beyond four carry delays is taken to be down.
const SILENCE_MARGIN: Duration = Duration::from_secs(900);
/// The time that a fast delivery takes, as a share of the delay that the mesh expects.
const FAST_DELIVERY_PERCENT: u32 = 70;

/// Design alternatives. The defaults are the measured best.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionOptions {
    /// Whether a lock with a distant deadline is signed toward a peer with no live path. Off,
    /// fewer funds are locked, and few payments cross a partition (`journal/carried-locks.md`).
    pub carry_locks: bool,
}

impl Default for AdmissionOptions {
    fn default() -> Self {
        Self { carry_locks: true }
    }
}

/// Judges locks by what the mesh knows now.
pub(crate) struct Policy<'a> {
    pub options: &'a AdmissionOptions,
    pub mesh: &'a Mesh,
    pub now: Instant,
}

/// How a lock would get to the peer.
#[derive(Clone, Copy, Debug)]
enum Delivery {
    /// Over a live path or not at all.
    Live { is_reachable: bool },
    /// Most of the town has live paths, so a relay without one is best avoided.
    Connected { is_reachable: bool },
    /// By walkers.
    Carried { delay: Duration, onward_delay: Duration },
}

impl Admission for Policy<'_> {
    fn is_reachable(&self, peer: meshpay_base::Address) -> bool {
        matches!(self.mesh.estimate_path(self.now, peer, None), PathEstimate::Live { .. })
    }

    fn admit(&self, offer: &LockOffer) -> Result<Duration, ReleaseCause> {
        let estimate = self.mesh.estimate_path(self.now, offer.peer, None);
        let is_reachable = estimate != PathEstimate::Unreachable;
        let delivery = if !self.options.carry_locks || offer.time_left <= MAX_INTERACTIVE_TIMEOUT {
            Delivery::Live { is_reachable }
        } else if self.mesh.get_kiosk_hop_count().is_some() && !self.mesh.is_partitioned() {
            Delivery::Connected { is_reachable }
        } else {
            let learned = self.mesh.estimate_carry_delay(self.now, offer.peer, None);
            let default = if is_reachable { Duration::ZERO } else { DEFAULT_CARRY_DELAY };
            let delay = learned.unwrap_or(default.min(offer.time_left / 2));
            // The way on from the peer is at least the difference of the two distances.
            let payee_delay = self.mesh.estimate_carry_delay(self.now, offer.payee, None);
            let onward_delay = payee_delay.map_or(Duration::ZERO, |other| other.abs_diff(delay));
            Delivery::Carried { delay, onward_delay }
        };
        judge_offer(offer, delivery)
    }
}

/// Returns how long the lock may wait unsigned for its turn on the channel.
fn judge_offer(offer: &LockOffer, delivery: Delivery) -> Result<Duration, ReleaseCause> {
    let is_silent_for = |limit| offer.is_resumed && offer.pending_duration > limit;
    let wait = match delivery {
        Delivery::Live { is_reachable } => {
            (is_reachable && !is_silent_for(LIVE_QUEUE_TIMEOUT)).then_some(LIVE_QUEUE_TIMEOUT)
        }
        Delivery::Connected { is_reachable } => {
            // Only at the two ends of a route may there be no other way.
            let is_end = offer.is_own || offer.remaining_hop_count == 0;
            let is_avoidable = !is_reachable || is_silent_for(CONNECTED_QUEUE_TIMEOUT);
            (is_end || !is_avoidable).then_some(CONNECTED_QUEUE_TIMEOUT)
        }
        Delivery::Carried { delay, onward_delay } => {
            let is_down = is_silent_for(4 * delay + SILENCE_MARGIN);
            let min_delay = (delay + onward_delay) * FAST_DELIVERY_PERCENT / 100;
            offer.time_left.checked_sub(min_delay).filter(|_| !is_down)
        }
    };
    wait.ok_or(ReleaseCause::Unreachable)
}

#[cfg(test)]
mod tests {
    use meshpay_base::Address;
    use meshpay_protocol::Amount;

    use super::*;

    const REFUSED: Result<Duration, ReleaseCause> = Err(ReleaseCause::Unreachable);
    const RELAYED: LockOffer = LockOffer {
        peer: Address([1; 6]),
        payee: Address([2; 6]),
        amount: Amount(100),
        is_own: false,
        remaining_hop_count: 1,
        time_left: Duration::from_secs(1000),
        is_resumed: true,
        pending_duration: Duration::ZERO,
    };

    fn create_carried(delay_s: u64, onward_delay_s: u64) -> Delivery {
        let [delay, onward_delay] = [delay_s, onward_delay_s].map(Duration::from_secs);
        Delivery::Carried { delay, onward_delay }
    }

    #[test]
    fn urgent_lock_needs_a_live_path_and_a_responsive_peer() {
        let reachable = Delivery::Live { is_reachable: true };
        assert_eq!(judge_offer(&RELAYED, reachable), Ok(LIVE_QUEUE_TIMEOUT));
        assert_eq!(judge_offer(&RELAYED, Delivery::Live { is_reachable: false }), REFUSED);
        let stalled = LockOffer { pending_duration: 2 * LIVE_QUEUE_TIMEOUT, ..RELAYED };
        assert_eq!(judge_offer(&stalled, reachable), REFUSED);
    }

    #[test]
    fn connected_town_carries_a_lock_only_at_the_ends_of_its_route() {
        let unreachable = Delivery::Connected { is_reachable: false };
        assert_eq!(judge_offer(&RELAYED, unreachable), REFUSED);
        for offer in
            [LockOffer { is_own: true, ..RELAYED }, LockOffer { remaining_hop_count: 0, ..RELAYED }]
        {
            assert_eq!(judge_offer(&offer, unreachable), Ok(CONNECTED_QUEUE_TIMEOUT));
        }
    }

    #[test]
    fn carried_lock_waits_only_while_it_can_reach_the_payee() {
        assert_eq!(judge_offer(&RELAYED, create_carried(400, 350)), Ok(Duration::from_secs(475)));
        assert_eq!(judge_offer(&RELAYED, create_carried(400, 1100)), REFUSED);
    }

    #[test]
    fn silent_peer_gets_no_new_locks() {
        let silent = LockOffer { pending_duration: 2 * SILENCE_MARGIN, ..RELAYED };
        assert_eq!(judge_offer(&silent, create_carried(20, 0)), REFUSED);
    }
}
