//! The ledger: it holds accounts, and opens and closes channels.
//!
//! [`Ledger`] is the I/O-free rule set. `meshpay-ledger-server` serves it, [`Client`]
//! calls a server, and [`provision`] opens the channels of a whole town.

mod client;
mod error;
pub mod limits;
pub mod provision;
mod rules;
pub mod wire;

pub use client::{Client, ClientError};
pub use error::{ActionError, RequestError};
pub use rules::{Audit, Ledger, Record, RecordKey};
