//! Merges the records of every process into one history and writes the result files.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshpay_emulator::process::{Outage, Performance};
use meshpay_history::{Entry, FaultKind, Record, Time};
use meshpay_report::{Recorder, Report, RunMeasurements, RunOptions};
use meshpay_runner::build_identity_entry;
use meshpay_scenario::NodeId;

use crate::Cluster;
use crate::control::Request;

/// Covers the error between machines' clocks, and the delay from an event to its record.
const TIME_TOLERANCE_US: u64 = 50_000;
const READ_CONCURRENCY: usize = 8;

/// The result of a run.
pub struct Outcome {
    /// The content of `report.json`.
    pub report: Report,
    /// How well the emulator kept up.
    pub performance: Performance,
    /// Processes that ended without a fault, and faults that could not be applied.
    pub failures: Vec<String>,
}

impl Outcome {
    /// Returns whether every promise was kept and no process failed.
    pub fn is_success(&self) -> bool {
        !self.report.verdict.has_violation() && self.failures.is_empty()
    }
}

/// The emulator cannot tell a partition from a power loss, and one outage may hold both. The worker
/// adds the record of a power loss when it restarts.
fn build_partition_record(&Outage { node, start_us, end_us }: &Outage) -> Record {
    let duration_s = Time(end_us - start_us).to_seconds();
    Record {
        time: Time(start_us),
        entry: Entry::Fault { node, kind: FaultKind::Partition, duration_s, value_s: 0.0 },
    }
}

impl Cluster {
    /// Returns every record so far, in time order.
    pub async fn read_history(&self) -> Result<Vec<Record>> {
        let mut records = self.records.clone();
        let lists: Vec<Vec<Record>> =
            self.workers.call_all(&Request::ReadRecords { node: None }).await?;
        records.extend(lists.into_iter().flatten());
        let read_node = |node| async move {
            let request = Request::ReadRecords { node: Some(node) };
            self.workers.call_owner::<Vec<Record>>(node, &request).await
        };
        let nodes = stream::iter(0..self.scenario.nodes.len() as NodeId);
        let mut lists = nodes.map(read_node).buffered(READ_CONCURRENCY);
        while let Some(list) = lists.try_next().await? {
            records.extend(list);
        }
        records.sort_by_key(|record| record.time);
        Ok(records)
    }

    /// Kills the nodes, checks the history and writes the result files.
    pub async fn write_results(&mut self) -> Result<Outcome> {
        self.workers.call_all::<()>(&Request::StopNodes).await?;
        let mut summary = self.emulator.stop_process().await?;
        self.records.extend(summary.outages.iter().map(build_partition_record));
        let lists: Vec<Vec<(NodeId, u64)>> =
            self.workers.call_all(&Request::ListOriginatedBytes).await?;
        for (node, byte_count) in lists.into_iter().flatten() {
            if let Some(traffic) = summary.traffic.nodes.get_mut(node as usize) {
                traffic.originated_payment_bytes += byte_count;
            }
        }
        let failures = self.get_full_progress().await?.failures;
        let extra = BTreeMap::from([
            ("emulator".into(), serde_json::to_value(&summary.performance)?),
            ("worker_count".into(), self.workers.addresses.len().into()),
            ("process_failures".into(), failures.clone().into()),
        ]);
        let history = self.read_history().await?;
        let time = history.first().map_or(Time(0), |record| record.time.min(Time(0)));
        let identities = (0..).zip(&self.ledger.town.nodes).map(|(node, (identity, _))| Record {
            time,
            entry: build_identity_entry(node, identity.key(), false),
        });
        let options = RunOptions {
            runner: "cluster",
            seed: self.options.seed,
            time_tolerance_us: TIME_TOLERANCE_US,
            ..RunOptions::default()
        };
        let mut recorder =
            Recorder::start(self.scenario.clone(), options, &self.options.output_directory)?;
        identities.for_each(|record| recorder.push(record));
        let measurements =
            RunMeasurements { traffic: summary.traffic, extra, ..Default::default() };
        let report = tokio::task::spawn_blocking(move || {
            history.into_iter().for_each(|record| recorder.push(record));
            recorder.finish(measurements)
        })
        .await??;
        Ok(Outcome { report, performance: summary.performance, failures })
    }
}
