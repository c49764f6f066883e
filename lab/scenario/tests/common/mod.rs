//! Shared by the property tests.

use proptest::test_runner::{Config, RngSeed};

/// Returns a configuration with a fixed seed. `PROPTEST_CASES` sets the number of cases.
pub fn get_proptest_config() -> Config {
    Config { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}
