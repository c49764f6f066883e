//! Tests of the ledger's rules and of its server.

mod close;
mod compatibility;
mod downtime;
mod fixture;
mod forward;
mod funding;
mod open;
mod properties;
mod quotas;
mod reopen;
mod server;
