//! One meshpay node as a state machine, free of I/O: inputs in; writes, frames and events out. The
//! simulator and the daemon are two drivers of the same [`Node`].

pub mod api;
mod config;
mod control;
mod fifo_map;
mod layers;
mod ledger_sync;
mod node;
mod payments;
mod peers;
mod reservations;
mod scope;
mod transport;

pub use api::io::{Input, Output, RequestId};
pub use config::NodeConfig;
pub use meshpay_mesh::MIN_MTU_BYTES;
pub use node::Node;
pub use reservations::policy::{ReservationOptions, is_automatic_reservation};
pub use transport::retransmit::{Path as DeliveryPath, select_spread};
pub use transport::{MAX_URGENT_TIME_LEFT, PAYMENT_MESSAGE_LIFETIME, URGENT_EXCHANGE_TIME};
