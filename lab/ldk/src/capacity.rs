//! Searches for the highest offered rate at which a system keeps 90% of the ceiling on time.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::value_parser;
use meshpay_scenario::{GeneratorOptions, Preset, SECOND_US, Scenario, generate_scenario};
use meshpay_sim::engine::EngineOptions;
use serde::Serialize;

use crate::chart::Chart;
use crate::comparison::System;
use crate::table::{Better, Figure, publish_figures, write_rows};
use crate::town::Tuning;

const REQUIRED_SHARE: f64 = 0.9;
/// Multiplies every balance, so that liquidity is not the limit.
const FUNDING_SCALE: f64 = 100.0;
/// No payment is offered while the mesh learns its first routes. That time would dominate a short
/// run, and costs LDK more than meshpay (`journal/measurements/ldk-benchmark.md`).
const WARM_UP_S: u32 = 40;
/// The search raises or lowers the rate by this factor. A run far above capacity is very slow.
const STEP_FACTOR: f64 = std::f64::consts::SQRT_2;
const MAX_STEP_COUNT: i32 = 12;

#[derive(clap::Args)]
pub struct Args {
    /// Where the result files go
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// Seeds the town and the runs
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The size of the town [default: that of port-halder]
    #[arg(long, value_name = "N")]
    node_count: Option<usize>,
    /// How long each run offers payments, after 40 s of warm-up
    #[arg(long, default_value_t = 180, value_parser = value_parser!(u32).range(1..))]
    duration_s: u32,
    /// Caps the sum of each device's links [default: no cap]
    #[arg(long, value_name = "BPS", value_parser = value_parser!(u64).range(1..))]
    device_rate_bps: Option<u64>,
    /// The first rates to try for meshpay and for LDK, in payments per hour
    #[arg(long, num_args = 2, default_values_t = [540_000, 120_000], value_parser = value_parser!(u32).range(1..))]
    start_rates: Vec<u32>,
    /// How often the gap between a passed and a failed rate, a factor of 1.41 at first, is bisected
    #[arg(long, default_value_t = 2)]
    bisection_count: u8,
    /// The threads of each system's runs. The two systems run at the same time
    #[arg(long = "threads", value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(1..=1024))]
    thread_count: u16,
    #[command(flatten)]
    tuning: Tuning,
}

/// One run, and one row of `runs.csv`.
#[derive(Serialize)]
struct Trial {
    system: System,
    payments_per_hour: f64,
    on_time_of_ceiling: f64,
    counter_on_time_of_ceiling: Option<f64>,
    counter_median_s: Option<f64>,
    liquidity_replay: f64,
    has_violation: bool,
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let results = System::run_both(|system| {
        let start_rate = args.start_rates[system as usize];
        let mut trials = Vec::new();
        let bounds = search_rate(start_rate.into(), args.bisection_count, |rate| {
            let trial = run_trial(args, system, rate)?;
            let has_passed = trial.on_time_of_ceiling >= REQUIRED_SHARE;
            trials.push(trial);
            Ok(has_passed)
        })?;
        trials.sort_by(|a, b| a.payments_per_hour.total_cmp(&b.payments_per_hour));
        Ok((bounds, trials))
    })?;
    write_rows(results.iter().flat_map(|(_, trials)| trials), &args.output_directory)?;
    let to_point =
        |trial: &Trial| (trial.payments_per_hour / 1e3, 100.0 * trial.on_time_of_ceiling);
    let chart = Chart {
        title: "Payments on time by offered rate",
        x_label: "thousand payments offered per hour",
        y_label: "on time, % of the ceiling",
        series: results.each_ref().map(|(_, trials)| trials.iter().map(to_point).collect()),
    };
    chart.write_svg(&args.output_directory.join("capacity.svg"))?;
    let bounds = results.each_ref().map(|(bounds, _)| bounds);
    let figures = [
        Figure::new("highest rate that passed (per hour)", Better::Higher, bounds.map(|b| b.0)),
        Figure::new("lowest rate that failed (per hour)", Better::Higher, bounds.map(|b| b.1)),
    ];
    publish_figures(&figures, &args.output_directory)?;
    let has_violation = results.iter().flat_map(|(_, trials)| trials).any(|t| t.has_violation);
    ensure!(!has_violation, "a run broke a promise; see has_violation in runs.csv");
    Ok(())
}

