//! The ledger, its operator, and the opening and closing of channels.

pub mod accounts;
pub mod clock;
pub mod closed_last_hop;
pub mod closes;
pub mod downtime;
pub mod exit_codes;
pub mod fence;
pub mod file_restores;
pub mod gateways;
pub mod host_names;
pub mod limits;
pub mod lost_filings;
pub mod lost_roster;
pub mod many_closes;
pub mod old_ledger;
pub mod operator;
pub mod proposal_races;
pub mod proposals;
pub mod recovery;
pub mod refills;
pub mod rejected_actions;
pub mod replay;
pub mod responses;
pub mod rosters;
pub mod stalled_closes;
pub mod statements;
