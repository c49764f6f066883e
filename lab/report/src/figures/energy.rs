//! An estimate of the battery that each device uses. No phone was measured.
//!
//! The currents are those of the Pixel 4a's Android power profile (`power_profile.xml` in
//! LineageOS/android_device_google_sunfish), with Bluetooth as the radio. The times are assumptions.
//! The screen, other apps and the mobile network are left out.

use meshpay_history::DeviceActivity;
use meshpay_scenario::{NodeKind, Scenario};
use serde::Serialize;

use super::Distribution;
use super::statistics::to_seconds;

const BATTERY_JOULES: f64 = 15.0 * 3600.0;
const BATTERY_VOLTS: f64 = 3.85;
const RADIO_VOLTS: f64 = 3.3;
/// What a suspended phone uses without the app.
const SUSPENDED_WATTS: f64 = 0.0056 * BATTERY_VOLTS;
/// Added while the radio is on: the phone cannot suspend, and scans without a pause.
const RADIO_ON_WATTS: f64 = 0.0054 * BATTERY_VOLTS + 0.009 * RADIO_VOLTS;
const TRANSMIT_WATTS: f64 = 0.007 * RADIO_VOLTS;
/// One small core at its highest speed.
const CPU_WATTS: f64 = 0.139 * BATTERY_VOLTS;
/// What the radio transmits for a frame besides its bytes.
const TRANSMIT_SECONDS_PER_FRAME: f64 = 0.001;
/// The processor's time to leave its idle state, to handle any input, and to sign and store a commit.
const CPU_SECONDS_PER_WAKEUP: f64 = 0.001;
const CPU_SECONDS_PER_INPUT: f64 = 0.000_05;
const CPU_SECONDS_PER_COMMIT: f64 = 0.004;
const DAY_SECONDS: f64 = 86_400.0;

/// Shares of a 15 Wh battery per day with power, estimated from the simulator's counters.
#[derive(Clone, Debug, Serialize)]
pub struct EnergyFigures {
    /// Of each phone, with `suspended_share_per_day`.
    pub phone_share_per_day: Distribution,
    /// The same for a kiosk with a phone's hardware.
    pub kiosk_share_per_day: Distribution,
    /// What a suspended phone uses without the app.
    pub suspended_share_per_day: f64,
    /// The share of its time with power in which a phone's radio is on.
    pub phone_radio_on_share: Distribution,
    /// How often a phone's processor wakes for the app.
    pub phone_wakeups_per_hour: Distribution,
}

impl EnergyFigures {
    /// `activities` is by node id. Returns `None` if the runner has counted none.
    pub(super) fn estimate_energy(
        scenario: &Scenario,
        activities: &[DeviceActivity],
    ) -> Option<Self> {
        let collect = |kind, compute: &dyn Fn(&DeviceActivity) -> f64| {
            let devices = activities.iter().zip(&scenario.nodes);
            let powered = devices.filter(|(it, node)| node.kind == kind && it.powered_us > 0);
            powered.map(|(it, _)| compute(it) / to_seconds(it.powered_us)).collect()
        };
        let rate_bps = scenario.settings.link.rate_bps as f64;
        let compute_share =
            |it: &DeviceActivity| compute_joules(it, rate_bps) / BATTERY_JOULES * DAY_SECONDS;
        (!activities.is_empty()).then(|| Self {
            phone_share_per_day: collect(NodeKind::Phone, &compute_share),
            kiosk_share_per_day: collect(NodeKind::Kiosk, &compute_share),
            suspended_share_per_day: SUSPENDED_WATTS * DAY_SECONDS / BATTERY_JOULES,
            phone_radio_on_share: collect(NodeKind::Phone, &|it| to_seconds(it.radio_on_us)),
            phone_wakeups_per_hour: collect(NodeKind::Phone, &|it| 3600.0 * it.wakeup_count as f64),
        })
    }
}

fn compute_joules(activity: &DeviceActivity, rate_bps: f64) -> f64 {
    let transmit_seconds = TRANSMIT_SECONDS_PER_FRAME * activity.sent_frame_count as f64
        + 8.0 * activity.sent_byte_count as f64 / rate_bps;
    let cpu_seconds = CPU_SECONDS_PER_WAKEUP * activity.wakeup_count as f64
        + CPU_SECONDS_PER_INPUT * activity.input_count as f64
        + CPU_SECONDS_PER_COMMIT * activity.commit_count as f64;
    SUSPENDED_WATTS * to_seconds(activity.powered_us)
        + RADIO_ON_WATTS * to_seconds(activity.radio_on_us)
        + TRANSMIT_WATTS * transmit_seconds
        + CPU_WATTS * cpu_seconds
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn day_of_sleep_of_scanning_and_of_traffic_costs_the_profiles_energy() {
        let asleep = DeviceActivity { powered_us: 86_400_000_000, ..DeviceActivity::default() };
        let scanning = DeviceActivity { radio_on_us: asleep.powered_us, ..asleep };
        let busy = DeviceActivity {
            sent_frame_count: 1_000_000,
            sent_byte_count: 125_000_000,
            wakeup_count: 100_000,
            input_count: 2_000_000,
            commit_count: 25_000,
            ..scanning
        };
        let joules = [asleep, scanning, busy].map(|it| compute_joules(&it, 250_000.0).round());
        // The last adds 5,000 s at 23.1 mW and 300 s at 535 mW.
        assert_eq!(joules, [1863.0, 6225.0, 6501.0]);
    }
}
