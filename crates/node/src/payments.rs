//! Funds and routes this node's own payments, and prices them.

pub(crate) mod funds;
pub(crate) mod pathfinding;
pub(crate) mod probes;
pub(crate) mod quotes;
pub(crate) mod waiters;
