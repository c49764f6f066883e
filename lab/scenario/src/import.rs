//! Turns a contact or mobility trace into a runnable scenario.

mod csv;
mod lines;
mod names;
mod ns2;
mod odd_rows;
mod proximity;
mod sampling;
mod sociopatterns;
mod trace;
mod workload;

use std::path::Path;

use clap::{Args, ValueEnum};
use meshpay_table::read_text;

pub use self::sampling::Presence;
use self::trace::Trace;
pub use self::workload::WorkloadOptions;
use crate::generator::check_range;
use crate::{Error, MAX_TIME_US, SECOND_US, Scenario};

const MAX_RANGE_M: f64 = 1e6;
const DEFAULT_STEPS_PER_DAY: u32 = 192;

/// The layout of a trace file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum TraceFormat {
    /// The ONE's connection events: `time CONN a b up|down`
    OneConn,
    /// The ONE's external movement: a line of bounds, then `time id x y`
    OneMovement,
    /// BonnMotion: one line of `time x y` triples per node
    Bonnmotion,
    /// ns-2 movement commands
    Ns2,
    /// SocioPatterns: `t i j` for the 20 s before t
    Sociopatterns,
    /// Contact intervals, waypoints or proximity samples, told apart by the header
    Csv,
}

/// How to read a trace, and what to add to it.
#[derive(Clone, Debug, PartialEq, Args)]
pub struct ImportOptions {
    /// The layout of the file
    #[arg(long)]
    pub format: TraceFormat,
    /// The radio range; required for movement, and a filter for proximity samples
    #[arg(long)]
    pub range_m: Option<f64>,
    /// The trace time that becomes time 0 [default: 0; sociopatterns and one-movement: the earliest]
    #[arg(long, allow_negative_numbers = true)]
    pub start_s: Option<f64>,
    /// The length of the scenario [default: until the trace's last record]
    #[arg(long)]
    pub duration_s: Option<f64>,
    /// The time that one sample covers [default: sociopatterns 20, proximity samples 300;
    /// contact intervals: 0, unless their lengths show a scan interval]
    #[arg(long)]
    pub step_s: Option<f64>,
    /// The proximity samples of one day; step numbers skip the rest of the day
    #[arg(long, default_value_t = DEFAULT_STEPS_PER_DAY)]
    pub steps_per_day: u32,
    /// When the nodes of a movement trace exist
    #[arg(long, value_enum, default_value_t)]
    pub presence: Presence,
    /// Treat ids that differ only in letter case or final punctuation as different nodes
    #[arg(long = "case-sensitive-ids")]
    pub has_case_sensitive_ids: bool,
    /// The channels and payments to add.
    #[command(flatten)]
    pub workload: WorkloadOptions,
}

impl ImportOptions {
    /// Returns the default options for `format`.
    pub fn new(format: TraceFormat) -> Self {
        Self {
            format,
            range_m: None,
            start_s: None,
            duration_s: None,
            step_s: None,
            steps_per_day: DEFAULT_STEPS_PER_DAY,
            presence: Presence::Auto,
            has_case_sensitive_ids: false,
            workload: WorkloadOptions::default(),
        }
    }

    fn validate(&self) -> Result<(), Error> {
        let max_duration_s = (MAX_TIME_US / SECOND_US) as f64;
        check_range("range_m", self.range_m.unwrap_or(0.0), 0.0, MAX_RANGE_M)?;
        check_range("start_s", self.start_s.unwrap_or(0.0), -trace::MAX_TIME_S, trace::MAX_TIME_S)?;
        check_range("duration_s", self.duration_s.unwrap_or(1.0), 0.001, max_duration_s)?;
        let min_step_s = if self.format == TraceFormat::Sociopatterns { 0.001 } else { 0.0 };
        check_range("step_s", self.step_s.unwrap_or(1.0), min_step_s, csv::DAY_S)?;
        check_range("steps_per_day", self.steps_per_day.into(), 1.0, u32::MAX.into())?;
        self.workload.validate()
    }
}

/// An imported trace.
#[derive(Clone, Debug)]
pub struct Import {
    /// The trace's contacts, with channels and payments.
    pub scenario: Scenario,
    /// One sentence for each kind of row that was skipped, and for each assumption that was made.
    pub notes: Vec<String>,
}

/// Reads the trace at `path`, which may be gzip-compressed, and adds channels and payments.
pub fn import_trace(path: &Path, options: &ImportOptions) -> Result<Import, Error> {
    options.validate()?;
    let text = &read_text(path)?;
    let mut notes = Vec::new();
    let trace = match parse_trace(path, text, options, false) {
        Err(first_error @ Error::InvalidLine { .. }) => {
            let trace = parse_trace(path, text, options, true)?;
            if !trace.rows.has_few_malformed_rows() {
                return Err(first_error);
            }
            let (count, total_count) = (trace.rows.malformed_count, trace.rows.total_count);
            notes.push(format!(
                "Skipped {count} of {total_count} rows as malformed. The first: {first_error}"
            ));
            trace
        }
        result => result?,
    };
    if trace.rows.vacant_count > 0 {
        notes.push(format!(
            "Skipped {} of {} rows that pair a node with itself or lack a node",
            trace.rows.vacant_count, trace.rows.total_count
        ));
    }
    let file_name = path.file_name().unwrap_or_default().to_string_lossy();
    let name = file_name.split('.').next().unwrap_or_default();
    let mut scenario = trace
        .build_scenario(name, options, &mut notes)
        .map_err(|message| Error::from_file(path, message))?;
    workload::add_workload(&mut scenario, &options.workload)?;
    Ok(Import { scenario, notes })
}

fn parse_trace(
    path: &Path,
    text: &str,
    options: &ImportOptions,
    is_tolerant: bool,
) -> Result<Trace, Error> {
    let mut trace = Trace::new(options);
    trace.rows.is_tolerant = is_tolerant;
    match options.format {
        TraceFormat::OneConn => lines::parse_one_connections(path, text, &mut trace),
        TraceFormat::OneMovement => lines::parse_one_movement(path, text, &mut trace),
        TraceFormat::Bonnmotion => lines::parse_bonnmotion(path, text, &mut trace),
        TraceFormat::Ns2 => ns2::parse_ns2(path, text, &mut trace),
        TraceFormat::Sociopatterns => {
            sociopatterns::parse_sociopatterns(path, text, options, &mut trace)
        }
        TraceFormat::Csv => csv::parse_csv(path, text, options, &mut trace),
    }?;
    Ok(trace)
}
