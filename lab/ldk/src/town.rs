//! Runs a scenario with one LDK node per device, on meshpay's simulator, link model and mesh.

mod machine;
mod options;
mod routes;
mod setup;
mod stream;
mod wallets;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use meshpay_emulator::time_queue::TimeQueue;
use meshpay_history::{Entry, PublicKey, Record, Time, Traffic};
use meshpay_report::{HistoryFormat, Recorder, Report, RunMeasurements, RunOptions};
use meshpay_runner::{self as runner, DRAIN_QUIET_US, DRAIN_TIMEOUT_US};
use meshpay_scenario::{NodeId, SECOND_US, Scenario};
use meshpay_sim::engine::{Engine, EngineOptions, Event, EventKind};

use self::machine::Machine;
pub use self::options::Tuning;
use self::routes::TownMap;
use self::setup::Directory;
use self::wallets::Wallets;
use crate::ldk::Outcome;
use crate::progress::ProgressLog;

/// The key in `runner_figures` of the payments that had an HTLC in flight at their deadline.
pub const PENDING_COUNT_KEY: &str = "pending_at_deadline_count";

/// Something that happens outside the nodes at a set time.
enum Task {
    Survey,
    Start { index: u32 },
    Attempt { index: u32 },
    Expire { index: u32 },
}

/// Everything outside the nodes.
struct Town<'a> {
    scenario: &'a Scenario,
    tuning: Tuning,
    engine: Engine<'a, Machine>,
    recorder: Recorder,
    progress: ProgressLog,
    directory: Directory,
    map: TownMap,
    wallets: Wallets,
    tasks: TimeQueue<i64, Task>,
}

/// Runs `scenario` through the drain, and writes the result files to `output_directory`.
pub fn simulate_ldk(
    scenario: &Arc<Scenario>,
    options: EngineOptions,
    tuning: Tuning,
    output_directory: &Path,
) -> anyhow::Result<Report> {
    let run_options = RunOptions {
        runner: "ldk",
        seed: options.seed,
        history_format: HistoryFormat::Omitted,
        is_checked: false,
        ..RunOptions::default()
    };
    let recorder = Recorder::start(Arc::clone(scenario), run_options, output_directory)?;
    let (machines, directory) = setup::build_machines(scenario, options.seed, tuning)?;
    let mut town = Town {
        scenario,
        tuning,
        engine: Engine::new(scenario, options, machines),
        recorder,
        progress: ProgressLog::new("ldk", scenario),
        directory,
        map: TownMap::new(scenario, tuning),
        wallets: Wallets::default(),
        tasks: TimeQueue::default(),
    };
    let traffic = town.run_storm()?;
    town.run_drain()?;
    let extra = BTreeMap::from([(PENDING_COUNT_KEY.into(), town.wallets.overdue_count.into())]);
    Ok(town.recorder.finish(RunMeasurements { traffic, extra, ..RunMeasurements::default() })?)
}

impl Town<'_> {
    fn run_storm(&mut self) -> anyhow::Result<Traffic> {
        for station in self.directory.stations.clone() {
            let (node, address, public_key) = (station.node, station.address, PublicKey([0; 32]));
            self.push_record(Entry::Identity { node, address, public_key, is_dishonest: false });
        }
        if self.tuning.survey_interval_s > 0 {
            self.tasks.push(0, Task::Survey);
        }
        for (index, payment) in (0..).zip(&self.scenario.payments) {
            self.tasks.push(payment.time_us.cast_signed(), Task::Start { index });
        }
        let end_us = self.scenario.settings.duration_us.cast_signed();
        self.run_until(end_us - 1)?;
        let mut traffic = self.engine.summarize_traffic(end_us);
        for (node, counters) in (0..).zip(&mut traffic.nodes) {
            counters.originated_payment_bytes =
                self.engine.visit_device(node, |machine| machine.get_originated_bytes());
        }
        self.run_until(end_us)?;
        Ok(traffic)
    }

    /// Puts the ends of every channel in range until no payment is open.
    fn run_drain(&mut self) -> anyhow::Result<()> {
        self.push_record(Entry::Drain);
        let start_us = self.engine.get_now_us();
        for (node_a, node_b) in runner::DrainPairs::default().add_first_pairs(self.scenario, []) {
            self.engine.get_topology().add_permanent_contact(start_us, node_a, node_b);
        }
        for elapsed_us in (0..DRAIN_TIMEOUT_US).step_by(DRAIN_QUIET_US as usize) {
            self.run_until(start_us + elapsed_us.cast_signed())?;
            if !self.wallets.has_open_order() {
                break;
            }
        }
        Ok(())
    }

    /// Runs the nodes and the wallets up to and including `until_us`.
    fn run_until(&mut self, until_us: i64) -> anyhow::Result<()> {
        loop {
            while let Some((_, task)) = self.tasks.pop_until(self.engine.get_now_us()) {
                self.run_task(task)?;
            }
            self.progress.log_time(self.engine.get_now_us());
            let task_us = self.tasks.peek_key().unwrap_or(i64::MAX);
            if !self.engine.run_until_event(until_us.min(task_us)) && task_us > until_us {
                return Ok(());
            }
            while let Some(event) = self.engine.poll_event() {
                self.handle_event(event)?;
            }
        }
    }

    fn run_task(&mut self, task: Task) -> anyhow::Result<()> {
        match task {
            Task::Survey => {
                (0..self.scenario.nodes.len() as NodeId).for_each(|node| self.survey_node(node));
                let interval_us = u64::from(self.tuning.survey_interval_s) * SECOND_US;
                self.tasks.push(self.engine.get_now_us() + interval_us.cast_signed(), Task::Survey);
            }
            Task::Start { index } => self.start_payment(index)?,
            Task::Attempt { index } => self.start_attempt(index)?,
            Task::Expire { index } => self.expire_payment(index),
        }
        Ok(())
    }

    /// Copies what `node` knows of its channels to the map.
    fn survey_node(&mut self, node: NodeId) {
        let now_us = self.engine.get_now_us();
        let views = self.engine.visit_device(node, |machine| machine.list_channel_views(now_us));
        self.map.update_node(node, views.as_deref());
    }

    fn handle_event(&mut self, event: Event<anyhow::Result<Outcome>>) -> anyhow::Result<()> {
        let Event { time_us, node, kind } = event;
        match kind {
            EventKind::Fault(fault) => {
                self.push_record_at(time_us, runner::build_fault_entry(&fault))
            }
            EventKind::Restart => self.push_record_at(time_us, Entry::Restart { node }),
            EventKind::Report(result) => {
                let outcome =
                    result.with_context(|| format!("node {node} at {}", Time(time_us)))?;
                self.handle_outcome(time_us, outcome);
            }
        }
        Ok(())
    }

    fn push_record(&mut self, entry: Entry) {
        self.push_record_at(self.engine.get_now_us(), entry);
    }

    fn push_record_at(&mut self, time_us: i64, entry: Entry) {
        self.recorder.push(Record { time: Time(time_us), entry });
    }
}
