//! The line formats of The ONE and BonnMotion.

use std::collections::BTreeMap;
use std::path::Path;

use meshpay_table::Cell;

use super::proximity::Point;
use super::trace::{Trace, parse_coordinate_m, parse_time_us};
use crate::Error;

/// Calls `handle_line` with the fields of each line that is neither blank nor a `#` comment.
/// Whitespace and `separators` separate fields.
pub(super) fn read_lines<'a>(
    path: &Path,
    text: &'a str,
    separators: &[char],
    mut handle_line: impl FnMut(&[&'a str]) -> Result<(), String>,
) -> Result<(), Error> {
    let mut fields = Vec::new();
    let lines = text.lines().flat_map(|line| line.split('\r'));
    for (line_number, line) in (1..).zip(lines) {
        let is_separator =
            |character: char| character.is_whitespace() || separators.contains(&character);
        fields.clear();
        fields.extend(line.split(is_separator).filter(|field| !field.is_empty()));
        if fields.first().is_some_and(|field| !field.starts_with('#')) {
            handle_line(&fields).map_err(|message| Error::from_line(path, line_number, message))?;
        }
    }
    Ok(())
}

/// Parses the line `fields` with `parse_fields`, and counts it as a row of `trace`.
pub(super) fn parse_row(
    trace: &mut Trace,
    fields: &[&str],
    parse_fields: impl FnOnce(&mut Trace) -> Result<(), String>,
) -> Result<(), String> {
    let result = parse_fields(trace);
    let suspects = if result.is_err() { fields } else { &[] };
    let cells: Vec<_> = suspects.iter().map(|text| Cell::new("a field", text)).collect();
    trace.rows.count_row(result, &cells)
}

/// Pairs the leading `fields` with their `names`. At most `max_count` fields are allowed.
fn name_fields<'a, const N: usize>(
    fields: &[&'a str],
    names: [&'a str; N],
    max_count: usize,
) -> Result<[Cell<'a>; N], String> {
    if !(N..=max_count).contains(&fields.len()) {
        return Err(format!("{} fields; expected `{}`", fields.len(), names.join(" ")));
    }
    Ok(std::array::from_fn(|index| Cell::new(names[index], fields[index])))
}

/// Parses a time and two or three coordinates.
fn parse_point(time: &str, coordinates: &[&str]) -> Result<Point, String> {
    let mut position_m = [0.0; 3];
    for ((value_m, name), text) in position_m.iter_mut().zip(["x", "y", "z"]).zip(coordinates) {
        *value_m = parse_coordinate_m(Cell::new(name, text))?;
    }
    Ok(Point { time_us: parse_time_us(Cell::new("time", time))?, position_m })
}

/// Drops the group prefix of an id such as `p12`.
fn strip_prefix(cell: Cell) -> Cell {
    let digits = cell.text.trim_start_matches(|character: char| !character.is_ascii_digit());
    if digits.parse::<u64>().is_ok() && !cell.text.starts_with('-') {
        Cell { text: digits, ..cell }
    } else {
        cell
    }
}

/// Parses `time CONN a b up|down [interface]`, and skips other events. A repeated `up` and a `down`
/// without an `up` have no effect, and an open contact ends with the last event.
pub(super) fn parse_one_connections(
    path: &Path,
    text: &str,
    trace: &mut Trace,
) -> Result<(), Error> {
    let (mut events, mut last_us) = (Vec::new(), 0);
    trace.has_detections = true;
    read_lines(path, text, &[], |fields| {
        parse_row(trace, fields, |trace| {
            let [time, action] = name_fields(fields, ["time", "action"], usize::MAX)?;
            let time_us = parse_time_us(time)?;
            if action.text.eq_ignore_ascii_case("CONN") {
                let [_, _, first, second, state] =
                    name_fields(fields, ["time", "CONN", "a", "b", "state"], 6)?;
                let is_up = state.parse_choice(&[("up", true), ("down", false)])?;
                let nodes = trace.add_pair([first, second].map(strip_prefix))?;
                events.extend(nodes.map(|nodes| (time_us, (nodes, fields.get(5).copied()), is_up)));
            }
            last_us = trace.extend_span(time_us);
            Ok(())
        })
    })?;
    events.sort_by_key(|(time_us, _, _)| *time_us);
    let mut start_times_us = BTreeMap::new();
    for (time_us, link, is_up) in events {
        if is_up {
            start_times_us.entry(link).or_insert(time_us);
        } else if let Some(start_us) = start_times_us.remove(&link) {
            trace.add_interval([start_us, time_us], link.0);
        }
    }
    for ((nodes, _), start_us) in start_times_us {
        trace.add_interval([start_us, last_us], nodes);
    }
    Ok(())
}

/// Parses `minTime maxTime minX maxX minY maxY [minZ maxZ]`, then `time id x y [z]`.
pub(super) fn parse_one_movement(path: &Path, text: &str, trace: &mut Trace) -> Result<(), Error> {
    let mut is_first = true;
    read_lines(path, text, &[], |fields| {
        if std::mem::take(&mut is_first) {
            let names = ["minTime", "maxTime", "minX", "maxX", "minY", "maxY"];
            for time in &name_fields(fields, names, 8)?[..2] {
                trace.extend_span(parse_time_us(*time)?);
            }
            return Ok(());
        }
        parse_row(trace, fields, |trace| {
            let [time, id, _, _] = name_fields(fields, ["time", "id", "x", "y"], 5)?;
            let point = parse_point(time.text, &fields[2..])?;
            let node = trace.add_node(id)?;
            trace.add_point(node, point);
            Ok(())
        })
    })
}

/// Parses one line of `time x y` per node, or of `time x y z` after a `#3D` header.
pub(super) fn parse_bonnmotion(path: &Path, text: &str, trace: &mut Trace) -> Result<(), Error> {
    let is_3d = text.trim_start().get(..3).is_some_and(|start| start.eq_ignore_ascii_case("#3D"));
    let group_size = if is_3d { 4 } else { 3 };
    let (mut node_count, mut is_plausible) = (0usize, false);
    read_lines(path, text, &[], |fields| {
        if !fields.len().is_multiple_of(group_size) {
            return Err(format!("{} numbers; expected a multiple of {group_size}", fields.len()));
        }
        let node = trace.add_node(Cell::new("node", &node_count.to_string()))?;
        node_count += 1;
        let mut previous_us = i64::MIN;
        for group in fields.chunks(group_size) {
            let point = parse_point(group[0], &group[1..])?;
            if point.time_us < std::mem::replace(&mut previous_us, point.time_us) {
                return Err(Cell::new("time", group[0]).describe_error("ascending times"));
            }
            trace.add_point(node, point);
        }
        is_plausible |= fields.len() > group_size || previous_us == 0;
        Ok(())
    })?;
    if node_count > 0 && !is_plausible {
        let message = "each line has one triple, and none is at time 0, as in a SocioPatterns file; \
            check --format";
        return Err(Error::from_file(path, message));
    }
    Ok(())
}
