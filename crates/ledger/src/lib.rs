//! The ledger: it holds accounts, and opens and closes channels.
//!
//! [`Ledger`] is the I/O-free rule set. [`Server`] makes it durable and serves it, [`Client`]
//! calls a server, and [`provision`] opens the channels of a whole town.

mod client;
pub mod directory;
mod error;
pub mod key_file;
pub mod limits;
pub mod provision;
mod rules;
mod server;
pub mod system_clock;
pub mod verified_backend;
pub mod wire;

pub use client::{Client, ClientError};
pub use error::{ActionError, RequestError};
pub use rules::{Audit, Ledger, Record, RecordKey};
pub use server::{RevisionLoss, Server, ServerConfig, ServerError};
