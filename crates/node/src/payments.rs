//! Funds and routes this node's own payments, and prices them.

pub(crate) mod reclaimer;
pub(crate) mod waiters;
