//! The power management of one machine: what its app reports, the state of its radio, and the counters
//! from which a report estimates its energy.

use meshpay_history::DeviceActivity;
use meshpay_node::{DeviceStatus, Input, Output};

use crate::engine::{self, Context};

/// An input after this long without one wakes the processor.
const IDLE_TIME_US: i64 = 100_000;

#[derive(Default, serde::Serialize, serde::Deserialize)]
pub(super) struct PowerDriver {
    /// Whether the system has ever suspended the app. An app remembers that across boots, and cannot
    /// know it before.
    has_been_suspended: bool,
    battery_percent: Option<u8>,
    has_power: bool,
    is_suspended: bool,
    is_radio_off: bool,
    /// The time of the last input, and at least the start of the storm.
    counted_until_us: i64,
    activity: DeviceActivity,
}

impl PowerDriver {
    pub fn new(battery_percent: Option<u8>) -> Self {
        Self { battery_percent, ..Self::default() }
    }

    /// The report of a suspend's start or end. The screen goes off at the instant at which the process
    /// freezes, so the node has no time to prepare.
    pub fn report_screen(&mut self, is_screen_on: bool) -> Input {
        self.has_been_suspended = true;
        self.build_report(is_screen_on)
    }

    fn build_report(&self, is_screen_on: bool) -> Input {
        Input::Device(DeviceStatus {
            is_screen_on,
            battery_percent: self.battery_percent,
            is_charging: false,
            is_background_restricted: self.has_been_suspended,
        })
    }

    /// The report at the start of the storm, when the chargers stop, and after a later boot, if the app has anything to report.
    pub fn report_status(&self) -> Option<Input> {
        let has_report = self.has_been_suspended || self.battery_percent.is_some();
        has_report.then(|| self.build_report(self.has_been_suspended))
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
            has_been_suspended: self.has_been_suspended,
            battery_percent: self.battery_percent,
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
