//! `report.html`: one page that loads nothing else. The tables and charts need no script.

mod absence;
mod chart;
mod glossary;
mod map;

use maud::{DOCTYPE, Markup, PreEscaped, html};
use meshpay_checker::{Finding, Verdict};

use self::chart::{Axis, Chart, Line};
use crate::figures::Analysis;
use crate::summary::{DAY_COLUMNS, DayRow, TABLE_ROWS, format_percent};
use crate::{GroupFigures, OnTime, Period, Report};

const CONTENT_SECURITY_POLICY: &str =
    "default-src 'none'; style-src 'unsafe-inline'; script-src 'unsafe-inline'";
/// The most periods in the on-time chart before it uses the next longer period.
const MAX_CHART_PERIOD_COUNT: usize = 120;
/// The points of a latency curve.
const LATENCY_POINT_COUNT: usize = 300;

/// Returns the page.
pub(crate) fn render_page(analysis: &Analysis, report: &Report) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content=(CONTENT_SECURITY_POLICY);
                title { (report.scenario) ": meshpay report" }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                header {
                    h1 { (report.scenario) }
                    p {
                        (report.node_count) " nodes, " (report.channel_count) " channels, "
                        (report.payments.all.offered_count) " payments in " (report.duration_s) " s. "
                        "Runner " (report.runner) ", seed " (report.seed) "."
                    }
                }
                div.tiles { (render_tiles(report)) }
                (map::render_map(analysis))
                div.grid {
                    @for chart in build_charts(analysis, report) { (chart.render_chart()) }
                }
                div.grid.wide {
                    section { h2 { "Payments" } (render_table(report)) }
                    @if let Some(rows) = report.list_day_rows() {
                        section { h2 { "Per day" } (render_days(&rows)) }
                    }
                    section { h2 { "Not on time, by cause" } (render_causes(report)) }
                    @if !report.verdict.promises.is_empty() {
                        section { h2 { "Promises" } (render_verdict(&report.verdict)) }
                    }
                    section {
                        h2 { "Network" }
                        dl { @for (title, line) in report.list_lines() { dt { (title) } dd { (line) } } }
                    }
                }
                section {
                    h2 { "Terms" }
                    dl { @for (term, meaning) in glossary::TERMS { dt { (term) } dd { (meaning) } } }
                }
            }
        }
    };
    page.into_string()
}

fn render_tiles(report: &Report) -> Markup {
    let promises = &report.verdict.promises;
    html! {
        @if !promises.is_empty() {
            div.tile {
                span { "Promises kept" }
                strong.(if report.verdict.has_violation() { "bad" } else { "good" }) {
                    (promises.iter().filter(|promise| promise.is_kept).count()) " of " (promises.len())
                }
                span { (report.verdict.violation_count) " violations" }
            }
        }
        @for (title, group) in report.list_groups().iter().take(2).filter(|(_, g)| g.offered_count > 0) {
            div.tile {
                span { (title) " payments on time" }
                strong { (format_percent(group.shares.on_time)) }
                span {
                    "bound " (format_percent(group.bound.on_time))
                    ", ceiling " (format_percent(group.ceiling.on_time))
                }
            }
        }
        @if let Some(seconds) = report.payments.all.receipt_time_s.p50 {
            div.tile {
                span { "Median time to the receipt" }
                strong { (format!("{seconds:.2} s")) }
                span { "of all " (report.payments.all.offered_count) " payments, failed ones too" }
            }
        }
    }
}

fn render_table(report: &Report) -> Markup {
    let groups = report.list_groups();
    html! {
        table.numbers {
            tr { td {} @for (title, _) in groups { th { (title) } } }
            @for (title, format_cell) in TABLE_ROWS {
                tr { th { (title) } @for (_, group) in groups { td { (format_cell(group)) } } }
            }
        }
        p.note { "A dash is undefined or infinite: a failed payment never gets its receipt." }
    }
}

fn render_days(rows: &[DayRow]) -> Markup {
    html! {
        table.numbers {
            tr { @for (title, _) in DAY_COLUMNS { th { (title) } } }
            @for row in rows { tr { @for cell in row { td { (cell) } } } }
        }
    }
}

fn render_causes(report: &Report) -> Markup {
    let render_group = |title: &str, group: &GroupFigures| {
        let max_count = group.not_on_time_by_cause.values().copied().max().unwrap_or(1);
        html! {
            tr { th colspan="3" { (title) } }
            @for (cause, count) in &group.not_on_time_by_cause {
                tr {
                    td { (cause.to_string().replace('_', " ")) }
                    td.count { (count) }
                    td.bar {
                        div style={ "width:" (100 * count / max_count) "%;background:var(--" (cause) ")" } {}
                        small.note { (glossary::explain_cause(*cause)) }
                    }
                }
            }
            @if group.not_on_time_by_cause.is_empty() { tr { td colspan="3" { "none" } } }
        }
    };
    html! {
        table { @for (title, group) in report.list_groups().iter().take(2) { (render_group(title, group)) } }
    }
}

