//! CSV traces: contact intervals, waypoints or proximity samples.

use std::path::Path;

use meshpay_table::{Cell, Header, Table};

use super::ImportOptions;
use super::proximity::Point;
use super::trace::{MAX_TIME_S, Trace, parse_coordinate_m, parse_time_us, round_time_us};
use crate::Error;

pub(super) const DAY_S: f64 = 86_400.0;
const SAMPLE_STEP_S: f64 = 300.0;

/// The accepted names of four columns.
type Layout = [&'static [&'static str]; 4];

pub(super) const TIME_NAMES: &[&str] =
    &["time_s", "time", "t", "timestamp", "contact_time", "timestep_time"];
pub(super) const FIRST_NODE_NAMES: &[&str] =
    &["node_a", "a", "i", "node1", "node_1", "id1", "id_1", "user1_id", "user_a", "source"];
pub(super) const SECOND_NODE_NAMES: &[&str] =
    &["node_b", "b", "j", "node2", "node_2", "id2", "id_2", "user2_id", "user_b", "target"];
const INTERVAL_LAYOUT: Layout =
    [&["start_s", "start"], &["end_s", "end"], FIRST_NODE_NAMES, SECOND_NODE_NAMES];
const WAYPOINT_LAYOUT: Layout = [
    TIME_NAMES,
    &["node", "id", "node_id", "vehicle_id", "person_id"],
    &["x_m", "x", "vehicle_x", "person_x"],
    &["y_m", "y", "vehicle_y", "person_y"],
];
const SAMPLE_LAYOUT: Layout =
    [&["time_step"], &["distance_m"], FIRST_NODE_NAMES, SECOND_NODE_NAMES];

type RowParser = fn([Cell; 4], &ImportOptions, &mut Trace) -> Result<(), String>;

pub(super) fn parse_csv(
    path: &Path,
    text: &str,
    options: &ImportOptions,
    trace: &mut Trace,
) -> Result<(), Error> {
    let parsers: [(Layout, RowParser); 3] = [
        (INTERVAL_LAYOUT, parse_interval),
        (WAYPOINT_LAYOUT, parse_waypoint),
        (SAMPLE_LAYOUT, parse_sample),
    ];
    let count_matches = |header: &Header| {
        let counts = parsers
            .iter()
            .map(|(layout, _)| layout.iter().filter_map(|names| header.find_column(names)).count());
        counts.max().unwrap_or(0)
    };
    let table = Table::new(path, text, count_matches)?;
    for (layout, parse_row) in parsers {
        if let [Some(first), Some(second), Some(third), Some(fourth)] =
            layout.map(|names| table.header.find_column(names))
        {
            let columns = [first, second, third, fourth];
            return table.read_rows(&columns, &[], |row| {
                let cells = row.map(|row| columns.map(|name| row.get_cell(name)));
                let result = cells.clone().and_then(|cells| parse_row(cells, options, trace));
                trace.rows.count_row(result, cells.as_ref().map_or(&[], |cells| cells))
            });
        }
    }
    let headers = parsers.map(|(layout, _)| layout.map(|names| names[0]).join(","));
    Err(Error::from_file(
        path,
        format!("a header row must name the columns {}", headers.join(" or ")),
    ))
}

fn parse_interval(
    [start, end, first, second]: [Cell; 4],
    _: &ImportOptions,
    trace: &mut Trace,
) -> Result<(), String> {
    let times_us = [parse_time_us(start)?, parse_time_us(end)?];
    if times_us[1] < times_us[0] {
        return Err(end.describe_error(format!("at least {} ({})", start.name, start.text)));
    }
    trace.has_detections = true;
    if let Some(nodes) = trace.add_pair([first, second])? {
        trace.add_interval(times_us, nodes);
    }
    Ok(())
}

fn parse_waypoint(
    [time, node, x, y]: [Cell; 4],
    _: &ImportOptions,
    trace: &mut Trace,
) -> Result<(), String> {
    let time_us = parse_time_us(time)?;
    if [node, x, y].iter().all(|cell| cell.text.is_empty()) {
        trace.rows.vacant_count += 1;
        return Ok(());
    }
    let position_m = [parse_coordinate_m(x)?, parse_coordinate_m(y)?, 0.0];
    let node = trace.add_node(node)?;
    trace.add_point(node, Point { time_us, position_m });
    Ok(())
}

/// Parses one sample of the distance between two nodes. Steps count from 1.
fn parse_sample(
    [step, distance, first, second]: [Cell; 4],
    options: &ImportOptions,
    trace: &mut Trace,
) -> Result<(), String> {
    let (step_s, steps_per_day) =
        (options.step_s.unwrap_or(SAMPLE_STEP_S), u64::from(options.steps_per_day));
    if step_s == 0.0 {
        return Err("--step-s is 0; a proximity sample needs a positive step".into());
    }
    if step_s * steps_per_day as f64 > DAY_S {
        return Err(format!(
            "{steps_per_day} steps of {step_s} s exceed a day; lower --steps-per-day"
        ));
    }
    let max_step = (MAX_TIME_S / DAY_S) as u64 * steps_per_day;
    let index = step
        .parse_integer(max_step)?
        .checked_sub(1)
        .ok_or_else(|| step.describe_error("1 or more"))?;
    let day_us = round_time_us((index / steps_per_day) as f64 * DAY_S);
    let start_us = day_us + (index % steps_per_day) as i64 * round_time_us(step_s);
    let is_in_range = distance.parse_number()? <= options.range_m.unwrap_or(f64::MAX);
    let (end_us, nodes) = (start_us + round_time_us(step_s), trace.add_pair([first, second])?);
    trace.extend_span(end_us);
    if let Some(nodes) = nodes.filter(|_| is_in_range) {
        trace.add_interval([start_us, end_us], nodes);
    }
    Ok(())
}
