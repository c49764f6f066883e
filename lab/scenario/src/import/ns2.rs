//! ns-2 movement files.

use std::collections::BTreeMap;
use std::path::Path;

use meshpay_table::Cell;

use super::lines::{parse_row, read_lines};
use super::proximity::{Point, find_leg, multiply_vectors, subtract_vectors};
use super::trace::{MAX_TIME_S, Trace, parse_coordinate_m, parse_time_us, round_time_us};
use crate::Error;

enum Command {
    /// Sets the coordinate on one axis, and stops the node.
    Set { axis: usize, value_m: f64 },
    /// Starts a straight leg, which replaces the current one.
    Move { x_m: f64, y_m: f64, speed_m_per_s: f64 },
}

/// Parses `$node_(k) set X_ x` and `$ns_ at t "$node_(k) setdest x y speed"`, in any order.
pub(super) fn parse_ns2(path: &Path, text: &str, trace: &mut Trace) -> Result<(), Error> {
    let mut commands: BTreeMap<_, Vec<_>> = BTreeMap::new();
    read_lines(path, text, &['"', ';'], |fields| {
        parse_row(trace, fields, |trace| {
            let (time_us, fields) = match fields {
                ["$ns_" | "$ns", "at", text, rest @ ..] => {
                    (Some(parse_time_us(Cell::new("time", text))?), rest)
                }
                _ => (None, fields),
            };
            let (target, arguments) = match fields {
                ["$god_", ..] | ["set", "god_", ..] => return Ok(()),
                [target, arguments @ ..] => (*target, arguments),
                [] => ("", fields),
            };
            let id = target
                .trim_start_matches('\\')
                .strip_prefix("$node_(")
                .and_then(|rest| rest.strip_suffix(')'));
            let id =
                id.ok_or_else(|| Cell::new("the target", target).describe_error("$node_(ID)"))?;
            let command = parse_command(arguments)?;
            let node = trace.add_node(Cell::new("the node id", id))?;
            commands.entry(node).or_default().push((time_us, command));
            Ok(())
        })
    })?;
    for (node, mut commands) in commands {
        commands.sort_by_key(|(time_us, _)| *time_us);
        trace.record_times_us.push(commands.iter().filter_map(|(time_us, _)| *time_us).collect());
        let mut points = vec![Point { time_us: 0, position_m: [0.0; 3] }];
        for (time_us, command) in commands {
            apply_command(&mut points, time_us.unwrap_or(0).max(0), &command);
        }
        points.into_iter().for_each(|point| trace.add_point(node, point));
    }
    Ok(())
}

fn parse_command(arguments: &[&str]) -> Result<Command, String> {
    let parse_value = |name, text| parse_coordinate_m(Cell::new(name, text));
    match *arguments {
        ["set", text, value] => Ok(Command::Set {
            axis: Cell::new("the axis", text).parse_choice(&[("X_", 0), ("Y_", 1), ("Z_", 2)])?,
            value_m: parse_value(text, value)?,
        }),
        ["setdest", x, y, speed] => {
            let speed_m_per_s = parse_value("speed", speed)?;
            if speed_m_per_s < 0.0 {
                return Err(Cell::new("speed", speed).describe_error("0 or more"));
            }
            Ok(Command::Move {
                x_m: parse_value("x", x)?,
                y_m: parse_value("y", y)?,
                speed_m_per_s,
            })
        }
        _ => Err(Cell::new("the command", &arguments.join(" "))
            .describe_error("`set X_|Y_|Z_ value` or `setdest x y speed`")),
    }
}

/// Cuts the movement in `points` off at `time_us`, and appends the effect of `command`.
fn apply_command(points: &mut Vec<Point>, time_us: i64, command: &Command) {
    let current = find_leg(points, time_us).start;
    points.pop_if(|point| point.time_us > time_us);
    points.push(current);
    let mut next = current;
    match *command {
        Command::Set { axis, value_m } => next.position_m[axis] = value_m,
        Command::Move { speed_m_per_s: 0.0, .. } => return,
        Command::Move { x_m, y_m, speed_m_per_s } => {
            let offset_m = subtract_vectors([x_m, y_m, current.position_m[2]], current.position_m);
            let duration_s = multiply_vectors(offset_m, offset_m).sqrt() / speed_m_per_s;
            next.time_us += round_time_us(duration_s.min(MAX_TIME_S));
            next.position_m[..2].copy_from_slice(&[x_m, y_m]);
        }
    }
    points.push(next);
}
