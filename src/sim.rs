//! `meshpay sim`: runs a scenario, or the fault search, on a virtual clock.

mod checkpoints;
#[cfg(target_os = "linux")]
mod huge_pages;

use std::collections::BTreeMap;
use std::io::IsTerminal;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use meshpay_history::Record;
use meshpay_report::{HistoryFormat, Recorder, Report, RunMeasurements, RunOptions};
use meshpay_runner::{Setting, build_node_config};
use meshpay_scenario::{SECOND_US, Scenario, convert_seconds};
use meshpay_sim::engine::{EngineOptions, Profile};
use meshpay_sim::fuzz::{self, Case};
use meshpay_sim::town::{
    Checkpoint, Observer, Phase, TownOptions, TownResult, resume_town, run_town,
};

use self::checkpoints::CheckpointWriter;
use crate::console::{print_diagnostic, print_line};

/// The time between two progress lines when standard error is not a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(15);

/// Run a scenario on a virtual clock, or search for faults; exits with 1 on a violation
#[derive(clap::Args)]
pub struct Args {
    /// The scenario directory
    #[arg(required_unless_present = "fuzz", conflicts_with = "fuzz")]
    scenario: Option<PathBuf>,
    /// Where the result files go. With --fuzz: replay one seed and keep its scenario and results
    #[arg(long = "out", value_name = "DIR", required_unless_present = "fuzz")]
    output_directory: Option<PathBuf>,
    /// Decides keys, frame loss and node randomness [default: the scenario's]. With --fuzz: the
    /// first seed [default: 0]
    #[arg(long)]
    seed: Option<u64>,
    /// The number of threads, which changes no result [default: by town size and core count]
    #[arg(long = "threads", value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1024))]
    thread_count: Option<u16>,
    /// End the storm after this many seconds, dropping later payments and faults
    #[arg(long = "until", value_name = "SECONDS", value_parser = parse_seconds, conflicts_with = "fuzz")]
    until_us: Option<u64>,
    /// Stop at the end of the storm. The on-time shares are the same, but no promise is checked
    /// and no final_channels.csv is written
    // It halves the time of a five-minute storm. It is off because the promises can be judged only
    // after the drain; turn it on for parameter sweeps (`journal/measurements/simulator-speed.md`).
    #[arg(long, conflicts_with = "fuzz")]
    skip_drain: bool,
    /// Give each phone a fixed random charge, so that those below power.min_battery_percent sleep
    #[arg(long, conflicts_with = "fuzz")]
    random_batteries: bool,
    /// Continue the interrupted run in DIR from its last checkpoint. Every device reboots then
    #[arg(long, conflicts_with = "fuzz")]
    resume: bool,
    /// The time of the storm between two checkpoints, rounded up to 300 s
    #[arg(long = "checkpoint-interval", value_name = "SECONDS", value_parser = parse_seconds, default_value = "86400", conflicts_with = "fuzz")]
    checkpoint_interval_us: u64,
    /// Change a setting of every node, such as max_hop_count=4. Repeatable
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<Setting>,
    /// How to store the history. It is checked in every case
    #[arg(long, value_enum, default_value_t = History::Plain)]
    history: History,
    /// Run random small towns under heavy faults instead of a scenario
    #[arg(long)]
    fuzz: bool,
    /// How many consecutive seeds the fault search runs
    #[arg(
        long,
        value_name = "N",
        default_value_t = 1000,
        requires = "fuzz",
        conflicts_with = "output_directory"
    )]
    seed_count: u64,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum History {
    /// history.jsonl
    Plain,
    /// history.jsonl.gz
    Gzip,
    /// No file
    None,
}

pub fn parse_seconds(text: &str) -> Result<u64, &'static str> {
    let time_us = text.parse().ok().and_then(convert_seconds);
    time_us.filter(|time_us| *time_us > 0).ok_or("expected a positive number of seconds")
}

