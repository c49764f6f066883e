//! Runs both systems on one scenario and computes the ratios between them.

use std::panic::resume_unwind;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use meshpay_history::Record;
use meshpay_report::{
    Distribution, GroupFigures, HistoryFormat, Recorder, Report, RunMeasurements, RunOptions,
};
use meshpay_runner::build_node_config;
use meshpay_scenario::{Method, SECOND_US, Scenario};
use meshpay_sim::engine::EngineOptions;
use meshpay_sim::town::{Observer, Phase, TownOptions, run_town};
use serde::Deserialize;

use crate::chart::Chart;
use crate::progress::ProgressLog;
use crate::table::{Better, Figure};
use crate::town::{PENDING_COUNT_KEY, Tuning, simulate_ldk};

/// One of the two payment systems.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum System {
    Meshpay,
    Ldk,
}

impl System {
    /// The order of the two values in every pair.
    pub const BOTH: [System; 2] = [System::Meshpay, System::Ldk];

    pub fn get_name(self) -> &'static str {
        match self {
            System::Meshpay => "meshpay",
            System::Ldk => "ldk",
        }
    }

    /// Calls `run_system` for both systems at the same time.
    pub fn run_both<T: Send>(
        run_system: impl Fn(System) -> anyhow::Result<T> + Sync,
    ) -> anyhow::Result<[T; 2]> {
        std::thread::scope(|scope| {
            let thread = scope.spawn(|| run_system(System::Meshpay));
            let ldk = run_system(System::Ldk);
            let meshpay = thread.join().unwrap_or_else(|payload| resume_unwind(payload));
            Ok([meshpay.context("meshpay's run failed")?, ldk.context("LDK's run failed")?])
        })
    }

    /// Simulates `scenario` and writes the result files to `output_directory`.
    pub fn simulate_scenario(
        self,
        scenario: &Arc<Scenario>,
        engine: EngineOptions,
        tuning: Tuning,
        output_directory: &Path,
    ) -> anyhow::Result<Report> {
        match self {
            System::Meshpay => simulate_meshpay(scenario, engine, output_directory),
            System::Ldk => simulate_ldk(scenario, engine, tuning, output_directory),
        }
    }
}

struct RecordingObserver {
    recorder: Recorder,
    progress: ProgressLog,
}

impl Observer for RecordingObserver {
    fn handle_record(&mut self, record: Record) {
        self.recorder.push(record);
    }

    fn handle_progress(&mut self, phase: Phase, time_us: i64) {
        if phase == Phase::Storm {
            self.progress.log_time(time_us);
        }
    }
}

fn simulate_meshpay(
    scenario: &Arc<Scenario>,
    engine: EngineOptions,
    output_directory: &Path,
) -> anyhow::Result<Report> {
    let history_format = HistoryFormat::Omitted;
    let run_options = RunOptions { seed: engine.seed, history_format, ..RunOptions::default() };
    let recorder = Recorder::start(Arc::clone(scenario), run_options, output_directory)?;
    let progress = ProgressLog::new(System::Meshpay.get_name(), scenario);
    let mut observer = RecordingObserver { recorder, progress };
    let config = build_node_config(scenario, &[])?;
    let options = TownOptions { engine, config, ..TownOptions::default() };
    let traffic = run_town(scenario, &options, &mut observer)?.traffic;
    Ok(observer.recorder.finish(RunMeasurements { traffic, ..RunMeasurements::default() })?)
}

/// The columns of `results.csv` that a comparison reads.
#[derive(Deserialize)]
struct ResultRow {
    status: String,
    decided_s: Option<f64>,
    finished_s: Option<f64>,
    payee_confirmed_s: Option<f64>,
}

/// What one system did with a scenario.
pub struct Run {
    pub report: Report,
    rows: Vec<ResultRow>,
}

impl Run {
    /// Joins `report` with the `results.csv` in `directory`.
    pub fn load(report: Report, directory: &Path) -> anyhow::Result<Self> {
        let reader = csv::Reader::from_path(directory.join("results.csv"))?;
        Ok(Self { report, rows: reader.into_deserialize().collect::<Result<_, _>>()? })
    }

    /// Returns when both ends had seen payment `index` succeed, if that was in the storm.
    fn find_finish_s(&self, index: usize) -> Option<f64> {
        let row = &self.rows[index];
        let finish_s = row.finished_s?.max(row.payee_confirmed_s?);
        (row.status == "saved" && finish_s <= self.report.duration_s).then_some(finish_s)
    }

