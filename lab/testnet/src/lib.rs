//! Whole nodes and a ledger on a virtual clock, for tests that script a scenario step by step.
//!
//! Time passes only inside the methods of [`TestNetwork`], so a test of an hour takes milliseconds
//! and gives the same result on a loaded machine. Its methods panic where a test should fail.
//!
//! ```
//! use meshpay_testnet::{DiskState, Setup};
//!
//! let mut network = Setup::create_line(3).start();
//! network.pay_invoice(0, 2, 1000);
//! network.restart_node(2, DiskState::Empty);
//! assert_eq!(network.get_idle_balances(), [8998, 20_002, 11_000]);
//! ```

mod device;
mod gateway;
mod network;
mod setup;
mod wallet;

pub use device::{Disk, DiskState};
pub use gateway::GatewayFault;
pub use network::{LinkOptions, TestNetwork};
pub use setup::{DEPOSIT_CENTS, FEE_CENTS, Setup};

/// The position of a node in its [`Setup`].
pub type NodeIndex = usize;
