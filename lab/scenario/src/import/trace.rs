//! What the parsers collect, in the trace's own node names and times.

use meshpay_table::Cell;

use super::names::NodeNames;
use super::odd_rows::RowCounts;
use super::proximity::{self, Point};
use super::sampling::{Presence, infer_scan_interval_us, is_sampled, list_recorded_periods_us};
use super::{ImportOptions, TraceFormat};
use crate::{
    Contact, Contacts, MAX_TIME_US, Node, NodeId, NodeKind, Position, SECOND_US, Scenario,
    Settings, Waypoint, format_seconds, merge_contacts,
};

/// The largest trace time either way. It admits Unix times, and is exact to a microsecond.
pub(super) const MAX_TIME_S: f64 = 4e9;
const MAX_COORDINATE_M: f64 = 1e9;
/// What publishers write where no node was seen.
const PLACEHOLDER_IDS: [&str; 9] = ["-1", "-2", "NA", "N/A", "#N/A", "NaN", "nan", "NULL", "null"];

/// Rounds seconds within a few times [`MAX_TIME_S`] to microseconds.
pub(super) fn round_time_us(time_s: f64) -> i64 {
    (time_s * SECOND_US as f64).round() as i64
}

/// Parses seconds as microseconds.
pub(super) fn parse_time_us(cell: Cell) -> Result<i64, String> {
    cell.parse_magnitude(MAX_TIME_S).map(round_time_us)
}

pub(super) fn parse_coordinate_m(cell: Cell) -> Result<f64, String> {
    cell.parse_magnitude(MAX_COORDINATE_M)
}

/// Either contact intervals or movement.
#[derive(Default)]
pub(super) struct Trace {
    pub rows: RowCounts,
    /// Whether `intervals` give the first and the last detection, which may be the same.
    pub has_detections: bool,
    names: NodeNames,
    intervals: Vec<([i64; 2], [NodeId; 2])>,
    points: Vec<Vec<Point>>,
    /// Per node, the times of its records, where those are not the times of its `points`.
    pub record_times_us: Vec<Vec<i64>>,
    /// The earliest and the latest time seen.
    span_us: Option<[i64; 2]>,
}

impl Trace {
    pub fn new(options: &ImportOptions) -> Self {
        Self { names: NodeNames::new(options.has_case_sensitive_ids), ..Self::default() }
    }

    /// Returns the index of the node that `cell` names.
    pub fn add_node(&mut self, cell: Cell) -> Result<NodeId, String> {
        self.names.add_node(cell)
    }

    /// Returns the indices of two different nodes, or counts the row as vacant.
    pub fn add_pair(&mut self, cells: [Cell; 2]) -> Result<Option<[NodeId; 2]>, String> {
        if let Some(cell) = cells.iter().find(|cell| cell.text.is_empty()) {
            return Err(cell.describe_error("a node id"));
        }
        if !cells.iter().any(|cell| PLACEHOLDER_IDS.contains(&cell.text)) {
            let (first, second) = (self.add_node(cells[0])?, self.add_node(cells[1])?);
            if first != second {
                return Ok(Some([first.min(second), first.max(second)]));
            }
        }
        self.rows.vacant_count += 1;
        Ok(None)
    }

    /// Extends the trace's time span to `time_us`, and returns the span's end.
    pub fn extend_span(&mut self, time_us: i64) -> i64 {
        let [first_us, last_us] = self.span_us.get_or_insert([time_us; 2]);
        (*first_us, *last_us) = (time_us.min(*first_us), time_us.max(*last_us));
        *last_us
    }

    pub fn add_interval(&mut self, times_us: [i64; 2], nodes: [NodeId; 2]) {
        self.extend_span(times_us[0]);
        self.extend_span(times_us[1]);
        self.intervals.push((times_us, nodes));
    }

    /// Adds a waypoint. Two of one node at the same time are a jump, in the order added.
    pub fn add_point(&mut self, node: NodeId, point: Point) {
        self.extend_span(point.time_us);
        self.points.resize(self.names.count_nodes(), Vec::new());
        self.points[node as usize].push(point);
    }

    /// Returns a scenario of phones and their contacts. Ids follow the order of the node names.
    pub fn build_scenario(
        mut self,
        name: &str,
        options: &ImportOptions,
        notes: &mut Vec<String>,
    ) -> Result<Scenario, String> {
        if self.has_detections {
            notes.extend(self.extend_detections(options));
        }
        let (origin_us, duration_us) = self.select_window(options)?;
        self.points.iter_mut().for_each(|points| points.sort_by_key(|point| point.time_us));
        let periods_us: Vec<_> = (self.list_presence_periods_us(options, notes).iter())
            .map(|period_us| period_us.map(|time_us| time_us.saturating_sub(origin_us)))
            .collect();
        let names = self.names.sort_names();
        let mut ids = vec![0; names.len()];
        let mut nodes = Vec::new();
        for (id, (index, name)) in (0..).zip(names) {
            ids[index] = id;
            let mut node = Node { name: name.clone(), ..Node::new(NodeKind::Phone) };
            if let Some(points) = self.points.get_mut(index) {
                points.iter_mut().for_each(|point| point.time_us -= origin_us);
                node.waypoints = clip_points(points, duration_us);
            }
            nodes.push(node);
        }
        let mut contacts =
            self.collect_contacts(origin_us, duration_us, &periods_us, options.range_m)?;
        for contact in &mut contacts {
            contact.node_a = ids[contact.node_a as usize];
            contact.node_b = ids[contact.node_b as usize];
        }
        let mut scenario = Scenario::new(Settings::new(name, duration_us as u64), nodes);
        scenario.contacts = Contacts::Stored(merge_contacts(contacts));
        Ok(scenario)
    }

