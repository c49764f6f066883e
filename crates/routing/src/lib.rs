//! Channel path discovery without a global map, and the policy for a payment's attempts.

mod api;
mod config;
mod router;

pub use api::{ChannelInfo, FailureCause, GiveUpReason, Output, PathEstimate, Radio, SearchId};
pub use config::{RouterConfig, RouterOptions};
pub use router::Router;
