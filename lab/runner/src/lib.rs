//! The decisions that the simulator and the real-process cluster share, so that both run a scenario
//! in the same way.

mod app;
mod client;
mod drain;
mod entries;
mod setup;

pub use app::AppState;
pub use client::{
    build_payment_id, compute_max_fee, list_address_payees, list_past_payees, list_past_purchases,
    parse_payment_id,
};
pub use drain::{DRAIN_QUIET_US, DRAIN_TIMEOUT_US, DrainPairs, OpenAttempts};
pub use entries::{
    SAMPLE_INTERVAL_US, build_failure_entry, build_fault_entry, build_identity_entry,
    build_payout_entry, build_request_entry,
};
pub use meshpay_node::api::MIN_TIMEOUT;
pub use setup::{
    Setting, SettingError, build_fee_policy, build_node_config, build_town, list_account_deposits,
    truncate_scenario,
};