/// Runs the command.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let has_passed = match (&args.scenario, &args.output_directory) {
        (Some(scenario), Some(directory)) => simulate_scenario(&args, scenario, directory)?,
        (None, Some(directory)) => replay_seed(&args, directory)?,
        (_, None) => search_faults(&args)?,
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn simulate_scenario(args: &Args, path: &Path, directory: &Path) -> anyhow::Result<bool> {
    #[cfg(target_os = "linux")]
    huge_pages::restart_with_huge_pages();
    let thread_count = args.thread_count.unwrap_or(0).into();
    rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global()?;
    let mut scenario = Scenario::load(path)?;
    if let Some(until_us) = args.until_us {
        meshpay_runner::truncate_scenario(&mut scenario, until_us);
    }
    crate::scenario::state_cost(&scenario);
    scenario.cache_contacts();
    let options = TownOptions {
        engine: EngineOptions {
            seed: args.seed.unwrap_or(scenario.settings.seed),
            thread_count,
            ..EngineOptions::default()
        },
        config: build_node_config(&scenario, &args.settings)?,
        skips_drain: args.skip_drain,
        has_random_batteries: args.random_batteries,
        checkpoint_interval_us: Some(args.checkpoint_interval_us)
            .filter(|&interval_us| interval_us < scenario.settings.duration_us || args.resume),
        ..TownOptions::default()
    };
    let (_, report) = record_run(args, Arc::new(scenario), &options, directory)?;
    Ok(!report.verdict.has_violation())
}

/// Runs `scenario`, writes the result files and prints the report.
fn record_run(
    args: &Args,
    scenario: Arc<Scenario>,
    options: &TownOptions,
    directory: &Path,
) -> anyhow::Result<(TownResult, Report)> {
    let history_format = match args.history {
        History::Plain => HistoryFormat::Plain,
        History::Gzip => HistoryFormat::Compressed,
        History::None => HistoryFormat::Omitted,
    };
    let run_options = RunOptions {
        seed: options.engine.seed,
        grace_period_s: options.config.grace_period_s,
        history_format,
        is_checked: !options.skips_drain,
        ..RunOptions::default()
    };
    let mut recorder = Recorder::start(Arc::clone(&scenario), run_options, directory)?;
    let (mut checkpoints, mut checkpoint) = (None, None);
    if options.checkpoint_interval_us.is_some() {
        let run_id = checkpoints::compute_run_id(&scenario, options);
        if args.resume {
            checkpoint = Some(checkpoints::read_checkpoint(directory, run_id, &mut recorder)?);
        }
        let start_us = checkpoint.as_ref().map(Checkpoint::get_time_us);
        checkpoints = Some(CheckpointWriter::start(directory, run_id, start_us)?);
    }
    let mut observer = RecordingObserver {
        recorder,
        checkpoints,
        progress: Progress::new(scenario.settings.duration_us / SECOND_US, "s"),
        phase_starts: Vec::new(),
        profile: Profile::default(),
    };
    let result = match checkpoint {
        Some(checkpoint) => resume_town(&scenario, options, checkpoint, &mut observer),
        None => run_town(&scenario, options, &mut observer),
    }?;
    observer.log_phases();
    let extra = BTreeMap::from([
        ("frame_counts".to_owned(), serde_json::to_value(result.frame_counts)?),
        ("busy_node_count".to_owned(), result.busy_nodes.len().into()),
        ("forced_close_count".to_owned(), result.forced_close_count.into()),
    ]);
    let report = observer.recorder.finish(RunMeasurements {
        traffic: result.traffic.clone(),
        activities: result.activities.clone(),
        extra,
    })?;
    observer.checkpoints.map(CheckpointWriter::remove_files).transpose()?;
    print_line(&report)?;
    Ok((result, report))
}

fn replay_seed(args: &Args, directory: &Path) -> anyhow::Result<bool> {
    let case: Case = fuzz::generate_case(args.seed.unwrap_or(0), &args.settings)?;
    case.scenario.write(&directory.join("scenario"))?;
    let (result, report) =
        record_run(args, Arc::new(case.scenario.clone()), &case.options, directory)?;
    let Some(failure) = fuzz::find_failure(&case, &result, report.verdict) else { return Ok(true) };
    print_line(format!("The seed failed: {failure}"))?;
    Ok(false)
}

