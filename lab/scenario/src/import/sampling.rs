//! Recognizes traces that were recorded at a fixed step, whose records mean more than they say.

use std::collections::HashMap;

use clap::ValueEnum;

use crate::SECOND_US;

/// Contacts are taken as detections if at least one in this many has no length.
const CONTACTS_PER_SIGHTING: usize = 10;
/// Movement is taken as sampled if it has this many gaps between records, and this share of them
/// has one length.
const MIN_GAP_COUNT: usize = 10;
const MIN_REGULAR_GAP_SHARE: f64 = 0.9;

/// When the nodes of a movement trace exist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Presence {
    /// `recorded` if the records come at a fixed step, as from SUMO; otherwise `always`
    #[default]
    Auto,
    /// From a node's first record to its last
    Recorded,
    /// A node stands still before its first record and after its last
    Always,
}

/// Returns the scan interval of contacts that are given by their first and last detection: the
/// common divisor of `lengths_us`, if it exceeds a second and many of them are 0.
pub(super) fn infer_scan_interval_us(lengths_us: &[i64]) -> Option<i64> {
    let detection_count = lengths_us.iter().filter(|length_us| **length_us == 0).count();
    let divisor_us =
        lengths_us.iter().fold(0, |divisor, length| num_integer::gcd(divisor, *length));
    (detection_count * CONTACTS_PER_SIGHTING >= lengths_us.len() && divisor_us > SECOND_US as i64)
        .then_some(divisor_us)
}

/// Returns whether the sorted `record_times_us` of the nodes follow each other at a fixed step.
pub(super) fn is_sampled(record_times_us: &[Vec<i64>]) -> bool {
    let mut counts: HashMap<i64, usize> = HashMap::new();
    for times_us in record_times_us.iter().flat_map(|times_us| times_us.windows(2)) {
        if times_us[0] < times_us[1] {
            *counts.entry(times_us[1] - times_us[0]).or_default() += 1;
        }
    }
    let (gap_count, regular_count) = (counts.values().sum::<usize>(), counts.values().max());
    gap_count >= MIN_GAP_COUNT
        && regular_count
            .is_some_and(|count| *count as f64 >= MIN_REGULAR_GAP_SHARE * gap_count as f64)
}

/// Returns each node's first and last record time, open-ended at the trace's own first and last.
/// A node that is only placed at the start, such as a roadside unit, exists throughout.
pub(super) fn list_recorded_periods_us(record_times_us: &[Vec<i64>]) -> Vec<[i64; 2]> {
    let start_us = record_times_us.iter().filter_map(|times_us| times_us.first()).min();
    let end_us = record_times_us.iter().filter_map(|times_us| times_us.last()).max();
    let periods_us = record_times_us.iter().map(|times_us| {
        let first_us = times_us.first().filter(|time_us| Some(*time_us) != start_us);
        let last_us =
            times_us.last().filter(|time_us| ![start_us, end_us].contains(&Some(time_us)));
        [first_us.copied().unwrap_or(i64::MIN), last_us.copied().unwrap_or(i64::MAX)]
    });
    periods_us.collect()
}
