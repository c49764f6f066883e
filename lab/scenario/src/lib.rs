//! Scenarios: the nodes, channels, radio contacts, payments and faults of one run.
//!
//! Times are integer microseconds from the start of the storm, and amounts are integer cents.
//! `docs/reference/scenarios.md` describes the files.

mod bound;
mod contact_cache;
mod contacts;
mod economy;
mod faults;
mod generator;
mod graph;
mod import;
mod keys;
mod load;
mod model;
mod output;
mod settings;
mod statistics;
mod time;
mod uplinks;
mod write;

pub use bound::{
    BOUND_LIMITS_US, Bound, BoundSummary, Optimum, PaymentBound, Shares, compute_bound,
    compute_exact_bound, compute_partial_bound, compute_roofline, compute_voucher_roofline_us,
};
pub use contact_cache::ContactCache;
pub use contacts::{Contact, Contacts, merge_contacts};
pub use faults::{Attack, Fault, FaultKind, FaultTimeline, SkewChange};
pub use generator::{FaultClass, GeneratorOptions, Preset, generate_scenario};
pub use import::{Import, ImportOptions, Presence, TraceFormat, WorkloadOptions, import_trace};
pub use meshpay_base::NodeKind;
pub use meshpay_table::Error;
pub use model::{
    Channel, MAX_AMOUNT_CENTS, MAX_NODE_COUNT, Method, Node, NodeId, PastPurchase, Payment,
    Position, Scenario, Waypoint,
};
pub use output::StagedOutput;
pub use settings::{DiskSettings, FeeSettings, LinkSettings, Settings};
pub use statistics::{ContactStatistics, PaymentStatistics};
pub use time::{Interval, MAX_TIME_US, SECOND_US, convert_seconds, format_seconds};
pub use uplinks::Uplinks;
