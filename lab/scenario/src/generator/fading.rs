//! The radio range of a pair of nodes over time: a pure function of seed, pair and time.

use crate::{NodeId, SECOND_US};

/// The nominal radio ranges.
#[derive(Clone, Copy)]
pub(super) struct RadioRanges {
    /// Between two phones.
    pub phone_m: f64,
    pub phone_kiosk_m: f64,
    /// Between two kiosks; `None` if they never have a link.
    pub kiosk_m: Option<f64>,
}

/// A pair with a phone draws a new range this often.
const COHERENCE_US: u64 = 30 * SECOND_US;
/// The probabilities that a draw blocks the pair, and that it shortens the range.
const BLOCKED_SHARE: f64 = 0.1;
const SHORTENED_SHARE: f64 = 0.3;
/// The shortest unblocked range, relative to the nominal one.
const MIN_RANGE_RATIO: f64 = 0.6;
/// Two kiosks lose their link once in each period, for a random time.
const OUTAGE_PERIOD_US: u64 = 240 * SECOND_US;
const MIN_OUTAGE_US: u64 = 3 * SECOND_US;
const MAX_OUTAGE_US: u64 = 20 * SECOND_US;

pub(super) struct Fading {
    pub seed: u64,
    pub kiosk_count: NodeId,
    pub ranges: RadioRanges,
}

impl Fading {
    /// Returns whether two nodes that are `distance_m` apart hear each other at `time_us`.
    pub fn is_in_range(&self, nodes: [NodeId; 2], distance_m: f64, time_us: u64) -> bool {
        let (low, high) = (nodes[0].min(nodes[1]), nodes[0].max(nodes[1]));
        let pair_hash = mix_bits(self.seed ^ (u64::from(low) << 32 | u64::from(high)));
        let shifted_us = time_us + (pair_hash >> 24);
        if high < self.kiosk_count {
            let draw = mix_bits(pair_hash ^ (shifted_us / OUTAGE_PERIOD_US));
            let start_us = (draw >> 32) % (OUTAGE_PERIOD_US - MAX_OUTAGE_US);
            let length_us =
                MIN_OUTAGE_US + u64::from(draw as u32) % (MAX_OUTAGE_US - MIN_OUTAGE_US);
            let is_out =
                (start_us..start_us + length_us).contains(&(shifted_us % OUTAGE_PERIOD_US));
            return self.ranges.kiosk_m.is_some_and(|range_m| distance_m <= range_m) && !is_out;
        }
        let RadioRanges { phone_m, phone_kiosk_m, .. } = self.ranges;
        let range_m = if low < self.kiosk_count { phone_kiosk_m } else { phone_m };
        let draw = f64::from(mix_bits(pair_hash ^ (shifted_us / COHERENCE_US)) as u32);
        let strength = (draw / f64::from(u32::MAX) - BLOCKED_SHARE) / SHORTENED_SHARE;
        let ratio = MIN_RANGE_RATIO + (1.0 - MIN_RANGE_RATIO) * strength.min(1.0);
        strength >= 0.0 && distance_m <= range_m * ratio
    }
}

/// The SplitMix64 finalizer. Generated contacts depend on it, so it is fixed here.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
