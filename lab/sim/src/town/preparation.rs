//! Gives each payer's past purchases to its wallet before the storm.

use meshpay_runner::list_past_payees;

use super::Town;
use super::tasks::Task;

/// The time in which the nodes boot, and then that in which the payees give their addresses.
const STEP_US: i64 = 400_000;

impl Town<'_> {
    pub(super) fn schedule_preparation(&mut self) {
        let start_us = -self.scenario.settings.pre_storm_us.cast_signed();
        if self.scenario.past_purchases.is_empty() || start_us + 2 * STEP_US >= 0 {
            return;
        }
        for node in list_past_payees(self.scenario) {
            self.tasks.push(start_us + STEP_US, Task::FetchAddress { node });
        }
        self.tasks.push(start_us + 2 * STEP_US, Task::Prepare);
    }
}
