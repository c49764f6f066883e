//! Amounts, timeouts and channel sets, shared by the generator and the importers.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use rand::{Rng, RngExt};
use rand_distr::StandardNormal;

use crate::{Channel, MAX_AMOUNT_CENTS, NodeId, SECOND_US};

pub(crate) const NODES_PER_KIOSK: usize = 21;
pub(crate) const COUNTER_SHARE: f64 = 0.7;
pub(crate) const COUNTER_TIMEOUT_US: u64 = 30 * SECOND_US;
pub(crate) const REMOTE_TIMEOUT_S: RangeInclusive<u64> = 600..=1800;

const MEDIAN_AMOUNT_CENTS: f64 = 300.0;
/// ln(15) / 2.326, which puts the 99th percentile at 15 times the median.
const AMOUNT_SIGMA: f64 = 1.164;
const BALANCE_SIGMA: f64 = 0.5;

fn draw_cents(median_cents: f64, sigma: f64, rng: &mut impl Rng) -> u64 {
    let cents = median_cents * (sigma * rng.sample::<f64, _>(StandardNormal)).exp();
    (cents.round() as u64).clamp(1, MAX_AMOUNT_CENTS)
}

/// Draws a log-normal payment amount.
pub(crate) fn draw_amount_cents(rng: &mut impl Rng) -> u64 {
    draw_cents(MEDIAN_AMOUNT_CENTS, AMOUNT_SIGMA, rng)
}

/// Collects channels, at most one per pair.
pub(crate) struct ChannelSet {
    pub channels: Vec<Channel>,
    pairs: HashSet<(NodeId, NodeId)>,
    funding_scale: f64,
}

impl ChannelSet {
    pub fn new(funding_scale: f64) -> Self {
        Self { channels: Vec::new(), pairs: HashSet::new(), funding_scale }
    }

    /// Adds a channel with log-normal balances, unless the ends are equal or already have one.
    pub fn add_channel(&mut self, ends: [NodeId; 2], median_cents: [f64; 2], rng: &mut impl Rng) {
        let [node_a, node_b] = ends;
        if node_a != node_b && self.pairs.insert((node_a.min(node_b), node_a.max(node_b))) {
            let [balance_a_cents, balance_b_cents] = median_cents
                .map(|cents| draw_cents(cents * self.funding_scale, BALANCE_SIGMA, rng));
            self.channels.push(Channel::new([node_a, node_b], [balance_a_cents, balance_b_cents]));
        }
    }
}
