//! The close of channels, and the deadlines that decide it.

pub(crate) mod close;
pub(crate) mod dispute;
pub(crate) mod downtime;
