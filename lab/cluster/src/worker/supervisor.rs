//! Applies one node's faults to its process.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use meshpay_history::{Entry, FaultKind as RecordedKind, Time};
use meshpay_runner::AppState;
use meshpay_runtime::model::DeviceStatus;
use meshpay_scenario::{Fault, FaultKind, NodeId, SECOND_US};
use rustix::process::Signal;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::timeout;

use super::Run;
use super::log::Line;
use super::node::{CALL_TIMEOUT, Node, Phase};

/// How often a process is checked for an exit that no fault caused.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Steps of one instant apply in this order. Indices are into the scenario's faults.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    SaveSnapshot(usize),
    StartFault(usize),
    /// Makes the process match the fault timeline.
    Reconcile,
}

/// Returns the steps for `faults` in order. The last one, at `duration_us`, ends every fault.
fn plan_steps(faults: &[(usize, Fault)], duration_us: u64) -> Vec<(Time, Step)> {
    let mut steps = vec![(Time::from_us(duration_us), Step::Reconcile)];
    for &(index, fault) in faults.iter().filter(|(_, fault)| fault.time_us < duration_us) {
        let start = Time::from_us(fault.time_us);
        if let FaultKind::StaleDisk { age_us } = fault.kind {
            steps.push((start.subtract_us(age_us), Step::SaveSnapshot(index)));
        }
        let end_us = fault.get_interval().end_us.max(fault.time_us + 1).min(duration_us);
        steps.push((start, Step::StartFault(index)));
        steps.extend([start, Time::from_us(end_us)].map(|time| (time, Step::Reconcile)));
    }
    steps.sort_unstable();
    steps.dedup();
    steps
}

/// Returns what the app of a node with `faults` has last reported at `time`. It reports nothing before
/// its first suspend.
fn find_device_status(
    faults: &[(usize, Fault)],
    time: Time,
    duration_us: u64,
) -> Option<DeviceStatus> {
    let time_us = u64::try_from(time.0).ok()?;
    let faults = faults.iter().map(|(_, fault)| fault);
    let suspends = faults.filter(|it| it.kind == FaultKind::Suspend && it.time_us <= time_us);
    let end_us = suspends.map(|fault| fault.get_interval().end_us.min(duration_us)).max()?;
    let status = AppState::default().report_screen(end_us <= time_us);
    Some(DeviceStatus {
        is_screen_on: status.is_screen_on,
        battery_percent: status.battery_percent,
        is_charging: status.is_charging,
        is_background_restricted: status.is_background_restricted,
    })
}

/// The record of a crash that the scenario does not list.
pub(super) fn build_crash_entry(node: NodeId, downtime: Duration) -> Entry {
    Entry::Fault {
        node,
        kind: RecordedKind::Reboot,
        duration_s: downtime.as_secs_f64(),
        value_s: 0.0,
    }
}

pub(super) struct Supervisor {
    pub run: Arc<Run>,
    pub node: Arc<Node>,
    /// The node's faults, each with its index in the scenario.
    pub faults: Vec<(usize, Fault)>,
    /// Requests to kill the node, each with its downtime.
    pub crashes: UnboundedReceiver<Duration>,
    /// The clock offset that the home holds, if it is known.
    pub offset_s: Option<i64>,
    /// What the present process was last told of its screen.
    pub is_screen_on: Option<bool>,
}

impl Supervisor {
    /// Applies the steps that the log does not list as done, and then keeps the node running.
    pub async fn supervise_node(mut self) {
        let node = self.node.id;
        let steps = plan_steps(&self.faults, self.run.scenario.settings.duration_us);
        let done_count = self.run.log.lock_state().step_counts.get(&node).copied().unwrap_or(0);
        for (step_count, (time, step)) in (1..).zip(steps).skip(done_count) {
            self.watch_process(time).await;
            let result = match step {
                Step::SaveSnapshot(index) => {
                    self.node
                        .save_snapshot(self.run.directories.get_snapshot_directory(index))
                        .await
                }
                Step::StartFault(index) => self.start_fault(index).await,
                Step::Reconcile => self.reconcile_process().await,
            };
            self.report_error(result);
            self.run.log.append_line(Line::Steps { node, step_count });
        }
        self.watch_process(Time::MAX).await;
    }

    fn report_error(&self, result: Result<()>) {
        if let Err(error) = result {
            self.run.log.append_line(Line::Failure(format!("{error:#}")));
        }
    }

    /// Until `end`, restarts the node if it ends by itself and applies requested crashes.
    async fn watch_process(&mut self, end: Time) {
        while self.run.clock.get_time() < end {
            if let Err(error) = self.node.check_process() {
                self.report_error(Err(error));
                self.crash_node(Duration::ZERO).await;
            }
            if self.node.get_phase() == Phase::Down {
                let result = self.reconcile_process().await;
                self.report_error(result);
            }
            let timeout = self.run.clock.get_remaining(end).min(CHECK_INTERVAL);
            tokio::select! {
                Some(downtime) = self.crashes.recv() => self.crash_node(downtime).await,
                () = tokio::time::sleep(timeout) => {}
            }
        }
    }

