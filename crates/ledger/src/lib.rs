//! The ledger: it holds accounts, and opens and closes channels.
//!
//! [`LedgerState`] is the I/O-free state machine. `meshpay-ledger-server` serves it, and [`Ledger`] runs it
//! in a simulation. [`Client`]
//! calls a server, and [`provision`] opens the channels of a whole town.

mod accounts;
mod channels;
mod client;
mod disputes;
mod error;
mod filings;
pub mod limits;
mod local;
mod members;
mod operation;
pub mod provision;
mod records;
mod recovery;
mod state;
mod view;
pub mod wire;

pub use client::{Client, ClientError};
pub use error::{ActionError, RecoveryError, RequestError};
pub use local::Ledger;
pub use operation::{LedgerTime, LogEntry, Operation, OperationResult, VerifiedRequest};
pub use records::{Record, RecordKey};
pub use state::LedgerState;
pub use view::UnsignedView;
pub use wire::Audit;