fn render_verdict(verdict: &Verdict) -> Markup {
    let render_findings = |title: &str, count: usize, findings: &[Finding]| {
        html! {
            @if count > 0 {
                details {
                    summary { (title) ": " (count) }
                    ul { @for finding in findings { li { (finding) } } }
                }
            }
        }
    };
    html! {
        table {
            @for promise in &verdict.promises {
                tr {
                    td { (promise.number) ". " (promise.text) }
                    td.count { (promise.check_count) " checks" }
                    @if promise.is_kept { td.good { "kept" } } @else { td.bad { "broken" } }
                }
            }
        }
        p.note {
            "Answers at the deadline: " (verdict.committed_at_deadline_count) " committed, "
            (verdict.recovering_at_deadline_count) " recovering."
        }
        (render_findings("Violations", verdict.violation_count, &verdict.violations))
        (render_findings("Outside the guarantee", verdict.outside_guarantee_count, &verdict.outside_guarantee))
    }
}

fn build_charts(analysis: &Analysis, report: &Report) -> Vec<Chart> {
    let (load, traffic) = (&report.load, &report.traffic.series);
    let build_load_line = |label, get_value: &dyn Fn(&crate::LoadPoint) -> f64| {
        Line::new(label, load.series.iter().map(|point| (point.time_s, get_value(point))))
    };
    let build_traffic_line = |label, get_share: fn(&crate::TrafficPoint) -> f64| {
        Line::new(label, traffic.iter().map(|point| (point.time_s, 100.0 * get_share(point))))
    };
    let build = |title, lines| Chart { title, x_axis: Axis::Time(report.duration_s), lines };
    let charts = [
        build("Counter payments on time, %", build_on_time_lines(report, |period| period.counter)),
        build("Remote payments on time, %", build_on_time_lines(report, |period| period.remote)),
        Chart {
            title: "Offered payments with a receipt within a time, %",
            x_axis: Axis::Logarithmic,
            lines: vec![
                build_latency_line(analysis, "counter", true),
                build_latency_line(analysis, "remote", false),
            ],
        },
        build(
            "Locked funds, % of the channel capacity",
            vec![
                build_load_line("locked", &|point| {
                    100.0 * point.locked_cents / load.capacity_cents.max(1.0)
                }),
                build_load_line("in funding locks", &|point| {
                    100.0 * point.funding_cents / load.capacity_cents.max(1.0)
                }),
            ],
        ),
        build(
            "Payments in flight and open locks",
            vec![
                build_load_line("payments", &|point| point.in_flight_count),
                build_load_line("locks", &|point| point.open_lock_count),
                build_load_line("locks past the deadline", &|point| point.overdue_lock_count),
            ],
        ),
        build(
            "Use of the average link, % of its rate",
            vec![
                build_traffic_line("payment traffic", |point| point.payment_share),
                build_traffic_line("overhead", |point| point.overhead_share),
            ],
        ),
    ];
    charts.into_iter().filter(Chart::has_points).collect()
}

fn build_on_time_lines(report: &Report, get_method: fn(&Period) -> OnTime) -> Vec<Line> {
    let series = &report.series;
    let days: Vec<_> = series.days.iter().map(|day| day.period).collect();
    let periods = [&series.minutes, &series.hours]
        .into_iter()
        .find(|periods| (1..=MAX_CHART_PERIOD_COUNT).contains(&periods.len()))
        .unwrap_or(&days);
    let periods =
        periods.iter().map(|period| ((period.start_s + period.end_s) / 2.0, get_method(period)));
    let periods = periods.filter(|(_, shares)| shares.offered_count > 0);
    vec![
        Line::new(
            "on time",
            periods.clone().map(|(time_s, shares)| (time_s, 100.0 * shares.on_time)),
        ),
        Line::new("ceiling", periods.map(|(time_s, shares)| (time_s, 100.0 * shares.ceiling))),
    ]
}

fn build_latency_line(analysis: &Analysis, label: &'static str, is_counter: bool) -> Line {
    let rows = analysis.rows.iter().filter(|row| row.is_counter() == is_counter);
    let offered_count = rows.clone().count();
    let mut times: Vec<_> = rows
        .filter_map(|row| Some(row.get_saved_time()?.get_elapsed_us(row.get_start())))
        .collect();
    times.sort_unstable();
    let step = times.len().div_ceil(LATENCY_POINT_COUNT).max(1);
    let points = times.iter().enumerate().rev().step_by(step).map(|(index, &time_us)| {
        (time_us as f64 / 1e6, 100.0 * (index + 1) as f64 / offered_count as f64)
    });
    Line::new(label, points)
}
