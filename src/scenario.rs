//! `meshpay scenario`: generates, imports and measures scenarios.

mod replan;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Result, ensure};
use clap::Subcommand;
use meshpay_scenario::{
    BoundSummary, ContactStatistics, GeneratorOptions, Import, ImportOptions, Method, Optimum,
    Payment, SECOND_US, Scenario, Shares, compute_exact_bound, compute_partial_bound,
    compute_roofline, convert_seconds, format_seconds, generate_scenario, import_trace,
};
use serde_json::{Value, json};

use crate::console::{print_diagnostic, print_line};

/// `generate` states its cost before it starts, if that is at least this long.
const MIN_STATED_CPU_TIME_S: f64 = 30.0;
/// The same for a command that loads a scenario of this many nodes or node-hours.
const MIN_STATED_NODE_COUNT: usize = 20_000;
const MIN_STATED_NODE_HOUR_COUNT: f64 = 100_000.0;

/// The arguments of `meshpay scenario`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Generate a town from a preset
    Generate {
        #[command(flatten)]
        options: GeneratorOptions,
        /// The scenario directory to write
        #[arg(long = "out", value_name = "DIR")]
        output_directory: PathBuf,
    },
    /// Turn a contact or mobility trace into a scenario, with added channels and payments
    Import {
        /// The trace; decompressed if its name ends in .gz
        file: PathBuf,
        #[command(flatten)]
        options: ImportOptions,
        /// The scenario directory to write
        #[arg(long = "out", value_name = "DIR")]
        output_directory: PathBuf,
    },
    /// Copy a scenario with the channels that `town plan` chooses for the same money
    Replan(replan::Args),
    /// Print the shares of payments that an omniscient router could finish
    Bound {
        #[command(flatten)]
        selection: Selection,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print, as JSON, the least possible times to finish a sample of the payments
    Roofline {
        #[command(flatten)]
        selection: Selection,
        /// The number of payments to solve, evenly spaced in file order
        #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(1..))]
        sample_count: u32,
    },
    /// Validate a scenario, and print figures of its contacts and payments as JSON
    Describe {
        /// The scenario directory
        scenario: PathBuf,
    },
}

/// A scenario and a time window of its payments.
#[derive(clap::Args)]
struct Selection {
    /// The scenario directory
    scenario: PathBuf,
    /// Select the payments that start at or after this time
    #[arg(long = "from-s", value_name = "SECONDS", value_parser = parse_time, default_value = "0")]
    start_us: u64,
    /// Select the payments that start before this time
    #[arg(long = "to-s", value_name = "SECONDS", value_parser = parse_time)]
    end_us: Option<u64>,
}

impl Selection {
    /// Returns the indices of the selected payments. An empty window is an error.
    fn list_indices(&self, scenario: &Scenario) -> Result<Vec<usize>> {
        let is_selected = |index: &usize| self.contains_payment(&scenario.payments[*index], None);
        let indices: Vec<_> = (0..scenario.payments.len()).filter(is_selected).collect();
        ensure!(
            !indices.is_empty() || scenario.payments.is_empty(),
            "none of the {} payments starts between --from-s and --to-s",
            scenario.payments.len()
        );
        Ok(indices)
    }

    fn contains_payment(&self, payment: &Payment, method: Option<Method>) -> bool {
        (self.start_us..self.end_us.unwrap_or(u64::MAX)).contains(&payment.time_us)
            && method.is_none_or(|method| method == payment.method)
    }
}

/// The sets of payments that figures are given for.
const GROUPS: [(&str, Option<Method>); 3] =
    [("counter", Some(Method::Invoice)), ("remote", Some(Method::Address)), ("all", None)];

fn parse_time(text: &str) -> Result<u64, &'static str> {
    text.parse().ok().and_then(convert_seconds).ok_or("expected a non-negative number of seconds")
}

