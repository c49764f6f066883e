//! Chooses and sizes a town's channels for an outage, from its members' money and past purchases.
//!
//! The crate does no I/O, and equal inputs give equal plans. `docs/internals/planner.md` has the method.

mod demand;
mod forecast;
mod hubs;
mod needs;
mod private;
mod replay;
mod sizing;
mod town;

use std::collections::BTreeMap;

use demand::Demand;
pub use forecast::{EXTRA_MONEY_PERCENT, Forecast, KIOSK_RANGE_M, PaidShares, forecast_purchases};
use hubs::Topology;
pub use town::{Member, Options, PlanError, Position, Purchase, Town};

/// One channel of a [`Plan`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedChannel {
    /// Indices into [`Town::members`].
    pub ends: [usize; 2],
    /// In the order of `ends`.
    pub deposits_cents: [u64; 2],
    /// Whether the channel carries only payments between its ends.
    pub is_private: bool,
}

/// The channels to open. Each phone deposits exactly its money, and the kiosks exactly their sum.
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    /// At most one per pair.
    pub channels: Vec<PlannedChannel>,
    /// The kiosks that relay for all phones.
    pub hubs: Vec<usize>,
    /// What each vendor is expected to sell on a day, while its buyers have money.
    pub daily_takings_cents: BTreeMap<usize, u64>,
    /// The most that each vendor keeps in its channels with kiosks, if its buyers run out of money.
    pub max_takings_cents: BTreeMap<usize, u64>,
    /// The kiosks' money, as a multiple of what the expected flows need.
    pub funding_ratio: f64,
}

/// Plans the channels of `town`.
pub fn plan_channels(town: &Town, options: &Options) -> Result<Plan, PlanError> {
    town.validate()?;
    Ok(build_plan(town, options, &Demand::estimate(town, options)?))
}

fn build_plan(town: &Town, options: &Options, demand: &Demand) -> Plan {
    let topology = Topology::build(town, demand);
    let direct_deposits = private::allocate_direct_deposits(town, options, demand);
    sizing::size_channels(town, options, demand, &topology, &direct_deposits)
}
