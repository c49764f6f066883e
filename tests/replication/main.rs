//! The replicated ledger, on real processes.

mod cluster;
mod faults;
mod known_issues;
mod operation;
#[allow(dead_code, reason = "the wallet's tests use the rest")]
#[path = "../wallet/support/process.rs"]
mod process;
mod proxy;
mod workload;
