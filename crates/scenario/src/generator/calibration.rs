//! Keeps `village` within its stated ranges.
//!
//! A village has 14 kiosks, so one flat kiosk or one poor site moves its bound by many points.
//! Its generator draws towns until one is typical. Port Halder needs no such selection.

use std::ops::RangeInclusive;

use rand::RngExt;

use super::build_scenario;
use super::options::{GeneratorOptions, Preset, Stream};
use crate::{Method, Scenario, compute_bound};

const COUNTER_BOUND: RangeInclusive<f64> = 0.90..=0.97;
const LIQUIDITY_REPLAY: RangeInclusive<f64> = 0.93..=0.98;
const MOST_COMMON_HOP_COUNT: u8 = 4;
const MAX_DRAW_COUNT: usize = 200;

/// Returns the seed of the town for `options`. It depends only on the unmodified preset, so that
/// options such as the fault rate vary one and the same village.
pub(super) fn select_town_seed(options: &GeneratorOptions) -> u64 {
    let preset = GeneratorOptions::new(Preset::Village, options.seed);
    if options.preset != Preset::Village || options.get_node_count() != preset.get_node_count() {
        return options.seed;
    }
    let mut seeds = options.create_rng(Stream::TownSeeds).random_iter().take(MAX_DRAW_COUNT);
    let typical_seed = seeds
        .find(|&seed| is_typical(&build_scenario(&GeneratorOptions { seed, ..preset.clone() })));
    typical_seed.unwrap_or(options.seed)
}

fn is_typical(scenario: &Scenario) -> bool {
    let counts = scenario.measure_payments().counts_by_hop_count;
    if counts.iter().max_by_key(|(_, count)| **count).map(|entry| *entry.0)
        != Some(MOST_COMMON_HOP_COUNT)
    {
        return false;
    }
    let bound = compute_bound(scenario);
    let counter = bound.summarize(scenario, |_, payment| payment.method == Method::Invoice);
    COUNTER_BOUND.contains(&counter.bound.within_5_s)
        && LIQUIDITY_REPLAY.contains(&bound.summarize(scenario, |_, _| true).liquidity_replay)
}