    /// Lets each detection last one scan interval. Returns a note unless the options state it.
    fn extend_detections(&mut self, options: &ImportOptions) -> Option<String> {
        let lengths_us: Vec<_> =
            self.intervals.iter().map(|([start, end], _)| end - start).collect();
        let (zero_count, count) =
            (lengths_us.iter().filter(|it| **it == 0).count(), lengths_us.len());
        let stated_us = options.step_s.map(round_time_us);
        let step_us = stated_us.or_else(|| infer_scan_interval_us(&lengths_us)).unwrap_or(0);
        self.intervals.iter_mut().for_each(|([_, end_us], _)| *end_us += step_us);
        if let Some(end_us) = self.intervals.iter().map(|([_, end_us], _)| *end_us).max() {
            self.extend_span(end_us);
        }
        if step_us == 0 && zero_count > 0 {
            return Some(format!(
                "Skipped {zero_count} of {count} contacts that have no length. If they are single \
                 detections, pass the scan interval as --step-s"
            ));
        }
        (step_us > 0 && stated_us.is_none()).then(|| {
            format!(
                "{zero_count} of {count} contacts are single detections, so each contact was extended \
                 by the scan interval of {} s. Pass --step-s for another one, or 0 for none",
                format_seconds(step_us as u64)
            )
        })
    }

    /// Returns when each node of a movement trace exists, in trace time.
    fn list_presence_periods_us(
        &mut self,
        options: &ImportOptions,
        notes: &mut Vec<String>,
    ) -> Vec<[i64; 2]> {
        const ALWAYS_US: [i64; 2] = [i64::MIN, i64::MAX];
        let mut times_us = std::mem::take(&mut self.record_times_us);
        let unlisted_points = self.points.iter().skip(times_us.len());
        times_us.extend(unlisted_points.map(|points| points.iter().map(|it| it.time_us).collect()));
        let is_recorded = match options.presence {
            Presence::Auto => options.format != TraceFormat::Bonnmotion && is_sampled(&times_us),
            presence => presence == Presence::Recorded,
        };
        if !is_recorded {
            return vec![ALWAYS_US; times_us.len()];
        }
        let periods_us = list_recorded_periods_us(&times_us);
        let count = periods_us.iter().filter(|period_us| **period_us != ALWAYS_US).count();
        if count > 0 && options.presence == Presence::Auto {
            notes.push(format!(
                "{count} of {} nodes have no contacts before their first record or after their \
                 last. If they stand still there, pass --presence always",
                periods_us.len()
            ));
        }
        periods_us
    }

    /// Returns the trace time of time 0, and the scenario's duration.
    fn select_window(&self, options: &ImportOptions) -> Result<(i64, i64), String> {
        let Some([first_us, last_us]) = self.span_us.filter(|_| self.names.count_nodes() >= 2)
        else {
            return Err(format!(
                "has {} nodes; expected 2 or more. Check --format",
                self.names.count_nodes()
            ));
        };
        let has_own_origin =
            matches!(options.format, TraceFormat::Sociopatterns | TraceFormat::OneMovement);
        let default_origin_us = if has_own_origin { first_us } else { first_us.min(0) };
        let origin_us = options.start_s.map_or(default_origin_us, round_time_us);
        let duration_us = options.duration_s.map_or(last_us - origin_us, round_time_us);
        if !(1..=MAX_TIME_US as i64).contains(&duration_us) {
            let [first_s, last_s, origin_s] =
                [first_us, last_us, origin_us].map(|time_us| time_us as f64 / SECOND_US as f64);
            return Err(format!(
                "its times span {first_s} to {last_s} s, which gives no usable duration from \
                 {origin_s} s; pass --start-s or --duration-s"
            ));
        }
        Ok((origin_us, duration_us))
    }

    fn collect_contacts(
        &self,
        origin_us: i64,
        duration_us: i64,
        presence_periods_us: &[[i64; 2]],
        range_m: Option<f64>,
    ) -> Result<Vec<Contact>, String> {
        if !self.points.is_empty() {
            let range_m = range_m.ok_or("holds movement, so --range-m is required")?;
            return proximity::compute_contacts(
                &self.points,
                presence_periods_us,
                range_m,
                duration_us,
            );
        }
        let contacts = self.intervals.iter().map(|&(times_us, [node_a, node_b])| {
            let [start_us, end_us] =
                times_us.map(|time_us| (time_us - origin_us).clamp(0, duration_us) as u64);
            Contact { start_us, end_us, node_a, node_b }
        });
        Ok(contacts.collect())
    }
}

/// Returns the part of a node's movement within `0..=duration_us`, for the town map.
fn clip_points(points: &[Point], duration_us: i64) -> Vec<Waypoint> {
    let [first, last] = [0, duration_us].map(|time_us| proximity::find_leg(points, time_us).start);
    let inner = points.iter().filter(|point| (1..duration_us).contains(&point.time_us));
    let waypoints = [&first].into_iter().chain(inner).chain([&last]).map(|point| {
        let [x_m, y_m, _] = point.position_m.map(|value_m| (value_m * 100.0).round() / 100.0);
        Waypoint { time_us: point.time_us as u64, position: Position { x_m, y_m } }
    });
    waypoints.collect()
}