    async fn crash_node(&self, downtime: Duration) {
        self.node.kill_process().await;
        self.run.record_entry(build_crash_entry(self.node.id, downtime));
        tokio::time::sleep(downtime).await;
    }

    async fn start_fault(&self, index: usize) -> Result<()> {
        let mut fault = self.run.scenario.faults[index];
        let remaining_us = self.run.scenario.settings.duration_us - fault.time_us;
        fault.duration_us = fault.duration_us.min(remaining_us);
        let mut time = Time::from_us(fault.time_us);
        if fault.kind.is_power_loss() {
            // The record follows the last event of the process.
            self.node.kill_process().await;
            time = self.run.clock.get_time();
        }
        self.run.record_entry_at(time, meshpay_runner::build_fault_entry(&fault));
        match fault.kind {
            FaultKind::StaleDisk { .. } => {
                self.node
                    .replace_data(Some(self.run.directories.get_snapshot_directory(index)))
                    .await
            }
            FaultKind::EmptyDisk => self.node.replace_data(None).await,
            FaultKind::Attack(_) => {
                unreachable!("a cluster refuses a scenario with dishonest nodes")
            }
            FaultKind::Reboot
            | FaultKind::Pause
            | FaultKind::Suspend
            | FaultKind::ClockSkew { .. } => Ok(()),
        }
    }

    /// Starts, freezes or resumes the process and sets its clock. Only a fault's own step kills it.
    async fn reconcile_process(&mut self) -> Result<()> {
        let (run, id) = (self.run.clone(), self.node.id);
        let time = run.clock.get_time();
        let time_us = u64::try_from(time.0).ok();
        let time_us = time_us.filter(|time_us| *time_us < run.scenario.settings.duration_us);
        let skew_us = time_us.map_or(0, |time_us| run.faults.get_skew_us(id, time_us));
        self.set_clock_offset(skew_us / SECOND_US.cast_signed())?;
        if self.node.get_phase() == Phase::Down
            && !time_us.is_some_and(|time_us| run.faults.is_down(id, time_us))
        {
            let _permit = run.start_permits.acquire().await?;
            run.record_entry(Entry::Restart { node: id });
            self.is_screen_on = None;
            if let Err(error) = self.node.start_process().await {
                self.crash_node(CHECK_INTERVAL).await;
                return Err(error);
            }
        }
        let is_paused = time_us.is_some_and(|time_us| run.faults.is_paused(id, time_us));
        if !is_paused {
            self.node.set_paused(false);
        }
        let result = self.report_screen(time).await;
        self.node.set_paused(is_paused);
        result
    }

    /// Tells a running process of its screen at `time`, as its app would. A suspend waits for the
    /// answer, but the emulator has already ended the node's links.
    async fn report_screen(&mut self, time: Time) -> Result<()> {
        let duration_us = self.run.scenario.settings.duration_us;
        if let Some(status) = find_device_status(&self.faults, time, duration_us)
            && self.node.get_phase() == Phase::Running
            && self.is_screen_on.replace(status.is_screen_on) != Some(status.is_screen_on)
        {
            let context = || format!("cannot report the screen to node {}", self.node.id);
            let call = timeout(CALL_TIMEOUT, self.node.client.report_device_status(&status));
            call.await.with_context(context)?.with_context(context)?;
        }
        Ok(())
    }

    fn set_clock_offset(&mut self, offset_s: i64) -> Result<()> {
        if self.offset_s.replace(offset_s) != Some(offset_s) {
            self.node.home.write_clock_offset(offset_s)?;
            self.node.send_signal(Signal::HUP);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_precedes_its_fault_and_the_drain_ends_every_fault() {
        let build_fault =
            |time_us, kind, duration_us| Fault { time_us, node: 0, kind, duration_us };
        let faults = [
            (0, build_fault(10, FaultKind::StaleDisk { age_us: 30 }, 0)),
            (1, build_fault(50, FaultKind::Pause, 500)),
            (2, build_fault(100, FaultKind::Reboot, 5)),
        ];
        let expected = [
            (-20, Step::SaveSnapshot(0)),
            (10, Step::StartFault(0)),
            (10, Step::Reconcile),
            (11, Step::Reconcile),
            (50, Step::StartFault(1)),
            (50, Step::Reconcile),
            (100, Step::Reconcile),
        ];
        assert_eq!(plan_steps(&faults, 100), expected.map(|(time_us, step)| (Time(time_us), step)));
    }
}
