//! Counts a relay's recent locks. Channels drain late in an outage, when an average since the boot hardly moves.

use crate::view::RelayCounts;

const PERIOD_LOCK_COUNT: u64 = 40;

/// The counts of the running period and of the one before it.
#[derive(Clone, Debug, Default)]
pub(super) struct RecentCounts {
    previous: RelayCounts,
    current: RelayCounts,
}

impl RecentCounts {
    pub fn count_lock(&mut self, is_refused: bool) {
        if self.current.received == PERIOD_LOCK_COUNT {
            self.previous = std::mem::take(&mut self.current);
        }
        self.current.received += 1;
        self.current.refused += u64::from(is_refused);
    }

    pub fn sum_periods(&self) -> RelayCounts {
        RelayCounts {
            received: self.previous.received + self.current.received,
            refused: self.previous.refused + self.current.refused,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twenty_refusals_are_a_quarter_after_any_number_of_forwards_and_then_expire() {
        for forward_count in 0..300 {
            let mut counts = RecentCounts::default();
            (0..forward_count).for_each(|_| counts.count_lock(false));
            (0..20).for_each(|_| counts.count_lock(true));
            let RelayCounts { received, refused } = counts.sum_periods();
            assert!(refused == 20 && received <= 4 * refused, "{refused} of {received}");
            (0..80).for_each(|_| counts.count_lock(false));
            assert_eq!(counts.sum_periods().refused, 0);
        }
    }
}
