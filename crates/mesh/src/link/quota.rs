//! The share of a link that each class gets before its packets are excess.

use std::time::Duration;

use meshpay_base::Instant;

use super::estimator::RadioEstimator;
use crate::Priority;
use crate::meter::Meter;
use crate::wire::packet::Packet;

const WINDOW: Duration = Duration::from_secs(8);
/// The airtime of a payment class in each direction and window.
const PAYMENT_QUOTA: Duration = Duration::from_secs(1);
/// The same for each other class.
const OVERHEAD_QUOTA: Duration = Duration::from_millis(500);
/// A packet also costs about this much in frame headers and acknowledgements.
const FRAMING_BYTES: usize = 64;

/// The packets of one class that one meter counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Aggregate {
    Received,
    /// Those among the sent ones that no meter of this node has counted yet.
    Originated,
    Sent,
}

#[derive(Debug, Default)]
pub(super) struct LinkQuotas {
    meters: Vec<((Aggregate, Priority), Meter)>,
}

impl LinkQuotas {
    /// Counts `packet` in `aggregate`, and raises its label. Copies for a store have their own quotas.
    pub fn label_packet(
        &mut self,
        now: Instant,
        aggregate: Aggregate,
        packet: &mut Packet,
        radio: &RadioEstimator,
    ) {
        if packet.is_for_store() {
            return;
        }
        let key = (aggregate, packet.priority);
        let index = self.meters.iter().position(|entry| entry.0 == key).unwrap_or_else(|| {
            self.meters.reserve_exact(1);
            self.meters.push((key, Meter::default()));
            self.meters.len() - 1
        });
        let airtime = radio.compute_airtime(packet.get_size_bytes() + FRAMING_BYTES);
        let quota = if packet.priority.is_payment() { PAYMENT_QUOTA } else { OVERHEAD_QUOTA };
        let label = &mut packet.progress.rate_label;
        self.meters[index].1.raise_label(now, WINDOW, airtime.div_duration_f32(quota), label);
    }
}
