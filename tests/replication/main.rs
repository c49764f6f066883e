//! The replicated ledger, on real processes.

mod bursts;
mod clocks;
mod cluster;
mod faults;
mod growth;
mod host_names;
mod links;
#[allow(dead_code, reason = "the wallet's tests use the rest")]
#[path = "../wallet/support/name_server.rs"]
mod name_server;
mod operation;
mod outages;
#[allow(dead_code, reason = "the wallet's tests use the rest")]
#[path = "../wallet/support/process.rs"]
mod process;
mod proxy;
mod refills;
mod workload;
