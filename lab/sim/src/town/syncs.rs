//! The nodes' syncs with the ledger, and their faults.

use meshpay_node::Input;
use meshpay_protocol::ledger::{AccountView, Signed, SyncRequest};
use meshpay_scenario::{NodeId, SECOND_US};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::machine::Command;
use super::tasks::Task;
use super::{MAX_STORM_LAG_US, Phase, Town, draw_log_uniform};
use crate::engine::get_wall_time;

/// From a node's ledger request to the answer.
pub(super) const LEDGER_ROUND_TRIP_US: i64 = 100_000;
const MAX_REQUEST_DELAY_US: u64 = 60 * SECOND_US;

/// Why a sync fails although the ledger runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SyncFault {
    /// The request does not arrive.
    LostRequest,
    /// The ledger applies the request, and its answer does not arrive.
    LostAnswer,
    /// The ledger applies the request after the node has given up on it, and perhaps rebooted.
    DelayedRequest,
}

impl SyncFault {
    const ALL: [Self; 3] = [Self::LostRequest, Self::LostAnswer, Self::DelayedRequest];
}

impl Town<'_> {
    pub(super) fn handle_sync_request(
        &mut self,
        time_us: i64,
        node: NodeId,
        sync_request: Box<Signed<SyncRequest>>,
    ) {
        let answer_us = time_us + LEDGER_ROUND_TRIP_US;
        let result = if !self.is_ledger_reachable(answer_us)
            && !self.has_uplink(node, answer_us)
            && self.phase != Phase::Close
            || self.only_online_node.is_some_and(|online| online != node)
        {
            Err("the internet is down".to_owned())
        } else if let Some(fault) = self.draw_sync_fault(time_us) {
            match fault {
                SyncFault::LostRequest => {}
                SyncFault::LostAnswer => _ = self.apply_sync(time_us, &sync_request),
                SyncFault::DelayedRequest => {
                    let delay_us =
                        draw_log_uniform(&mut self.random, SECOND_US / 10..MAX_REQUEST_DELAY_US);
                    self.tasks
                        .push(time_us + delay_us.cast_signed(), Task::DeliverSync(sync_request));
                }
            }
            Err(format!("the visit has the fault {fault:?}"))
        } else {
            self.apply_sync(time_us, &sync_request)
        };
        let command = Command::Input(Box::new(Input::Ledger(
            result.map_err(meshpay_node::SyncError::NotApplied),
        )));
        self.engine.schedule_command(answer_us, node, command);
    }

    fn has_uplink(&self, node: NodeId, time_us: i64) -> bool {
        self.phase == Phase::Storm && self.scenario.uplinks.is_up(node, time_us.unsigned_abs())
    }

    /// Whether a node has an uplink now, or at the end of the engine's next lag.
    pub(super) fn is_uplink_near(&self) -> bool {
        let now_us = self.engine.get_now_us();
        let times_us = [now_us, now_us + MAX_STORM_LAG_US.cast_signed()];
        let mut nodes = self.scenario.uplinks.iter_nodes();
        nodes.any(|node| times_us.iter().any(|time_us| self.has_uplink(node, *time_us)))
    }

    pub(super) fn apply_sync(
        &mut self,
        time_us: i64,
        sync_request: &Signed<SyncRequest>,
    ) -> Result<Box<Signed<AccountView>>, String> {
        let revision = self.ledger.get_revision();
        let view = self.ledger.handle_sync_request(get_wall_time(time_us), sync_request);
        if self.ledger.get_revision() != revision {
            self.count_ledger_change();
        }
        self.operate_ledger();
        view.map(Box::new).map_err(|error| error.to_string())
    }

    fn draw_sync_fault(&mut self, time_us: i64) -> Option<SyncFault> {
        let rate = self.disruptions.sync_fault_rate;
        let is_active = self.phase == Phase::Storm
            && time_us >= self.disruptions.sync_fault_start_us.cast_signed();
        if !is_active || rate == 0.0 || !self.random.random_bool(rate) {
            return None;
        }
        let fault = *SyncFault::ALL.choose(&mut self.random)?;
        *self.sync_fault_counts.entry(fault).or_default() += 1;
        Some(fault)
    }
}
