//! Channel path discovery without a global map, and the policy for a payment's attempts.
//!
//! Each node holds a bounded table of channels: paths to well-connected nodes, and alternatives
//! between them. A payee's invoice or address names its inbound channels. The payer joins the two and locks
//! at once; it queries other nodes only if they do not meet. See `docs/internals/routing.md`.

mod api;
mod bridges;
mod cache;
mod checkpoint;
mod concealment;
mod config;
mod context;
mod cost;
mod fees;
mod gossip;
mod graph;
mod neighbors;
mod path;
mod probe;
mod query;
mod reach;
mod router;
mod search;
mod search_set;
mod selection;
mod sketch;
mod table;
mod units;
mod wallet;
mod wire;

pub use api::{
    ChannelInfo, MessageKind, Output, PathEstimate, Quote, QuoteOptions, Radio, SearchId,
    SearchRequest, TrafficClass,
};
pub use config::{RouterConfig, RouterOptions};
pub use probe::{ProbeRequest, ProbeResult, ProbeTerms, RelayReport};
pub use router::{MessageError, Router};
pub use search::MAX_INTERACTIVE_TIMEOUT;
pub use wallet::{Budget, HubChannel, PathTest, Reclaimable, ReservedFunds, select_budget};
pub use wire::{DecodeError, MAX_MESSAGE_BYTES};

/// A fixed seed makes the property tests repeatable. `PROPTEST_CASES` lengthens them.
#[cfg(test)]
fn create_proptest_config() -> proptest::test_runner::Config {
    proptest::test_runner::Config {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    }
}
