//! Determines after a boot which parts of the stored history are complete, and how old they are.

pub(super) mod history_age;
pub(super) mod history_verifier;
