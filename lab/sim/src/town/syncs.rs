//! The nodes' syncs with the ledger, and their faults.

use meshpay_node::{ForwardError, ForwardId, Input, SyncError};
use meshpay_protocol::ledger::{AccountView, SealedRequest, Signed, SyncRequest};
use meshpay_scenario::{NodeId, SECOND_US};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::machine::Command;
use super::tasks::Task;
use super::{MAX_STORM_LAG_US, Phase, Town, draw_log_uniform};
use crate::engine::get_wall_time;

/// From a node's ledger request to the answer.
pub(super) const LEDGER_ROUND_TRIP_US: i64 = 100_000;
const MAX_DELAY_US: u64 = 60 * SECOND_US;

/// Why a sync fails although the ledger runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SyncFault {
    /// The request does not arrive.
    LostRequest,
    /// The ledger applies the request, and its answer does not arrive.
    LostAnswer,
    /// The ledger applies the request after the node has given up on it, and perhaps rebooted.
    DelayedRequest,
    /// A gateway holds the answer back.
    DelayedAnswer,
    /// A gateway returns the answer to an earlier request, perhaps of another node.
    ReplacedAnswer,
}

impl SyncFault {
    const OF_CONNECTION: [Self; 3] = [Self::LostRequest, Self::LostAnswer, Self::DelayedRequest];
    const OF_GATEWAY: [Self; 2] = [Self::DelayedAnswer, Self::ReplacedAnswer];
}

impl Town<'_> {
    pub(super) fn handle_sync_request(
        &mut self,
        time_us: i64,
        node: NodeId,
        sync_request: Box<Signed<SyncRequest>>,
    ) {
        let answer_us = time_us + LEDGER_ROUND_TRIP_US;
        let result = self.deliver_sync(time_us, node, sync_request);
        let input = Input::Ledger(result.map_err(SyncError::NotApplied));
        self.engine.schedule_command(answer_us, node, Command::Input(Box::new(input)));
    }

    /// Answers the request that the gateway `node` forwards. A faulty gateway also delays or replaces the answer.
    pub(super) fn handle_forwarded_request(
        &mut self,
        time_us: i64,
        node: NodeId,
        id: ForwardId,
        request: &SealedRequest,
    ) {
        let mut answer_us = time_us + LEDGER_ROUND_TRIP_US;
        let mut result = match self.ledger.open_request(request) {
            Some((request, known_ids)) => match self.deliver_sync(time_us, node, Box::new(request))
            {
                Ok(view) => {
                    self.ledger.seal_answer(*view, &known_ids).ok_or(ForwardError::Rejected)
                }
                Err(_) => Err(ForwardError::Unreachable),
            },
            None => Err(ForwardError::Rejected),
        };
        if let Ok(answer) = &mut result {
            let previous = self.last_sealed_answer.replace(answer.clone());
            match self.draw_sync_fault(time_us, &SyncFault::OF_GATEWAY) {
                Some(SyncFault::DelayedAnswer) => answer_us += self.draw_delay_us(),
                Some(SyncFault::ReplacedAnswer) => *answer = previous.unwrap_or(answer.clone()),
                _ => {}
            }
        }
        let input = Input::LedgerForwarded { id, result };
        self.engine.schedule_command(answer_us, node, Command::Input(Box::new(input)));
    }

    /// Sends `sync_request` over the connection of `node`.
    fn deliver_sync(
        &mut self,
        time_us: i64,
        node: NodeId,
        sync_request: Box<Signed<SyncRequest>>,
    ) -> Result<Box<Signed<AccountView>>, String> {
        let answer_us = time_us + LEDGER_ROUND_TRIP_US;
        if !self.is_ledger_reachable(answer_us)
            && !self.has_uplink(node, answer_us)
            && self.phase != Phase::Close
            && !self.is_flushing_requests
            || self.only_online_node.is_some_and(|online| online != node)
        {
            return Err("the internet is down".to_owned());
        }
        let Some(fault) = self.draw_sync_fault(time_us, &SyncFault::OF_CONNECTION) else {
            return self.apply_sync(time_us, &sync_request);
        };
        if fault == SyncFault::LostAnswer {
            _ = self.apply_sync(time_us, &sync_request);
        } else if fault == SyncFault::DelayedRequest {
            let delivery_us = time_us + self.draw_delay_us();
            self.tasks.push(delivery_us, Task::DeliverSync(sync_request));
        }
        Err(format!("the sync has the fault {fault:?}"))
    }

    fn draw_delay_us(&mut self) -> i64 {
        draw_log_uniform(&mut self.random, SECOND_US / 10..MAX_DELAY_US).cast_signed()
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
            for entry in self.adopt_new_channels(sync_request.signer) {
                self.push_record_at(time_us, entry);
            }
        }
        self.operate_ledger();
        view.map(Box::new).map_err(|error| error.to_string())
    }

    fn draw_sync_fault(&mut self, time_us: i64, faults: &[SyncFault]) -> Option<SyncFault> {
        let rate = self.disruptions.sync_fault_rate;
        let is_active = self.phase == Phase::Storm
            && time_us >= self.disruptions.sync_fault_start_us.cast_signed();
        if !is_active || rate == 0.0 || !self.random.random_bool(rate) {
            return None;
        }
        let fault = *faults.choose(&mut self.random)?;
        *self.sync_fault_counts.entry(fault).or_default() += 1;
        Some(fault)
    }
}
