//! Nodes that restart, also with an old or empty disk.

pub mod dates;
pub mod disk_images;
pub mod file_restores;
pub mod filings;
pub mod frozen_channels;
pub mod hub_backups;
pub mod lost_purchases;
pub mod old_disks;
pub mod open_parts;
pub mod recovered_parts;
pub mod restore_after_reopening;
pub mod restores;
pub mod secrets;
pub mod spent_payouts;
pub mod stuck_locks;
pub mod superseded_channels;
pub mod voucher_draws;
pub mod vouchers;
pub mod wrong_ledger_key;
