//! Runs a scenario as real processes: a ledger, a link emulator and one process per node.
//!
//! A [`Cluster`] is the coordinator. It starts the ledger and the emulator, and assigns the nodes
//! to one or more [`Worker`]s, which start them, apply their faults and act as their clients. On one
//! machine the only worker runs inside the coordinator's process. `docs/guide/planning.md` is the manual.

mod child;
mod clock;
mod control;
mod coordinator;
mod drain;
mod internet;
mod results;
mod services;
mod worker;

pub use child::{RUNNER_VARIABLE, bind_to_runner};
pub use control::Progress;
pub use coordinator::{
    Cluster, Options, PROCESS_DIRECTORY_NAME, Placement, claim_output_directory,
};
pub use drain::{PROGRESS_INTERVAL_US, ProgressHandler};
pub use results::Outcome;
pub use worker::{Directories, Worker};
