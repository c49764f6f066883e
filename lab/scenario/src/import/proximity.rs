//! The exact times during which nodes that move in straight lines are in range.
//!
//! Time is cut into slices in which a node moves about one range. Within a slice, an R-tree of the
//! nodes' bounding boxes gives the candidate pairs, and a quadratic equation gives their contacts.

use std::array::from_fn;
use std::sync::atomic::{AtomicUsize, Ordering};

use rayon::prelude::*;
use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{RTree, RTreeObject};

use crate::{Contact, NodeId};

/// Limits the time of an import: the boxes of all slices, and the candidate pairs of all slices.
const MAX_BOX_COUNT: usize = 20_000_000;
const MAX_CANDIDATE_COUNT: usize = 100_000_000;
const MAX_SLICE_COUNT: usize = 100_000;

/// A node's position at a time.
#[derive(Clone, Copy)]
pub(super) struct Point {
    pub time_us: i64,
    pub position_m: [f64; 3],
}

/// Movement at a constant velocity.
pub(super) struct Leg {
    pub start: Point,
    end_us: i64,
    velocity_m_per_us: [f64; 3],
}

pub(super) fn subtract_vectors(left: [f64; 3], right: [f64; 3]) -> [f64; 3] {
    from_fn(|axis| left[axis] - right[axis])
}

pub(super) fn multiply_vectors(left: [f64; 3], right: [f64; 3]) -> f64 {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

/// Returns the movement from `time_us` until the next of the sorted, non-empty `points`. A node
/// stands still before its first point and after its last.
pub(super) fn find_leg(points: &[Point], time_us: i64) -> Leg {
    let index = points.partition_point(|point| point.time_us <= time_us);
    let (from, to) = (points[index.saturating_sub(1)], points[index.min(points.len() - 1)]);
    let length_us = (to.time_us - from.time_us).max(1) as f64;
    let velocity_m_per_us = subtract_vectors(to.position_m, from.position_m).map(|m| m / length_us);
    let elapsed_us = (time_us - from.time_us) as f64;
    let position_m = from_fn(|axis| from.position_m[axis] + velocity_m_per_us[axis] * elapsed_us);
    let end_us = points.get(index).map_or(i64::MAX, |point| point.time_us);
    Leg { start: Point { time_us, position_m }, end_us, velocity_m_per_us }
}

/// Returns the unmerged contacts in `0..duration_us` of nodes with the given sorted `points`, each
/// of which exists only in its period of `presence_periods_us`.
pub(super) fn compute_contacts(
    points: &[Vec<Point>],
    presence_periods_us: &[[i64; 2]],
    range_m: f64,
    duration_us: i64,
) -> Result<Vec<Contact>, String> {
    let legs = points.iter().flat_map(|points| points.windows(2));
    let offsets_m = legs.map(|leg| subtract_vectors(leg[1].position_m, leg[0].position_m));
    let total_m: f64 = offsets_m.map(|offset_m| multiply_vectors(offset_m, offset_m).sqrt()).sum();
    let slice_count = ((total_m / points.len() as f64 / range_m) as usize)
        .clamp(1, MAX_SLICE_COUNT.min(MAX_BOX_COUNT / points.len()));
    let slice_us = duration_us / slice_count as i64 + 1;
    let candidate_count = AtomicUsize::new(0);
    let slices = (0..slice_count as i64).into_par_iter().map(|slice| {
        let times_us = [slice, slice + 1].map(|slice| (slice * slice_us).min(duration_us));
        let clip_times = |[start_us, end_us]: [i64; 2], node: NodeId| {
            let [first_us, last_us] = presence_periods_us[node as usize];
            [start_us.max(first_us), end_us.min(last_us)]
        };
        let boxes = (0..).zip(points).filter_map(|(node, points): (NodeId, _)| {
            let times_us = clip_times(times_us, node);
            (times_us[0] < times_us[1])
                .then(|| GeomWithData::new(compute_box(points, times_us, range_m / 2.0), node))
        });
        let tree = RTree::bulk_load(boxes.collect());
        let mut contacts = Vec::new();
        for first in tree.iter() {
            let neighbors = tree.locate_in_envelope_intersecting(first.envelope());
            let peers: Vec<_> =
                neighbors.map(|second| second.data).filter(|peer| *peer > first.data).collect();
            if candidate_count.fetch_add(peers.len(), Ordering::Relaxed) > MAX_CANDIDATE_COUNT {
                return Err(format!(
                    "more than {MAX_CANDIDATE_COUNT} close pairs; lower --range-m or --duration-s"
                ));
            }
            for peer in peers {
                let times_us = clip_times(clip_times(times_us, first.data), peer);
                add_pair_contacts(points, [first.data, peer], times_us, range_m, &mut contacts);
            }
        }
        Ok(contacts)
    });
    Ok(slices.collect::<Result<Vec<_>, _>>()?.concat())
}

/// Returns the box around a node's movement during `times_us`, widened by `margin_m`.
fn compute_box(points: &[Point], times_us: [i64; 2], margin_m: f64) -> Rectangle<[f64; 2]> {
    let ends = times_us.map(|time_us| find_leg(points, time_us).start);
    let [first, end] =
        times_us.map(|time_us| points.partition_point(|point| point.time_us <= time_us));
    let iter_values_m = |axis: usize| {
        ends.iter().chain(&points[first..end]).map(move |point| point.position_m[axis])
    };
    Rectangle::from_corners(
        from_fn(|axis| iter_values_m(axis).fold(f64::MAX, f64::min) - margin_m),
        from_fn(|axis| iter_values_m(axis).fold(f64::MIN, f64::max) + margin_m),
    )
}

fn add_pair_contacts(
    points: &[Vec<Point>],
    [node_a, node_b]: [NodeId; 2],
    [mut time_us, last_us]: [i64; 2],
    range_m: f64,
    contacts: &mut Vec<Contact>,
) {
    let first_index = contacts.len();
    while time_us < last_us {
        let legs = [node_a, node_b].map(|node| find_leg(&points[node as usize], time_us));
        let next_us = last_us.min(legs[0].end_us).min(legs[1].end_us);
        if let Some(offsets_us) = solve_range_times(&legs, range_m) {
            let [start_us, end_us] = offsets_us.map(|offset_us| {
                (time_us + (offset_us.round() as i64).clamp(0, next_us - time_us)) as u64
            });
            match contacts[first_index..].last_mut() {
                Some(previous) if previous.end_us == start_us => previous.end_us = end_us,
                _ if start_us < end_us => {
                    contacts.push(Contact { start_us, end_us, node_a, node_b })
                }
                _ => {}
            }
        }
        time_us = next_us;
    }
}

/// Returns when two endless legs come into range and leave it, relative to their common start.
fn solve_range_times([first, second]: &[Leg; 2], range_m: f64) -> Option<[f64; 2]> {
    let offset_m = subtract_vectors(first.start.position_m, second.start.position_m);
    let velocity = subtract_vectors(first.velocity_m_per_us, second.velocity_m_per_us);
    let quadratic = multiply_vectors(velocity, velocity);
    let half_linear = multiply_vectors(offset_m, velocity);
    let constant = multiply_vectors(offset_m, offset_m) - range_m * range_m;
    if quadratic == 0.0 {
        return (constant <= 0.0).then_some([f64::MIN, f64::MAX]);
    }
    let discriminant = half_linear * half_linear - quadratic * constant;
    let root = (discriminant >= 0.0).then(|| discriminant.sqrt())?;
    Some([-root, root].map(|root| (root - half_linear) / quadratic))
}
