//! The radios of the presets.

use super::options::GeneratorOptions;
use super::preset::Preset;
use crate::{LinkSettings, SECOND_US};

/// Returns `[link]`. A Bluetooth frame's mean delay is its latency plus half a connection interval:
/// 30 ms, or 70 ms on a crowded radio.
pub(super) fn select_link(options: &GeneratorOptions) -> LinkSettings {
    let bluetooth = LinkSettings {
        rate_bps: 90_000,
        device_rate_bps: Some(350_000),
        mtu_bytes: 244,
        latency_us: 7500,
        connection_interval_us: 45_000,
        setup_us: 3 * SECOND_US,
        loss_detect_us: 5 * SECOND_US,
        ..LinkSettings::default()
    };
    match options.preset {
        Preset::Bluetooth if options.is_crowded => LinkSettings {
            rate_bps: 35_000,
            latency_us: 15_000,
            connection_interval_us: 110_000,
            ..bluetooth
        },
        Preset::Bluetooth => bluetooth,
        Preset::HarshRadio => LinkSettings {
            setup_us: 5 * SECOND_US,
            loss_detect_us: 5 * SECOND_US,
            mtu_bytes: 182,
            loss_rate: 0.05,
            device_rate_bps: Some(500_000),
            ..LinkSettings::default()
        },
        Preset::Payday => LinkSettings { rate_bps: 100_000, ..LinkSettings::default() },
        _ => LinkSettings::default(),
    }
}

/// Returns `[link.backbone]` for Wi-Fi, which keeps the set-up, loss and loss detection of `link`.
pub(super) fn build_wifi(link: LinkSettings) -> LinkSettings {
    LinkSettings {
        rate_bps: 2_000_000,
        device_rate_bps: Some(2_000_000),
        mtu_bytes: 1200,
        latency_us: 3000,
        connection_interval_us: 0,
        ..link
    }
}
