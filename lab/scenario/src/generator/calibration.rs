//! Keeps `village` and `patchy` within their stated ranges.
//!
//! A village has 14 kiosks, so one flat kiosk or one poor site moves its bound by many points, and
//! the kiosks of `patchy` are near the percolation threshold. Their generator draws towns until one
//! is typical. The other presets need no such selection.

use std::ops::RangeInclusive;

use rand::RngExt;

use super::build_scenario;
use super::options::{GeneratorOptions, HOUR_S, Stream};
use super::preset::Preset;
use crate::{Method, Scenario, compute_bound};

const COUNTER_BOUND: RangeInclusive<f64> = 0.90..=0.97;
const LIQUIDITY_REPLAY: RangeInclusive<f64> = 0.93..=0.98;
const MOST_COMMON_HOP_COUNT: u8 = 4;
/// The bound of `patchy` in its first `PATCHY_SAMPLE_S` without faults, of which flat batteries
/// cost about 15 points. With faults, one flat kiosk would decide in so short a time.
const PATCHY_COUNTER_BOUND: RangeInclusive<f64> = 0.68..=0.80;
const PATCHY_SAMPLE_S: f64 = 3.0 * HOUR_S;
const MAX_DRAW_COUNT: usize = 200;

/// Returns the seed of the town for `options`. It depends only on the unmodified preset, so that
/// options such as the fault rate vary one and the same town.
pub(super) fn select_town_seed(options: &GeneratorOptions) -> u64 {
    let mut preset = GeneratorOptions::new(options.preset, options.seed);
    let is_typical = match options.preset {
        _ if options.get_node_count() != preset.get_node_count() => return options.seed,
        Preset::Village => is_typical_village,
        Preset::Patchy => {
            preset.duration_s = Some(PATCHY_SAMPLE_S);
            is_half_connected
        }
        _ => return options.seed,
    };
    let mut seeds = options.create_rng(Stream::TownSeeds).random_iter().take(MAX_DRAW_COUNT);
    let typical_seed = seeds
        .find(|&seed| is_typical(&build_scenario(&GeneratorOptions { seed, ..preset.clone() })));
    typical_seed.unwrap_or(options.seed)
}

fn is_half_connected(scenario: &Scenario) -> bool {
    let scenario = &Scenario { faults: Vec::new(), ..scenario.clone() };
    let counter =
        compute_bound(scenario).summarize(scenario, |_, payment| payment.method == Method::Invoice);
    PATCHY_COUNTER_BOUND.contains(&counter.bound.within_5_s)
}

fn is_typical_village(scenario: &Scenario) -> bool {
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
