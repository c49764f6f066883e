//! One meshpay node as a state machine, free of I/O: inputs in; writes, frames and events out. The
//! simulator and the daemon are two drivers of the same [`Node`].

pub mod api;
mod config;
mod context;

mod fifo_map;

mod fund_pooling;
mod ledger_sync;
mod node;
mod pathfinding;
mod payments;
mod peers;
mod power;
mod refill_policy;
mod reservations;
mod town;

mod transport;
mod uplink;

pub use api::io::{ForwardError, ForwardId, Input, Output, RadioState, RequestId, SyncError};
pub use config::{NodeConfig, ReservationOptions};
pub use meshpay_mesh::MIN_MTU_BYTES;
pub use node::Node;
pub use power::{DeviceStatus, PowerMode, PowerOptions, PowerState};
pub use refill_policy::RefillOptions;
pub use reservations::policy::is_automatic_reservation;
pub use town::enrollment::NO_EXPIRY;
pub use transport::envelope::{
    MAX_URGENT_TIME_LEFT, PAYMENT_MESSAGE_LIFETIME, URGENT_EXCHANGE_TIME,
};
pub use transport::retransmit::{Path as DeliveryPath, select_spread};