/// Returns the highest rate that passed `try_rate` and the lowest that failed.
fn search_rate(
    start_rate: f64,
    bisection_count: u8,
    mut try_rate: impl FnMut(f64) -> anyhow::Result<bool>,
) -> anyhow::Result<(Option<f64>, Option<f64>)> {
    let (mut passed, mut failed) = (None::<f64>, None::<f64>);
    let (mut steps, mut bisections) = (0..MAX_STEP_COUNT, 0..bisection_count);
    loop {
        let next_rate = match (passed, failed) {
            (None, None) => Some(start_rate),
            (Some(low), None) => steps.next().map(|_| low * STEP_FACTOR),
            (None, Some(high)) => steps.next().map(|_| high / STEP_FACTOR),
            (Some(low), Some(high)) => bisections.next().map(|_| (low * high).sqrt()),
        };
        let Some(rate) = next_rate.map(f64::round) else { return Ok((passed, failed)) };
        *if try_rate(rate)? { &mut passed } else { &mut failed } = Some(rate);
    }
}

fn build_scenario(args: &Args, rate: f64) -> anyhow::Result<Scenario> {
    let mut scenario = generate_scenario(&GeneratorOptions {
        node_count: args.node_count,
        duration_s: Some(f64::from(WARM_UP_S) + f64::from(args.duration_s)),
        payments_per_hour: Some(rate),
        funding_scale: FUNDING_SCALE,
        ..GeneratorOptions::new(Preset::PortHalder, args.seed)
    })?;
    scenario.settings.link.device_rate_bps = args.device_rate_bps;
    scenario.payments.retain(|payment| payment.time_us >= u64::from(WARM_UP_S) * SECOND_US);
    Ok(scenario)
}

fn run_trial(args: &Args, system: System, rate: f64) -> anyhow::Result<Trial> {
    let scenario = Arc::new(build_scenario(args, rate)?);
    let name = format!("{}-{rate}", system.get_name());
    let thread_count = args.thread_count.into();
    let engine = EngineOptions { seed: args.seed, thread_count, ..EngineOptions::default() };
    let directory = args.output_directory.join(&name);
    let report = system.simulate_scenario(&scenario, engine, args.tuning, &directory)?;
    let (all, counter) = (report.payments.all, report.payments.counter);
    let share =
        all.on_time_of_ceiling.with_context(|| format!("the ceiling of run {name} is 0"))?;
    eprintln!("{name}: {:.1}% of the ceiling on time", 100.0 * share);
    Ok(Trial {
        system,
        payments_per_hour: rate,
        on_time_of_ceiling: share,
        counter_on_time_of_ceiling: counter.on_time_of_ceiling,
        counter_median_s: counter.receipt_time_s.p50,
        liquidity_replay: all.liquidity_replay,
        has_violation: report.verdict.has_violation(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_brackets_the_limit_from_either_side_and_ends_without_one() {
        let search_limit = |limit: f64| search_rate(6400.0, 2, |rate| Ok(rate <= limit)).unwrap();
        for limit in [1000.0, 20_000.0] {
            let (Some(passed), Some(failed)) = search_limit(limit) else { panic!("{limit}") };
            assert!(passed <= limit && limit < failed && failed < 1.1 * passed);
        }
        assert!(matches!(search_limit(0.0), (None, Some(99.0..=101.0))));
        assert!(matches!(search_limit(f64::MAX), (Some(409_000.0..=410_000.0), None)));
    }
}
