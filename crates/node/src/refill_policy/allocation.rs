//! Divides a kiosk's budget among the channels that are running out.

/// A channel is refilled when it would last less than this: the day until the next uplink, and a margin.
const MIN_DAY_COUNT: f64 = 1.5;
/// A refill makes it last this long.
const TARGET_DAY_COUNT: f64 = 2.5;
/// The share of its deposit that a channel keeps beyond its outflow, for single payments and bursts.
const FLOOR_SHARE: f64 = 0.1;

/// This end of one channel, in cents.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    /// What it can send once its queued refill is applied.
    pub available: f64,
    pub deposit: f64,
    pub daily_outflow: f64,
}

impl Demand {
    /// The balance that the channel should get. It is 0 while no refill is due.
    fn compute_target(self) -> f64 {
        let floor = self.deposit * FLOOR_SHARE;
        if self.available < self.daily_outflow * MIN_DAY_COUNT + floor / 2.0 {
            self.daily_outflow * TARGET_DAY_COUNT + floor
        } else {
            0.0
        }
    }
}

/// Returns the cents to add to each of `demands`, at most `budget_cents` in all. If that is too little,
/// each channel reaches the same share of its target.
pub(super) fn allocate_budget(demands: &[Demand], budget_cents: u64) -> Vec<u64> {
    let list_additions = |share: f64| {
        demands.iter().map(move |it| (it.compute_target() * share - it.available) as u64)
    };
    let mut share = 0.0;
    for step in (0..24).map(|exponent| 0.5_f64.powi(exponent)) {
        if share + step <= 1.0
            && list_additions(share + step).fold(0, u64::saturating_add) <= budget_cents
        {
            share += step;
        }
    }
    list_additions(share).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEMANDS: [Demand; 4] = [
        Demand { available: 100.0, deposit: 1000.0, daily_outflow: 400.0 },
        Demand { available: 500.0, deposit: 1000.0, daily_outflow: 400.0 },
        Demand { available: 700.0, deposit: 1000.0, daily_outflow: 400.0 },
        Demand { available: 0.0, deposit: 0.0, daily_outflow: 0.0 },
    ];

    #[test]
    fn only_channels_that_are_running_out_get_money() {
        assert_eq!(allocate_budget(&DEMANDS, 1_000_000), [1000, 600, 0, 0]);
    }

    #[test]
    fn small_budget_goes_to_the_emptiest_channel_first() {
        assert_eq!(allocate_budget(&DEMANDS, 0), [0; 4]);
        assert_eq!(allocate_budget(&DEMANDS, 300), [300, 0, 0, 0]);
        assert_eq!(allocate_budget(&DEMANDS, 600), [500, 100, 0, 0]);
    }
}
