//! The read-only inputs of one call to a component.

use meshpay_base::{Instant, Now, Timestamp};
use meshpay_protocol::{Context, Engine, Store};

use crate::peers::PeerView;
use crate::peers::reachability::Reachability;
use crate::transport::Transport;

/// The time, the store and what is known of other nodes.
#[derive(Clone, Copy)]
pub(crate) struct NodeContext<'a> {
    pub now: Now,
    pub store: &'a dyn Store,
    pub peers: PeerView<'a>,
}

impl<'a> NodeContext<'a> {
    pub fn new(
        now: Now,
        store: &'a dyn Store,
        transport: &'a Transport,
        reachability: &'a Reachability,
    ) -> Self {
        Self { now, store, peers: PeerView::new(now.monotonic, transport, reachability) }
    }

    pub fn as_engine_context(&self) -> Context<'_> {
        Context { now: self.now, store: self.store, admission: &self.peers }
    }

    /// Returns the monotonic time and the time of `engine`.
    pub fn get_times(&self, engine: &Engine) -> (Instant, Timestamp) {
        (self.now.monotonic, engine.get_time(self.now))
    }
}
