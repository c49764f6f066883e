//! The outputs that the driver has not polled yet.

use std::collections::VecDeque;

use meshpay_protocol::Engine;

use crate::api::io::Output;
use crate::uplink::SyncId;

/// What waits for one of the engine's barriers.
#[expect(clippy::large_enum_variant, reason = "nearly all are outputs")]
enum Held {
    Output(Output),
    /// The sealed request with this id, which leaves through the mesh.
    SealedRequest(SyncId),
}

#[derive(Default)]
pub(crate) struct OutputQueue {
    ready: VecDeque<Output>,
    /// The outputs that wait for the engine's barriers, which come in the same order.
    held: VecDeque<Held>,
}

impl OutputQueue {
    pub fn push(&mut self, output: Output) {
        self.ready.push_back(output);
    }

    /// Queues `output` once everything that it can reveal is durable.
    pub fn push_when_durable(&mut self, engine: &mut Engine, output: Output) {
        self.held.push_back(Held::Output(output));
        engine.add_barrier();
    }

    /// Makes [`handle_barrier`](Self::handle_barrier) return `id` once everything that its request can reveal is durable.
    pub fn await_commit(&mut self, engine: &mut Engine, id: SyncId) {
        self.held.push_back(Held::SealedRequest(id));
        engine.add_barrier();
    }

    /// Releases what has waited longest for a commit. Returns its id if it is a sealed request.
    pub fn handle_barrier(&mut self) -> Option<SyncId> {
        match self.held.pop_front()? {
            Held::Output(output) => self.ready.push_back(output),
            Held::SealedRequest(id) => return Some(id),
        }
        None
    }

    pub fn pop(&mut self) -> Option<Output> {
        self.ready.pop_front()
    }
}