/// Runs `meshpay scenario`.
pub fn run(args: Args) -> Result<ExitCode> {
    let output = match args.command {
        Command::Generate { options, output_directory } => {
            options.validate()?;
            let cpu_time_s = options.estimate_cpu_time_s();
            if cpu_time_s >= MIN_STATED_CPU_TIME_S {
                print_diagnostic(format!(
                    "Generating {} nodes and {:.0} million contacts takes about {:.0} min.",
                    options.get_node_count(),
                    options.estimate_contact_count() / 1e6,
                    (cpu_time_s / 60.0).ceil()
                ));
            }
            write_scenario(&generate_scenario(&options)?, &output_directory)?
        }
        Command::Import { file, options, output_directory } => {
            let Import { scenario, notes } = import_trace(&file, &options)?;
            let trace_path = file.canonicalize()?;
            ensure!(
                trace_path.parent() != output_directory.canonicalize().ok().as_deref(),
                "--out is the directory of {}, which the scenario's files could replace; choose another",
                file.display()
            );
            let summary = write_scenario(&scenario, &output_directory)?;
            let lines = [summary, format_contacts(&scenario.measure_contacts())].into_iter();
            lines.chain(notes.iter().map(|note| format!("{note}."))).collect::<Vec<_>>().join("\n")
        }
        Command::Replan(args) => replan::replan_scenario(&args)?,
        Command::Bound { selection, json } => format_bound(&selection, json)?,
        Command::Roofline { selection, sample_count } => {
            format!("{:#}", measure_roofline(&selection, sample_count as usize)?)
        }
        Command::Describe { scenario } => {
            let scenario = Scenario::load(&scenario)?;
            let (contacts, payments) = (scenario.measure_contacts(), scenario.measure_payments());
            let summary = format_size(&scenario);
            format!("{:#}", json!({"summary": summary, "contacts": contacts, "payments": payments}))
        }
    };
    print_line(output)?;
    Ok(ExitCode::SUCCESS)
}

/// States the size of a large `scenario` on standard error, before a long computation on it.
pub fn state_cost(scenario: &Scenario) {
    let (settings, node_count) = (&scenario.settings, scenario.nodes.len());
    let hour_count =
        (settings.pre_storm_us + settings.duration_us) as f64 / SECOND_US as f64 / 3600.0;
    let node_hour_count = node_count as f64 * hour_count;
    if node_count >= MIN_STATED_NODE_COUNT || node_hour_count >= MIN_STATED_NODE_HOUR_COUNT {
        print_diagnostic(format!(
            "This scenario has {node_count} nodes and {node_hour_count:.0} node-hours. Memory grows \
             with the first and time with the second; port-halder has 6,300 and 6,500."
        ));
    }
}

fn write_scenario(scenario: &Scenario, output_directory: &Path) -> Result<String> {
    scenario.write(output_directory)?;
    Ok(format!("Wrote {}: {}", output_directory.display(), format_size(scenario)))
}

fn format_size(scenario: &Scenario) -> String {
    format!(
        "{} nodes, {} channels, {} payments and {} faults in {} s",
        scenario.nodes.len(),
        scenario.channels.len(),
        scenario.payments.len(),
        scenario.faults.len(),
        format_seconds(scenario.settings.duration_us),
    )
}

fn format_contacts(statistics: &ContactStatistics) -> String {
    let ContactStatistics { contact_count, pair_count, node_count, total_s, median_s, .. } =
        statistics;
    format!(
        "{contact_count} contacts of {pair_count} pairs among {node_count} nodes; \
         {total_s:.3} contact seconds; median contact {median_s} s"
    )
}

fn format_bound(selection: &Selection, is_json: bool) -> Result<String> {
    let scenario = Scenario::load(&selection.scenario)?;
    state_cost(&scenario);
    let bound = compute_partial_bound(&scenario, selection.list_indices(&scenario)?);
    let summaries = GROUPS.map(|(name, method)| {
        (name, bound.summarize(&scenario, |_, payment| selection.contains_payment(payment, method)))
    });
    if is_json {
        return Ok(format!("{:#}", Value::from_iter(summaries.map(|(name, s)| (name, json!(s))))));
    }
    let header = "          payments     5 s    15 s    60 s   120 s  deadline   on time  liquidity  ceiling";
    let rows = summaries.map(|(name, summary)| format_bound_row(name, &summary));
    Ok(format!("{header}\n{}", rows.join("\n")))
}

