//! One meshpay node as a state machine, free of I/O: inputs in; writes, frames and events out. The
//! simulator and the daemon are two drivers of the same [`Node`].

mod admission;
pub mod api;
mod challenge_limit;
mod channel_queries;
mod config;
mod contacts;
mod control;
mod control_sender;
mod delayed_ack;
mod duplicate_filter;
mod fee_limit;
mod fifo_map;
mod funds;
mod io;
mod key_directory;
mod layers;
mod ledger_sync;
mod message_sender;
mod node;
mod output_queue;
mod own_address;
mod paid_ids;
mod pathfinding;
mod probes;
mod pseudonyms;
mod quotes;
mod reservation_policy;
mod reservations;
mod retransmit;
mod scope;
mod transfers;
mod transport;
mod urgency;
mod waiters;
mod wallet;

pub use config::NodeConfig;
pub use io::{Input, Output, RequestId};
pub use meshpay_mesh::MIN_MTU_BYTES;
pub use node::Node;
pub use reservation_policy::{ReservationOptions, is_automatic_reservation};
pub use retransmit::{Path as DeliveryPath, select_spread};
pub use transport::{MAX_URGENT_TIME_LEFT, PAYMENT_MESSAGE_LIFETIME, URGENT_EXCHANGE_TIME};
