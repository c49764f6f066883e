//! Homes and ledgers of earlier releases.

pub mod compatibility;
mod copy_markers;
pub mod legacy_ids;
pub mod upgraded_close;
pub mod upgraded_roster;
