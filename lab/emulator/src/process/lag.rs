//! The distribution of the frames' lag, over the whole storm and over time.

use hdrhistogram::Histogram;
use meshpay_scenario::SECOND_US;
use serde::{Deserialize, Serialize};

/// A frame with at least this lag counts as late.
pub const LATE_FRAME_LAG_US: u64 = 10_000;
const WINDOW_US: u64 = 10 * SECOND_US;

/// The frames that the model delivered in 10 s of the storm, and whose lag was measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LagWindow {
    /// All of them.
    pub frame_count: u64,
    /// Those with a lag of 10 ms or more.
    pub late_frame_count: u64,
}

pub(super) struct LagRecorder {
    pub histogram_us: Histogram<u64>,
    /// The part of the lag before the emulator hands the frame to its session.
    pub lateness_histogram_us: Histogram<u64>,
    pub windows: Vec<LagWindow>,
}

impl LagRecorder {
    pub fn new() -> Self {
        let histogram_us = Histogram::new_with_max(3_600_000_000, 3).expect("the bounds are valid");
        Self { lateness_histogram_us: histogram_us.clone(), histogram_us, windows: Vec::new() }
    }

    /// Records the lag of a frame that the model delivered at `time_us`.
    pub fn record_lag(&mut self, time_us: u64, lateness_us: u64, round_trip_us: u64) {
        let lag_us = lateness_us + round_trip_us;
        self.lateness_histogram_us.saturating_record(lateness_us);
        self.histogram_us.saturating_record(lag_us);
        let index = (time_us / WINDOW_US) as usize;
        self.windows.resize(self.windows.len().max(index + 1), LagWindow::default());
        self.windows[index].frame_count += 1;
        self.windows[index].late_frame_count += u64::from(lag_us >= LATE_FRAME_LAG_US);
    }
}
