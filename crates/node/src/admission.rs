//! Which locks a node offers. No clock may refund a signed lock, so a lock is signed only where it
//! is likely to arrive in time; until then it can be released at once.

use std::time::Duration;

use meshpay_base::Instant;
use meshpay_mesh::{Mesh, PathEstimate};
use meshpay_protocol::{Admission, LockOffer, ReleaseCause};
use serde::{Deserialize, Serialize};

/// The least time to the deadline at which a lock is handed to carriers.
const MIN_CARRY_TIME: Duration = Duration::from_secs(120);
/// How long a lock that needs a live path waits for its turn on the channel.
const LIVE_QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
/// The overdue locks at which a channel takes no more.
const MAX_OVERDUE_LOCK_COUNT: usize = 16;

/// Design alternatives. The defaults are the measured best.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionOptions {
    /// Whether a lock with a distant deadline is signed toward a peer with no live path.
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

impl Admission for Policy<'_> {
    fn admit(&self, offer: &LockOffer) -> Result<Duration, ReleaseCause> {
        if offer.overdue_lock_count >= MAX_OVERDUE_LOCK_COUNT {
            return Err(ReleaseCause::TooManyLocks);
        }
        let is_unreachable = offer.pending_duration > LIVE_QUEUE_TIMEOUT && offer.is_resumed
            || self.mesh.estimate_path(self.now, offer.peer, None) == PathEstimate::Unreachable;
        if self.options.carry_locks && offer.time_left >= MIN_CARRY_TIME {
            Ok(offer.time_left / 4)
        } else if is_unreachable {
            Err(ReleaseCause::Unreachable)
        } else {
            Ok(LIVE_QUEUE_TIMEOUT)
        }
    }
}
