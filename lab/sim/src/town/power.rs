//! The power management of one machine: what its app reports, the state of its radio, and the counters
//! from which a report estimates its energy.

use meshpay_history::DeviceActivity;
use meshpay_node::{Input, Output};
use meshpay_runner::AppState;

use crate::engine::{self, Context};

/// An input after this long without one wakes the processor.
const IDLE_TIME_US: i64 = 100_000;

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(super) struct PowerDriver {
    app: AppState,
    has_power: bool,
    is_suspended: bool,
    is_radio_off: bool,
    /// The time of the last input, and at least the start of the storm.
    counted_until_us: i64,
    activity: DeviceActivity,
}

impl PowerDriver {
    pub fn new(battery_percent: Option<u8>) -> Self {
        Self { app: AppState { battery_percent, has_been_suspended: false }, ..Self::default() }
    }

    /// The report of a suspend's start or end.
    pub fn report_screen(&mut self, is_screen_on: bool) -> Input {
        Input::Device(self.app.report_screen(is_screen_on))
    }

    /// The report at the start of the storm, when the chargers stop, and after a later boot, if the app has anything to report.
    pub fn report_status(&self) -> Option<Input> {
        self.app.report_status().map(Input::Device)
    }

    pub fn has_battery_report(&self) -> bool {
        self.app.battery_percent.is_some()
    }

    pub fn set_radio_enabled<C, R>(&mut self, context: &mut Context<'_, C, R>, is_enabled: bool) {
        if std::mem::replace(&mut self.is_radio_off, !is_enabled) == is_enabled {
            context.set_radio_enabled(is_enabled);
        }
    }

    /// Counts `input`, and the time since the previous one. Call it before the machine handles `input`.
    pub fn record_input<C>(&mut self, time_us: i64, input: &engine::Input<C>) {
        if time_us >= 0 {
            self.activity = self.get_activity(time_us);
            self.activity.input_count += 1;
            self.activity.wakeup_count +=
                u64::from(time_us - self.counted_until_us >= IDLE_TIME_US);
            self.counted_until_us = time_us;
        }
        match input {
            engine::Input::PowerOn => (self.has_power, self.is_suspended) = (true, false),
            engine::Input::PowerLoss(_) => self.has_power = false,
            engine::Input::Suspend => self.is_suspended = true,
            engine::Input::Resume => self.is_suspended = false,
            _ => {}
        }
    }

    pub fn record_output(&mut self, time_us: i64, output: &Output) {
        match output {
            _ if time_us < 0 => {}
            Output::Frame { bytes, .. } => {
                self.activity.sent_frame_count += 1;
                self.activity.sent_byte_count += bytes.len() as u64;
            }
            Output::Commit(_) => self.activity.commit_count += 1,
            _ => {}
        }
    }

    /// Returns the state after a power loss at `time_us`, for a new engine, whose radios are on.
    pub fn take_snapshot(&self, time_us: i64) -> Self {
        Self {
            app: self.app,
            counted_until_us: time_us,
            activity: self.get_activity(time_us),
            ..Self::default()
        }
    }

    /// Returns the activity from the start of the storm until `time_us`, which no input has followed.
    pub fn get_activity(&self, time_us: i64) -> DeviceActivity {
        let elapsed_us = (time_us - self.counted_until_us).max(0).unsigned_abs();
        let powered_us = if self.has_power { elapsed_us } else { 0 };
        let radio_on_us = if self.is_suspended || self.is_radio_off { 0 } else { powered_us };
        DeviceActivity {
            powered_us: self.activity.powered_us + powered_us,
            radio_on_us: self.activity.radio_on_us + radio_on_us,
            ..self.activity
        }
    }
}
