//! A worker whose clock runs: its tasks and its records.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use meshpay_history::{Entry, PaymentStatus, Record, Time};
use meshpay_runner::OpenAttempts;
use meshpay_runtime::HistoryLine;
use meshpay_scenario::{FaultTimeline, NodeId};
use tokio::sync::Semaphore;
use tokio::sync::mpsc::{self, UnboundedSender};
use tokio::task::JoinSet;

use super::log::{Line, read_lines};
use super::node::{Node, Phase};
use super::supervisor::{Supervisor, build_crash_entry};
use super::{Directories, START_CONCURRENCY, Site};
use crate::clock::Clock;
use crate::control::Progress;

/// How often the log's modification time is renewed, which dates a later crash of the worker.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(25);

pub(super) struct Run {
    site: Arc<Site>,
    pub clock: Clock,
    pub faults: FaultTimeline,
    pub start_permits: Semaphore,
    crash_senders: BTreeMap<NodeId, UnboundedSender<Duration>>,
}

impl Deref for Run {
    type Target = Site;

    fn deref(&self) -> &Site {
        &self.site
    }
}

/// Returns a time by which the last writer of `path` had written it.
fn read_modified_unix_us(path: &Path) -> i64 {
    let modified = path.metadata().and_then(|metadata| metadata.modified()).unwrap_or(UNIX_EPOCH);
    (modified.duration_since(UNIX_EPOCH).unwrap_or_default() + HEARTBEAT_INTERVAL).as_micros()
        as i64
}

/// Returns about when the previous worker on `directories` died.
pub(super) fn read_last_alive_unix_us(directories: &Directories) -> i64 {
    read_modified_unix_us(&directories.get_log_path())
}

impl Run {
    /// Spawns the run's tasks. With `last_alive_unix_us`, every node died at that time.
    pub fn start(
        site: Arc<Site>,
        clock: Clock,
        last_alive_unix_us: Option<i64>,
        tasks: &mut JoinSet<()>,
    ) -> Arc<Self> {
        let (crash_senders, crash_receivers): (_, Vec<_>) = (site.nodes.keys())
            .map(|id| (id, mpsc::unbounded_channel()))
            .map(|(id, (sender, receiver))| ((*id, sender), receiver))
            .unzip();
        let faults = site.scenario.build_fault_timeline();
        let start_permits = Semaphore::new(START_CONCURRENCY);
        let run = Arc::new(Self { site, clock, faults, start_permits, crash_senders });
        let mut node_faults = vec![Vec::new(); run.scenario.nodes.len()];
        for (index, fault) in run.scenario.faults.iter().enumerate() {
            node_faults[fault.node as usize].push((index, *fault));
        }
        let crash_time = last_alive_unix_us.map(|unix_us| clock.convert_unix_us(unix_us));
        for (node, crashes) in run.nodes.values().zip(crash_receivers) {
            crash_time.inspect(|time| run.record_worker_crash(node, *time));
            let supervisor = Supervisor {
                run: run.clone(),
                node: node.clone(),
                faults: std::mem::take(&mut node_faults[node.id as usize]),
                crashes,
                offset_s: crash_time.is_none().then_some(0),
                is_screen_on: None,
            };
            tasks.spawn(supervisor.supervise_node());
        }
        if run.assignment.has_clients {
            run.spawn_payers(tasks, crash_time);
            run.spawn_payees(tasks);
            tasks.spawn(run.clone().prepare_wallets());
        }
        tasks.spawn(run.clone().sample_nodes());
        tasks.spawn(run.clone().renew_heartbeat());
        run
    }

    fn record_worker_crash(&self, node: &Node, worker_crash_time: Time) {
        let last_event_time = self.clock.convert_unix_us(read_modified_unix_us(&node.history_path));
        let now = self.clock.get_time();
        let time = worker_crash_time.max(last_event_time).min(now);
        let downtime = Duration::from_micros(now.get_elapsed_us(time));
        self.record_entry_at(time, build_crash_entry(node.id, downtime));
    }

    async fn renew_heartbeat(self: Arc<Self>) {
        let Ok(file) = File::open(self.directories.get_log_path()) else { return };
        while file.set_modified(SystemTime::now()).is_ok() {
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    pub fn record_entry(&self, entry: Entry) {
        self.record_entry_at(self.clock.get_time(), entry);
    }

    pub fn record_entry_at(&self, time: Time, entry: Entry) {
        self.log.append_line(Line::Record(Record { time, entry }));
    }

    /// Returns whether `node` is down for a payment that was offered at `time_us`.
    pub fn is_down(&self, node: &Node, time_us: u64) -> bool {
        let is_in_storm = time_us < self.scenario.settings.duration_us;
        (is_in_storm && self.faults.is_down(node.id, time_us)) || node.get_phase() == Phase::Down
    }

    pub fn request_crash(&self, node: NodeId, downtime: Duration) -> Result<()> {
        self.get_node(node)?;
        self.crash_senders[&node].send(downtime).context("the run has ended")
    }

    pub fn get_progress(&self) -> Progress {
        let state = self.log.lock_state();
        let mut progress = Progress { failures: state.failures.clone(), ..Progress::default() };
        let now = self.clock.get_time();
        for (index, payment) in self.iter_own_payments() {
            match state.statuses.get(&index) {
                Some(PaymentStatus::Saved) => progress.saved_count += 1,
                Some(PaymentStatus::Failed) => progress.failed_count += 1,
                _ if Time::from_us(payment.time_us) <= now => progress.open_payments.push(index),
                _ => {}
            }
        }
        progress
    }

    /// Reads every node's events, since a payer that is down cannot be asked.
    pub fn list_locked_payments(&self) -> Result<Vec<u32>> {
        let mut attempts = OpenAttempts::default();
        for node in self.nodes.values() {
            let lines = read_lines::<HistoryLine>(&node.history_path)?;
            lines.iter().for_each(|line| attempts.handle_event(&line.event));
        }
        Ok(attempts.iter_indices().collect())
    }

    /// Returns the events of `node`, or with none the worker's own records.
    pub fn read_records(&self, node: Option<NodeId>) -> Result<Vec<Record>> {
        let Some(node) = node else { return Ok(self.log.lock_state().records.clone()) };
        let lines = read_lines::<HistoryLine>(&self.get_node(node)?.history_path)?;
        // A step of the system clock must not reorder one node's events.
        let mut time = Time(i64::MIN);
        let build_record = |line: HistoryLine| {
            time = time.max(self.clock.convert_unix_us(line.time_us.cast_signed()));
            Record { time, entry: Entry::Node { node, event: line.event } }
        };
        Ok(lines.into_iter().map(build_record).collect())
    }
}
