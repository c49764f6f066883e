//! Keeps the table across boots. Where no peer is in reach, it would otherwise stay empty.

use std::time::Duration;

use meshpay_base::Instant;

use crate::Output;
use crate::context::Shared;
use crate::units::Tick;
use crate::wire::{DecodeError, WireGraph, decode_value, encode_value};

/// The interval between checkpoints doubles from the first value to the second.
const MIN_INTERVAL: Duration = Duration::from_secs(25);
const MAX_INTERVAL: Duration = Duration::from_secs(3600);
/// The time for which a node is taken to have been off, so that any report replaces a stored one.
const DOWNTIME_SECONDS: u32 = 3600;

/// The lower bound of the town's channel count, and the table.
type Checkpoint = (usize, WireGraph);

pub struct Checkpointer {
    due_at: Instant,
    interval: Duration,
    saved_at: Tick,
}

impl Checkpointer {
    pub fn new(now: Instant) -> Self {
        Self { due_at: now + MIN_INTERVAL, interval: MIN_INTERVAL, saved_at: Tick::default() }
    }

    pub fn get_next_deadline(&self) -> Instant {
        self.due_at
    }

    /// Asks the node to store the table, if that is due and the table has changed.
    pub fn handle_timeout(&mut self, shared: &mut Shared, now: Instant) {
        if now < self.due_at {
            return;
        }
        self.due_at = now + self.interval;
        self.interval = MAX_INTERVAL.min(2 * self.interval);
        let graph = shared.table.remove_own_edges(shared.table.get_graph());
        if graph.get_edges().iter().any(|edge| edge.changed_at >= self.saved_at) {
            self.saved_at = shared.get_tick(now);
            let checkpoint: Checkpoint =
                (shared.table.get_town_channel_count(), shared.encode_graph(&graph, now));
            shared.outputs.push_back(Output::StoreTable(encode_value(&checkpoint)));
        }
    }
}

pub fn restore_table(shared: &mut Shared, bytes: &[u8]) -> Result<(), DecodeError> {
    let (town_channel_count, graph): Checkpoint = decode_value(bytes)?;
    let graph = graph.to_graph(Tick::default().subtract_seconds(DOWNTIME_SECONDS))?;
    shared.table.restore_edges(&graph, town_channel_count);
    Ok(())
}
