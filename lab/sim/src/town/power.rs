//! The power management of one machine: what its app reports, and the state of its radio.

use meshpay_node::{DeviceStatus, Input};

use crate::engine::Context;

#[derive(Default)]
pub(super) struct PowerDriver {
    /// Whether the system has ever suspended the app. An app remembers that across boots, and cannot
    /// know it before.
    has_been_suspended: bool,
    is_radio_off: bool,
}

impl PowerDriver {
    /// The report of a suspend's start or end. The screen goes off at the instant at which the process
    /// freezes, so the node has no time to prepare.
    pub fn report_screen(&mut self, is_screen_on: bool) -> Input {
        self.has_been_suspended = true;
        let is_background_restricted = true;
        Input::Device(DeviceStatus { is_screen_on, is_background_restricted, ..Default::default() })
    }

    /// The report that follows a boot, if the app has anything to report.
    pub fn report_boot(&mut self) -> Option<Input> {
        self.has_been_suspended.then(|| self.report_screen(true))
    }

    pub fn set_radio_enabled<C, R>(&mut self, context: &mut Context<'_, C, R>, is_enabled: bool) {
        if std::mem::replace(&mut self.is_radio_off, !is_enabled) == is_enabled {
            context.set_radio_enabled(is_enabled);
        }
    }
}