fn search_faults(args: &Args) -> anyhow::Result<bool> {
    let first_seed = args.seed.unwrap_or(0);
    let end_seed =
        first_seed.checked_add(args.seed_count).context("--seed plus --seed-count exceeds 2^64")?;
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = args.thread_count.map_or(core_count, usize::from);
    let progress = std::sync::Mutex::new(Progress::new(args.seed_count, "seeds"));
    let summary =
        fuzz::search_seeds(first_seed..end_seed, &args.settings, thread_count, |outcome| {
            let Ok(mut progress) = progress.lock() else { return };
            if let Some(failure) = &outcome.failure {
                // The write of the summary fails alike, and reports the cause.
                let _ = progress
                    .bar
                    .suspend(|| print_line(format!("seed {}: {failure}", outcome.seed)));
            }
            let position = progress.bar.position() + 1;
            progress.update_bar(position, "Searching");
        })?;
    drop(progress);
    print_line(&summary)?;
    if let Some(seed) = summary.failures.keys().next() {
        print_line(format!(
            "Replay with the same --set options: meshpay sim --fuzz --seed {seed} --out DIR"
        ))?;
    }
    Ok(summary.failures.is_empty())
}

/// A bar on a terminal, and otherwise a line every [`LOG_INTERVAL`].
struct Progress {
    bar: ProgressBar,
    last_log: Instant,
}

impl Progress {
    fn new(length: u64, unit: &'static str) -> Self {
        let style =
            ProgressStyle::with_template("{msg:10} {wide_bar} {pos}/{len} {prefix} ({elapsed})");
        let bar = ProgressBar::new(length).with_style(style.expect("the template is valid"));
        Self { bar: bar.with_prefix(unit), last_log: Instant::now() }
    }

    fn update_bar(&mut self, position: u64, message: &str) {
        self.bar.set_position(position);
        self.bar.set_message(message.to_owned());
        if self.last_log.elapsed() < LOG_INTERVAL {
            return;
        }
        self.last_log = Instant::now();
        if !std::io::stderr().is_terminal() {
            let length = self.bar.length().unwrap_or(0);
            print_diagnostic(format!("{message}: {position}/{length} {}", self.bar.prefix()));
        }
    }
}

struct RecordingObserver {
    recorder: Recorder,
    checkpoints: Option<CheckpointWriter>,
    progress: Progress,
    /// The real time at which each phase was first seen.
    phase_starts: Vec<(Phase, Duration)>,
    profile: Profile,
}

impl RecordingObserver {
    /// Real times go to standard error only, which keeps the results identical between runs.
    fn log_phases(&self) {
        self.progress.bar.finish_and_clear();
        let total = self.progress.bar.elapsed();
        let ends = self.phase_starts.iter().skip(1).map(|(_, start)| *start).chain([total]);
        let format_phase = |((phase, start), end): (&(Phase, Duration), Duration)| {
            format!("{phase:?} {:.1}", (end - *start).as_secs_f64())
        };
        let phases: Vec<_> = self.phase_starts.iter().zip(ends).map(format_phase).collect();
        print_diagnostic(format!(
            "Simulated in {:.1} s ({})",
            total.as_secs_f64(),
            phases.join(", ")
        ));
        let Profile { thread_count, parallel_duration, busy_duration, task_count } = self.profile;
        print_diagnostic(format!(
            "Nodes and links took {:.1} s in {task_count} tasks, within {:.1} s on {thread_count} thread(s)",
            busy_duration.as_secs_f64(),
            parallel_duration.as_secs_f64(),
        ));
    }
}

impl Observer for RecordingObserver {
    fn handle_record(&mut self, record: Record) {
        if let Some(checkpoints) = &mut self.checkpoints {
            checkpoints.push_record(&record);
        }
        self.recorder.push(record);
    }

    fn handle_checkpoint(&mut self, checkpoint: Checkpoint) {
        if let Some(checkpoints) = &mut self.checkpoints {
            checkpoints.push_checkpoint(checkpoint);
        }
    }

    fn handle_profile(&mut self, profile: Profile) {
        self.profile = profile;
    }

    fn handle_progress(&mut self, phase: Phase, time_us: i64) {
        let position = time_us.max(0).unsigned_abs() / SECOND_US;
        if self.phase_starts.last().is_none_or(|(last_phase, _)| *last_phase != phase) {
            self.phase_starts.push((phase, self.progress.bar.elapsed()));
        } else if position == self.progress.bar.position()
            && self.progress.last_log.elapsed() < LOG_INTERVAL
        {
            return;
        }
        let lead_time = if (i64::MIN + 1..0).contains(&time_us) {
            format!(" ({} s left)", time_us.unsigned_abs() / SECOND_US)
        } else {
            String::new()
        };
        self.progress.update_bar(position, &format!("{phase:?}{lead_time}"));
    }
}
