//! The contents of `report.json`. A share is a number from 0 to 1. A figure that is undefined or
//! infinite is `null`.

mod attack;
mod energy;
mod load;
mod payments;
mod phases;
mod series;
mod state;
mod statistics;
mod traffic;
mod virtual_channels;

use std::collections::BTreeMap;

use meshpay_checker::{OverdueAttempt, Run, Verdict, list_overdue_attempts};
use meshpay_history::Time;
use meshpay_scenario::Scenario;
use serde::Serialize;

pub use self::attack::{AttackFigures, PaymentSubset};
pub use self::energy::EnergyFigures;
pub use self::load::{LoadFigures, LoadPoint, LockBoundShares};
pub use self::payments::{GroupFigures, PaymentFigures, RooflineFigures};
pub use self::phases::PhaseFigures;
pub use self::series::{BurstFigures, Day, OnTime, OutageFigures, Period, SeriesFigures};
pub(crate) use self::state::StateSamples;
pub use self::state::{StateFigures, StatePoint};
pub use self::statistics::Distribution;
pub use self::traffic::{TrafficFigures, TrafficPoint};
pub use self::virtual_channels::VirtualFigures;
use crate::RunMeasurements;
use crate::affordability::mark_affordable_rows;
use crate::causes::Diagnosis;
use crate::connectivity::{Probe, run_probes};
use crate::limits::Limits;
use crate::rows::Row;

/// The version of `report.json`.
const REPORT_VERSION: u32 = 1;

/// The figures of a run and the verdict on it. `Display` gives a summary.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The format version.
    pub version: u32,
    /// The scenario's name.
    pub scenario: String,
    /// What produced the run.
    pub runner: String,
    /// The seed of the run.
    pub seed: u64,
    /// The nodes of the scenario.
    pub node_count: usize,
    /// The channels of the scenario.
    pub channel_count: usize,
    /// The length of the storm.
    pub duration_s: f64,
    /// The checker's verdict.
    pub verdict: Verdict,
    /// The verdict's lock counts as shares, and the any-order share over the mesh.
    pub lock_bound: LockBoundShares,
    /// On-time shares, times and causes.
    pub payments: PaymentFigures,
    /// Present if remote payments came in a burst.
    pub burst: Option<BurstFigures>,
    /// Present if several kiosks lost power together.
    pub outage: Option<OutageFigures>,
    /// Present if the scenario has dishonest nodes.
    pub attack: Option<AttackFigures>,
    /// Payments in flight and locked funds.
    pub load: LoadFigures,
    /// Bytes on the radio.
    pub traffic: TrafficFigures,
    /// An estimate of the battery that the devices use. Present if the runner counts their activity.
    pub energy: Option<EnergyFigures>,
    /// The size of the nodes' state.
    pub state: StateFigures,
    /// On-time shares over time.
    pub series: SeriesFigures,
    /// Figures that only this runner has.
    pub runner_figures: BTreeMap<String, serde_json::Value>,
}

/// A run joined with its scenario.
pub(crate) struct Analysis<'a> {
    pub scenario: &'a Scenario,
    pub run: &'a Run,
    pub limits: &'a Limits,
    /// In the order of the scenario's payments.
    pub rows: Vec<Row<'a>>,
    /// Per row; present if the payment was not on time.
    pub diagnoses: Vec<Option<Diagnosis>>,
    /// The locks that missed the any-order bound with a live mesh path as the contact.
    mesh_miss_count: usize,
}

impl<'a> Analysis<'a> {
    pub fn new(scenario: &'a Scenario, run: &'a Run, limits: &'a Limits) -> Self {
        let offers = scenario.payments.iter().enumerate();
        let mut rows: Vec<_> = offers.map(|(index, offer)| Row::new(run, index, offer)).collect();
        mark_affordable_rows(scenario, &mut rows);
        let overdue_attempts = list_overdue_attempts(run);
        let mut probes = Vec::new();
        for OverdueAttempt { channels, deadline, .. } in &overdue_attempts {
            let build = |&nodes| Probe::find_contact(nodes, *deadline, run.header.exchange_us);
            probes.extend(channels.iter().map(build));
        }
        let mut diagnoses: Vec<_> = (rows.iter().zip(&limits.bound.payments))
            .map(|(row, bound)| {
                (!row.is_on_time()).then(|| Diagnosis::new(run, row, bound, &mut probes))
            })
            .collect();
        run_probes(scenario, &mut probes);
        diagnoses.iter_mut().flatten().for_each(|diagnosis| diagnosis.apply_probe(&probes));

        let mut contact_probes = probes.iter();
        let miss_counts = overdue_attempts.iter().map(|attempt| {
            let ends = attempt.channels.iter().zip(&mut contact_probes).map(|(&nodes, probe)| {
                let direct_end = run.find_direct_exchange(nodes, attempt.deadline);
                direct_end.min(probe.contact_end.unwrap_or(Time::MAX))
            });
            attempt.count_any_order_misses(ends)
        });
        Self { scenario, run, limits, rows, diagnoses, mesh_miss_count: miss_counts.sum() }
    }

    pub fn build_report(
        &self,
        verdict: Verdict,
        samples: StateSamples,
        measurements: RunMeasurements,
    ) -> Report {
        let header = &self.run.header;
        Report {
            version: REPORT_VERSION,
            scenario: header.scenario.clone(),
            runner: header.runner.clone(),
            seed: header.seed,
            node_count: self.scenario.nodes.len(),
            channel_count: self.scenario.channels.len(),
            duration_s: header.duration.to_seconds(),
            lock_bound: LockBoundShares::new(&verdict.locks, self.mesh_miss_count),
            verdict,
            payments: PaymentFigures::new(self, &(0..u64::MAX)),
            burst: BurstFigures::find_burst(self),
            outage: OutageFigures::find_outage(self),
            attack: AttackFigures::find_attack(self),
            load: LoadFigures::new(self),
            traffic: TrafficFigures::new(self, &measurements.traffic),
            energy: EnergyFigures::estimate_energy(self.scenario, &measurements.activities),
            state: samples.build_figures(self.scenario),
            series: SeriesFigures::new(self),
            runner_figures: measurements.extra,
        }
    }
}
