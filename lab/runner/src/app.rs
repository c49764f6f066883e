//! What the app on a scenario's device reports to its node.

use meshpay_node::DeviceStatus;

/// What an app knows of its device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct AppState {
    /// Whether the system has ever suspended the app. An app remembers that across boots, and cannot
    /// know it before.
    pub has_been_suspended: bool,
    /// `None` if the app does not report its battery.
    pub battery_percent: Option<u8>,
}

impl AppState {
    /// Returns the report of a suspend's start or end. The screen goes off at the instant at which
    /// the process freezes, so the node has no time to prepare.
    pub fn report_screen(&mut self, is_screen_on: bool) -> DeviceStatus {
        self.has_been_suspended = true;
        self.build_status(is_screen_on)
    }

    /// Returns the report of an app that is not suspended, if it has anything to report.
    pub fn report_status(&self) -> Option<DeviceStatus> {
        let has_report = self.has_been_suspended || self.battery_percent.is_some();
        has_report.then(|| self.build_status(self.has_been_suspended))
    }

    fn build_status(&self, is_screen_on: bool) -> DeviceStatus {
        DeviceStatus {
            is_screen_on,
            battery_percent: self.battery_percent,
            is_charging: false,
            is_background_restricted: self.has_been_suspended,
        }
    }
}
