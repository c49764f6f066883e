//! The ledger: it holds accounts, and opens and closes channels.
//!
//! [`Ledger`] is the I/O-free rule set. `meshpay-ledger-server` serves it, [`Client`]
//! calls a server, and [`provision`] opens the channels of a whole town.

mod accounts;
mod channels;
mod client;
mod disputes;
mod error;
mod filings;
pub mod limits;
pub mod provision;
mod records;
mod recovery;
#[path = "rules/secrets.rs"]
mod secrets;
mod state;
pub mod wire;

pub use client::{Client, ClientError};
pub use error::{ActionError, RequestError};
pub use records::{Record, RecordKey};
pub use state::{Audit, Ledger};
