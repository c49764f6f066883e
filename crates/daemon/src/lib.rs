//! One meshpay node as a process: its home directory, store, links, HTTP API and wallet page, and
//! a client of that API.

mod api;
mod client;
mod clock;
mod config;
mod files;
mod history_log;
mod home;
pub mod link;
mod metrics;
pub mod model;
mod payees;
mod phrase;
pub mod qr;
mod runtime;
mod store;

pub use client::{Client, ClientError, EventStream};
pub use config::{ApiLimits, Config, ConfigError, EmulatorConfig, LogConfig, LogFormat, LogLevel};
pub use history_log::HistoryLine;
pub use home::{Home, HomeError, Seed, read_channel_list};
pub use payees::{AddressBook, PayeeError};
pub use phrase::{PhraseError, decode_recovery_phrase, encode_recovery_phrase};
pub use runtime::{RunError, run_node, run_node_with_drivers};
pub use store::{DatabaseError, RedbStore};

/// A fixed seed, and the case count of `PROPTEST_CASES`.
#[cfg(test)]
fn get_proptest_config() -> proptest::test_runner::Config {
    let rng_seed = proptest::test_runner::RngSeed::Fixed(1);
    proptest::test_runner::Config { rng_seed, failure_persistence: None, ..Default::default() }
}
