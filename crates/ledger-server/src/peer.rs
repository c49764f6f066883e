//! The protocol between holders of the ledger's key: the replicas, and the operator's tools.

pub(crate) mod channel;
pub(crate) mod handler;
pub(crate) mod messages;
pub(crate) mod network;
