//! One meshpay node for a program to embed: its home directory, store and links, and a typed handle
//! for every wallet operation. It installs no signal handler and serves no HTTP.
//!
//! [`EmbeddedNode`] runs a node on a thread of its own. [`NodeRuntime`] runs one in the caller's
//! tokio runtime. Both give a [`Wallet`]. `docs/guide/embedding.md` is the manual.

pub mod batch;
#[cfg(feature = "uniffi")]
mod bindings;
pub mod client;
pub mod clock;
mod config;
mod copy_marker;
mod embedded;
mod files;
mod history_log;
mod home;
mod key_file;
mod ledger_addresses;
pub mod link;
mod list_owner;
mod marked_file;
mod metrics;
pub mod model;
mod names;
mod owner_token;
mod payees;
mod phrase;
pub mod qr;
mod runtime;
mod store;
mod tokens;
mod unused_home;
mod wallet;

pub use config::{ApiLimits, Config, ConfigError, EmulatorConfig, LogConfig, LogFormat, LogLevel};
pub use embedded::EmbeddedNode;
pub use files::write_durably;
pub use history_log::{HistoryLine, check_history_log};
pub use home::{Home, HomeError, Seed, read_channel_list};
pub use ledger_addresses::LedgerAddresses;
pub use list_owner::has_other_owner;
pub use names::fold_name;
pub use payees::{AddressBook, PayeeError};
pub use phrase::{PhraseError, decode_recovery_phrase, encode_recovery_phrase};
pub use runtime::{NodeRuntime, RunError};
pub use store::{DatabaseError, RedbStore};
pub use tokens::{ScopedToken, TokenError, TokenFile, TokenScope};
pub use wallet::{Answer, Events, Wallet};

#[cfg(feature = "uniffi")]
uniffi::setup_scaffolding!("meshpay");

/// A fixed seed, and the case count of `PROPTEST_CASES`.
#[cfg(test)]
fn get_proptest_config() -> proptest::test_runner::Config {
    let rng_seed = proptest::test_runner::RngSeed::Fixed(1);
    proptest::test_runner::Config { rng_seed, failure_persistence: None, ..Default::default() }
}
