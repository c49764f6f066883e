//! The outputs that the driver has not polled yet.

use std::collections::VecDeque;

use meshpay_protocol::Engine;

use crate::api::io::Output;

#[derive(Default)]
pub(crate) struct OutputQueue {
    ready: VecDeque<Output>,
    /// The outputs that wait for the engine's barriers, which come in the same order.
    held: VecDeque<Output>,
}

impl OutputQueue {
    pub fn push(&mut self, output: Output) {
        self.ready.push_back(output);
    }

    /// Queues `output` once everything that it can reveal is durable.
    pub fn push_when_durable(&mut self, engine: &mut Engine, output: Output) {
        self.held.push_back(output);
        engine.add_barrier();
    }

    /// Releases the output that has waited longest for a commit.
    pub fn handle_barrier(&mut self) {
        self.ready.extend(self.held.pop_front());
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.ready.pop_front()
    }
}
