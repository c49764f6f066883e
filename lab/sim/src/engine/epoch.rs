//! The time that the devices run between two turns of the driver.

/// The index of a window after the epoch.
pub(super) const NEVER: u8 = u8::MAX;

/// The most windows of an epoch.
pub(super) const MAX_WINDOW_COUNT: i64 = 128;

/// The times `start_us..=end_us`. Windows start at the multiples of `window_us`.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Epoch {
    pub start_us: i64,
    pub end_us: i64,
    pub window_us: i64,
}

impl Epoch {
    /// Returns the index of the window in which an input of `time_us` runs, or [`NEVER`].
    pub fn find_window(&self, time_us: i64) -> u8 {
        if time_us > self.end_us {
            return NEVER;
        }
        ((time_us.max(self.start_us) - self.get_grid_start_us()) / self.window_us) as u8
    }

    /// Returns the last microsecond of the window with `index`.
    pub fn get_window_end_us(&self, index: u8) -> i64 {
        self.end_us.min(self.get_grid_start_us() + (i64::from(index) + 1) * self.window_us - 1)
    }

    fn get_grid_start_us(&self) -> i64 {
        self.start_us - self.start_us.rem_euclid(self.window_us)
    }
}