    /// Counts the payments whose payer had no answer a second after a deadline in the storm.
    fn count_undecided(&self, scenario: &Scenario) -> f64 {
        let rows = self.rows.iter().zip(&scenario.payments);
        let undecided = rows.filter(|(row, payment)| {
            let limit_s = convert_us(payment.get_deadline_us()) + 1.0;
            limit_s <= self.report.duration_s && row.decided_s.is_none_or(|time| time > limit_s)
        });
        undecided.count() as f64
    }
}

fn convert_us(time_us: u64) -> f64 {
    time_us as f64 / SECOND_US as f64
}

/// Returns each system's durations, in seconds, of the counter payments that both finished.
fn list_paired_durations(scenario: &Scenario, runs: &[Run; 2]) -> [Vec<f64>; 2] {
    let payments = scenario.payments.iter().enumerate();
    let pairs = payments.filter(|(_, payment)| payment.method == Method::Invoice).filter_map(
        |(index, payment)| {
            let start_s = convert_us(payment.time_us);
            Some((runs[0].find_finish_s(index)? - start_s, runs[1].find_finish_s(index)? - start_s))
        },
    );
    <(Vec<_>, Vec<_>)>::from_iter(pairs).into()
}

/// Returns the distribution of the times of the counter payments that both systems finished.
pub fn build_time_chart(scenario: &Scenario, runs: &[Run; 2]) -> Chart<'static> {
    let series = list_paired_durations(scenario, runs).map(|durations| {
        let limits_s = (0..=200).map(|step| f64::from(step) / 20.0);
        let compute_point = |limit_s: f64| {
            let count = durations.iter().filter(|duration| **duration <= limit_s).count();
            (limit_s, 100.0 * count as f64 / durations.len().max(1) as f64)
        };
        limits_s.map(compute_point).collect()
    });
    let title = "Counter payments that both systems finish";
    Chart { title, x_label: "seconds", y_label: "% finished", series }
}

fn count_payments(group: &GroupFigures, share: f64) -> f64 {
    (share * group.offered_count as f64).round()
}

/// Returns every figure of the comparison.
pub fn compute_figures(scenario: &Scenario, runs: &[Run; 2]) -> Vec<Figure> {
    use Better::{Higher, Lower};
    let durations = list_paired_durations(scenario, runs);
    let times = durations.each_ref().map(|list| list.iter().copied().collect::<Distribution>());
    let measure = |name, better, get: &dyn Fn(&Report) -> Option<f64>| {
        Figure::new(name, better, runs.each_ref().map(|run| get(&run.report)))
    };
    let excess_late_count = |report: &Report| {
        let group = &report.payments.counter;
        Some(count_payments(group, group.ceiling.on_time - group.shares.on_time))
    };
    let pending_count = runs[1].report.runner_figures.get(PENDING_COUNT_KEY);
    vec![
        Figure::new(
            "counter payments that both finish",
            Higher,
            [Some(durations[0].len() as f64); 2],
        ),
        Figure::new("their median time (s)", Lower, times.map(|time| time.p50)),
        Figure::new("their p99 time (s)", Lower, times.map(|time| time.p99)),
        measure("counter ceiling (%)", Higher, &|r| {
            Some(100.0 * r.payments.counter.ceiling.on_time)
        }),
        measure("counter on time (%)", Higher, &|r| {
            Some(100.0 * r.payments.counter.shares.on_time)
        }),
        measure("counter not on time, beyond the ceiling", Lower, &excess_late_count),
        measure("remote on time (%)", Higher, &|r| Some(100.0 * r.payments.remote.shares.on_time)),
        measure("payments saved by their deadline", Higher, &|r| {
            Some(count_payments(&r.payments.all, r.payments.all.shares.by_deadline))
        }),
        Figure::new(
            "payments with no answer at their deadline",
            Lower,
            runs.each_ref().map(|run| Some(run.count_undecided(scenario))),
        ),
        Figure::new(
            "payments with an HTLC pending at their deadline",
            Lower,
            [None, pending_count.and_then(serde_json::Value::as_f64)],
        ),
        measure("radio payment bytes per finished payment", Lower, &|r| {
            r.traffic.radio_bytes_per_saved_payment
        }),
        measure("all radio bytes per finished payment", Lower, &|r| {
            let share = r.traffic.overhead_bytes as f64 / r.traffic.payment_bytes as f64;
            Some(r.traffic.radio_bytes_per_saved_payment? * (1.0 + share))
        }),
        measure("message bytes per channel hop", Lower, &|r| {
            r.traffic.payment_bytes_per_channel_hop
        }),
        measure("channel hops per saved payment", Lower, &|r| r.payments.all.mean_hop_count),
    ]
}
