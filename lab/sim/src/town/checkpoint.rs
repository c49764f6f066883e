//! The state from which an interrupted storm continues.
//!
//! A node's memory cannot be stored, so a checkpoint is what a power loss of every device would leave:
//! the disks, the ledger, what the clients know, and the counters.

use std::collections::BTreeMap;

use meshpay_emulator::model::FrameCounts;
use meshpay_history::{Entry, Traffic};
use meshpay_ledger::{Ledger, Record, RecordKey, provision};
use meshpay_protocol::Identity;
use meshpay_protocol::codec::encode;
use meshpay_runner::build_fault_entry;
use meshpay_scenario::{Fault, FaultKind};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::machine::Machine;
use super::tasks::Task;
use super::{Town, TownError};

/// The state of a town before a time of the storm.
#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub(super) time_us: i64,
    /// By node, an encoded [`MachineSnapshot`](super::machine::MachineSnapshot).
    machines: Vec<Vec<u8>>,
    ledger_records: BTreeMap<RecordKey, Vec<u8>>,
    clients: Vec<u8>,
    invoices: Vec<u8>,
    traffic: Traffic,
    frame_counts: FrameCounts,
    pre_storm_bytes: Vec<u64>,
}

impl Checkpoint {
    /// Returns the first microsecond that the run has not simulated.
    pub fn get_time_us(&self) -> i64 {
        self.time_us
    }

    pub(super) fn restore_machines(&self, machines: &mut [Machine]) -> Result<(), TownError> {
        if self.machines.len() != machines.len() {
            let cause =
                format!("it has {} nodes; expected {}", self.machines.len(), machines.len());
            return Err(TownError::Checkpoint(cause));
        }
        for (machine, bytes) in machines.iter_mut().zip(&self.machines) {
            machine.restore_snapshot(decode_state(bytes)?, self.time_us);
        }
        Ok(())
    }
}

impl Town<'_> {
    pub(super) fn take_checkpoint(&mut self) -> Checkpoint {
        let time_us = self.engine.get_now_us() + 1;
        // The ledger has tracked its changes since it was empty.
        let changes = self.ledger.take_changes();
        self.ledger_records.extend(changes.iter().map(|(key, record)| (*key, record.encode())));
        Checkpoint {
            time_us,
            machines: self.engine.visit_devices(|machine| encode(&machine.take_snapshot(time_us))),
            ledger_records: self.ledger_records.clone(),
            clients: encode(&self.clients),
            invoices: encode(&self.invoices),
            traffic: self.engine.summarize_traffic(time_us),
            frame_counts: self.engine.get_frame_counts(),
            pre_storm_bytes: self.pre_storm_bytes.clone(),
        }
    }

    /// Restores everything but the machines, and records the reboot of each one that has power.
    pub(super) fn restore_checkpoint(
        &mut self,
        checkpoint: Checkpoint,
        seed: u64,
    ) -> Result<(), TownError> {
        let records = checkpoint.ledger_records.values().map(|bytes| Record::decode(bytes));
        let records = (records.collect::<Result<Vec<_>, _>>())
            .map_err(|error| TownError::Checkpoint(error.to_string()))?;
        let identity = Identity::from_seed(&provision::derive_ledger_seed(seed));
        self.ledger = Ledger::restore(identity, records);
        self.ledger.start_run(seed);
        // The history before the checkpoint has their records.
        for key in self.keys.clone() {
            self.adopt_new_channels(key);
        }
        self.ledger_records = checkpoint.ledger_records;
        self.invoices = decode_state(&checkpoint.invoices)?;
        self.pre_storm_bytes = checkpoint.pre_storm_bytes;
        self.engine.add_earlier_traffic(&checkpoint.traffic, checkpoint.frame_counts);

        let running_nodes =
            Vec::from_iter(self.iter_nodes().filter(|&it| self.engine.is_running(it)));
        let loss_us = checkpoint.time_us - 1;
        for &node in &running_nodes {
            let time_us = loss_us.unsigned_abs();
            let fault = Fault { time_us, node, kind: FaultKind::Reboot, duration_us: 0 };
            self.push_record_at(loss_us, build_fault_entry(&fault));
        }
        self.restore_clients(loss_us, decode_state(&checkpoint.clients)?);
        for node in running_nodes {
            self.push_record(Entry::Restart { node });
            self.tasks.push(checkpoint.time_us, Task::Reconnect { node });
        }
        self.schedule_payments();
        Ok(())
    }
}

fn decode_state<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, TownError> {
    postcard::from_bytes(bytes).map_err(|error| TownError::Checkpoint(error.to_string()))
}
