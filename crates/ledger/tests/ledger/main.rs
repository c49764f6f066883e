//! Tests of the ledger's rules.

mod close;
mod compatibility;
mod downtime;
mod fixture;
mod funding;
mod hub;
mod lost_roster;
mod members;
mod open;
mod properties;
mod quotas;
mod recovery;
mod rejections;
