//! The operating system services that nodes and the ledger server share.

pub mod copy_marker;
pub mod directory;
pub mod resolver;
pub mod system_clock;
pub mod verified_backend;
