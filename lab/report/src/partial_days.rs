//! `partial_days.csv`: the on-time counts of the days that a long run has finished.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};

use meshpay_checker::Run;
use meshpay_history::Time;
use meshpay_scenario::{SECOND_US, Scenario};

use crate::affordability::mark_affordable_rows;
use crate::rows::Row;

const FILE_NAME: &str = "partial_days.csv";
const HEADER: &str = "day,counter_offered,counter_on_time,affordable_offered,affordable_on_time,\
                      remote_offered,remote_saved\n";

const DAY_US: u64 = 86_400 * SECOND_US;

/// This long after a day's end, each of its counter payments is on time or late.
const DECISION_DELAY_US: u64 = 60 * SECOND_US;

/// Counts the finished days. The final report replaces the file, so a failed write is not reported.
pub(crate) struct PartialDays {
    path: PathBuf,
    day_count: u64,
}

impl PartialDays {
    pub fn new(directory: &Path) -> Self {
        Self { path: directory.join(FILE_NAME), day_count: 0 }
    }

    /// Returns whether another day is finished at `time`.
    pub fn advance_to(&mut self, time: Time) -> bool {
        let day_count = time.0.max(0).unsigned_abs().saturating_sub(DECISION_DELAY_US) / DAY_US;
        std::mem::replace(&mut self.day_count, day_count) < day_count
    }

    /// Replaces the file if `run`, which has reached `time`, has finished another day of the storm.
    pub fn update_file(&mut self, scenario: &Scenario, run: &Run, time: Time) {
        if !self.advance_to(time) || time > Time::from_us(scenario.settings.duration_us) {
            return;
        }
        let offers = scenario.payments.iter().enumerate();
        let mut rows = Vec::from_iter(offers.map(|(index, offer)| Row::new(run, index, offer)));
        mark_affordable_rows(scenario, &mut rows);
        let mut text = String::from(HEADER);
        for day_index in 0..self.day_count {
            let rows = rows.iter().filter(|row| row.offer.time_us / DAY_US == day_index);
            write!(text, "{}", day_index + 1).expect("a String grows");
            let groups: [fn(&&Row<'_>) -> bool; 3] = [
                |row| row.is_counter(),
                |row| row.is_counter() && row.is_affordable,
                |row| !row.is_counter(),
            ];
            for is_in_group in groups {
                let group = rows.clone().filter(is_in_group);
                let on_time_count = group.clone().filter(|row| row.is_on_time()).count();
                write!(text, ",{},{on_time_count}", group.count()).expect("a String grows");
            }
            text.push('\n');
        }
        let new_path = self.path.with_extension("new");
        std::fs::write(&new_path, text).and_then(|()| std::fs::rename(new_path, &self.path)).ok();
    }

    pub fn remove_file(&self) {
        std::fs::remove_file(&self.path).ok();
    }
}
