//! Scenarios: the nodes, channels, radio contacts, payments and faults of one run.
//!
//! Times are integer microseconds from the start of the storm, and amounts are integer cents.
//! `docs/scenarios.md` describes the files.

mod contacts;
mod error;
mod faults;
mod load;
mod model;
mod settings;
mod table;
mod time;
mod write;

pub use contacts::{Contact, Contacts, merge_contacts};
pub use error::Error;
pub use faults::{Fault, FaultKind, FaultTimeline, SkewChange};
pub use meshpay_base::NodeKind;
pub use model::{
    Channel, MAX_AMOUNT_CENTS, MAX_NODE_COUNT, Method, Node, NodeId, Payment, Position, Scenario,
    Waypoint,
};
pub use settings::{DiskSettings, FeeSettings, LinkSettings, Settings};
pub use time::{Interval, MAX_TIME_US, SECOND_US, convert_seconds, format_seconds};
