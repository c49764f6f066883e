//! Runs a scenario on a virtual clock. One seed gives one result, whatever the thread count.
//!
//! [`engine`] is generic over the simulated device. `docs/guide/planning.md` describes the rest.

pub mod engine;
pub mod fuzz;
pub mod town;
