//! Line charts as inline SVG.

use maud::{Markup, html};

const WIDTH: f64 = 420.0;
const HEIGHT: f64 = 190.0;
/// The edges of the plot area.
const LEFT: f64 = 46.0;
const RIGHT: f64 = WIDTH - 22.0;
const TOP: f64 = 8.0;
const BOTTOM: f64 = HEIGHT - 22.0;
/// The ends of a logarithmic axis, as powers of ten seconds.
const MIN_EXPONENT: i32 = -2;
const MAX_EXPONENT: i32 = 4;

/// A horizontal axis, in seconds.
pub(super) enum Axis {
    /// From 0 to this many seconds.
    Time(f64),
    /// From 10 ms to 10,000 s.
    Logarithmic,
}

impl Axis {
    fn compute_x(&self, seconds: f64) -> f64 {
        let fraction = match *self {
            Self::Time(duration_s) => seconds / duration_s,
            Self::Logarithmic => {
                (seconds.log10() - f64::from(MIN_EXPONENT)) / f64::from(MAX_EXPONENT - MIN_EXPONENT)
            }
        };
        LEFT + fraction.clamp(0.0, 1.0) * (RIGHT - LEFT)
    }

    fn list_ticks(&self) -> Vec<(f64, String)> {
        let Self::Time(duration_s) = *self else {
            let values = (MIN_EXPONENT..=MAX_EXPONENT).map(|exponent| 10f64.powi(exponent));
            return values
                .map(|seconds| (seconds, format!("{} s", format_tick(seconds))))
                .collect();
        };
        let units = [(86_400.0, "d"), (3600.0, "h"), (60.0, "min")];
        let (unit_s, name) =
            units.into_iter().find(|(unit_s, _)| duration_s >= 3.0 * unit_s).unwrap_or((1.0, "s"));
        let ticks = list_round_values(duration_s / unit_s).into_iter();
        let ticks = ticks.map(|value| (value * unit_s, format!("{} {name}", format_tick(value))));
        ticks.filter(|(seconds, _)| *seconds <= duration_s).collect()
    }
}

/// Returns up to 7 evenly spaced round values from 0 to at least `max`.
fn list_round_values(max: f64) -> Vec<f64> {
    let max = if max > 0.0 { max } else { 1.0 };
    let magnitude = 10f64.powf((max / 6.0).log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * magnitude);
    let step = steps.into_iter().find(|step| max / step <= 6.0).unwrap_or(10.0 * magnitude);
    (0..=(max / step).ceil() as u32).map(|index| f64::from(index) * step).collect()
}

fn format_tick(value: f64) -> String {
    format!("{value:.6}").trim_end_matches('0').trim_end_matches('.').to_owned()
}

/// One curve.
pub(super) struct Line {
    label: &'static str,
    points: Vec<(f64, f64)>,
}

impl Line {
    pub fn new(label: &'static str, points: impl Iterator<Item = (f64, f64)>) -> Self {
        Self { label, points: points.collect() }
    }
}

/// Up to three curves over one pair of axes. The vertical axis starts at 0.
pub(super) struct Chart {
    pub title: &'static str,
    pub x_axis: Axis,
    pub lines: Vec<Line>,
}

impl Chart {
    pub fn has_points(&self) -> bool {
        self.lines.iter().any(|line| !line.points.is_empty())
    }

    pub fn render_chart(&self) -> Markup {
        let values = self.lines.iter().flat_map(|line| &line.points).map(|&(_, value)| value);
        let y_ticks = list_round_values(values.fold(0.0, f64::max));
        let max_value = y_ticks.last().copied().unwrap_or(1.0);
        let compute_y = |value: f64| BOTTOM - value / max_value * (BOTTOM - TOP);
        let format_points = |line: &Line| {
            // The repeated first point makes a curve of one point visible, as a round cap.
            let points = line.points.first().into_iter().chain(&line.points);
            let points = points
                .map(|&(x, y)| format!("{:.1},{:.1}", self.x_axis.compute_x(x), compute_y(y)));
            points.collect::<Vec<_>>().join(" ")
        };
        html! {
            section {
                h2 { (self.title) }
                svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(self.title) {
                    @for value in &y_ticks {
                        @let y = compute_y(*value).round();
                        line x1=(LEFT) x2=(RIGHT) y1=(y) y2=(y) {}
                        text x=(LEFT - 6.0) y=(y + 4.0) text-anchor="end" { (format_tick(*value)) }
                    }
                    @for (seconds, label) in self.x_axis.list_ticks() {
                        text x=(self.x_axis.compute_x(seconds).round()) y=(HEIGHT - 5.0) text-anchor="middle" { (label) }
                    }
                    @for (index, line) in self.lines.iter().enumerate().rev() {
                        polyline points=(format_points(line)) style={ "stroke:var(--line-" (index) ")" } {}
                    }
                }
                p.legend {
                    @for (index, line) in self.lines.iter().enumerate() {
                        span { i style={ "background:var(--line-" (index) ")" } {} (line.label) }
                    }
                }
            }
        }
    }
}