fn format_bound_row(name: &str, summary: &BoundSummary) -> String {
    let Shares { within_5_s, within_15_s, within_60_s, within_120_s, by_deadline, on_time } =
        summary.bound;
    let cells = [
        (within_5_s, 7),
        (within_15_s, 7),
        (within_60_s, 7),
        (within_120_s, 7),
        (by_deadline, 9),
        (on_time, 9),
        (summary.liquidity_replay, 10),
        (summary.ceiling.on_time, 8),
    ];
    let cells = cells.map(|(share, width)| format!("{:width$.1}%", 100.0 * share));
    format!("{name:8}{:10}{}", summary.payment_count, cells.concat())
}

fn measure_roofline(selection: &Selection, sample_count: usize) -> Result<Value> {
    let scenario = Scenario::load(&selection.scenario)?;
    state_cost(&scenario);
    let payments = &scenario.payments;
    let selected = selection.list_indices(&scenario)?;
    let step = selected.len().div_ceil(sample_count).max(1);
    let indices: Vec<_> = selected.into_iter().step_by(step).collect();
    let times_us = indices.iter().map(|index| payments[*index].time_us);
    let span_us = times_us.clone().max().unwrap_or(0) - times_us.min().unwrap_or(0);
    let span_us_per_step = span_us as f64 / step as f64;
    let summarize_groups = |optima: Vec<Option<Optimum>>| {
        Value::from_iter(GROUPS.map(|(name, method)| {
            let rows = indices.iter().zip(&optima);
            let rows =
                rows.filter(|(index, _)| selection.contains_payment(&payments[**index], method));
            let samples: Vec<_> =
                rows.map(|(index, optimum)| (&payments[*index], *optimum)).collect();
            (name, summarize_optima(&samples, span_us_per_step))
        }))
    };
    Ok(json!({
        "receipt": summarize_groups(compute_roofline(&scenario, &indices)),
        "lock_and_reply": summarize_groups(compute_exact_bound(&scenario, &indices)),
    }))
}

/// Summarizes `samples`. Times and counts are of the payments that finish; the others are in
/// flight until their deadline. `span_us_per_step` is the sampled time span divided by the number
/// of payments that one sample stands for.
fn summarize_optima(samples: &[(&Payment, Option<Optimum>)], span_us_per_step: f64) -> Value {
    let finished: Vec<_> = samples.iter().filter_map(|(_, optimum)| optimum.as_ref()).collect();
    let open_times_us = samples.iter().map(|(payment, optimum)| {
        optimum.map_or(payment.timeout_us, |optimum| optimum.duration_us) as f64
    });
    let compute_median = |get_value: fn(&Optimum) -> f64| {
        let mut values: Vec<_> = finished.iter().map(|optimum| get_value(optimum)).collect();
        values.sort_by(f64::total_cmp);
        values.get(values.len() / 2).copied()
    };
    let get_duration_s = |optimum: &Optimum| optimum.duration_us as f64 / SECOND_US as f64;
    let total_s: f64 = finished.iter().map(|optimum| get_duration_s(optimum)).sum();
    json!({
        "sample_count": samples.len(),
        "finished_count": finished.len(),
        "mean_in_flight_count": (open_times_us.sum::<f64>() / span_us_per_step).round(),
        "median_s": compute_median(get_duration_s),
        "mean_s": total_s / finished.len() as f64,
        "median_channel_hop_count": compute_median(|optimum| optimum.hop_count.into()),
        "median_radio_link_count": compute_median(|optimum| optimum.link_count.into()),
    })
}
