//! Routes, splits, reservations and clocks.

pub mod clocks;
pub mod hubs;
pub mod prepared_funds;
pub mod privacy;
pub mod reachable_funds;
pub mod reopened_reservations;
pub mod reservations;
pub mod resuming_funds;
pub mod routes;
pub mod second_channel;
pub mod split;
pub mod split_outage;
