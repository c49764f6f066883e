//! One meshpay node as a state machine, free of I/O.

pub mod api;
mod config;
mod io;

pub use config::NodeConfig;
pub use io::{Input, Output, RequestId};
use meshpay_base::{Instant, Now};
use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::{Identity, Store, StoreError};

/// A node. After a batch of inputs, call `poll_output` until it returns `None`.
pub struct Node;

impl Node {
    /// `seed` must be fresh randomness at every boot.
    pub fn boot(
        _: NodeConfig,
        _: Identity,
        _: ChannelList,
        _: &dyn Store,
        _seed: [u8; 32],
        _: Now,
    ) -> Result<Self, StoreError> {
        todo!()
    }

    pub fn handle_input(&mut self, _: Now, _: Input, _: &dyn Store) -> Result<(), StoreError> {
        todo!()
    }

    pub fn poll_output(&mut self, _: Now, _: &dyn Store) -> Result<Option<Output>, StoreError> {
        todo!()
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        todo!()
    }

    /// The same as in `Request::GetInfo`, without waiting for a commit.
    pub fn get_statistics(&self) -> api::Statistics {
        todo!()
    }
}
