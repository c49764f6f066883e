//! The presets, and the parameters in which they differ.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use super::fading::RadioRanges;
use super::options::{DAY_S, HOUR_S};

/// The node count of Port Halder. Other sizes keep its densities and rates.
pub(super) const REFERENCE_NODE_COUNT: usize = 6300;

/// A family of generated scenarios.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Preset {
    /// 300 nodes for 20 minutes
    Village,
    /// 6,300 nodes for one peak hour
    PortHalder,
    /// Separate districts, between which only walkers carry messages
    Islands,
    /// Port Halder with a burst of 5,000 payments between strangers at half time
    AidTruck,
    /// Port Halder with slow set-up, small frames and 5% loss
    HarshRadio,
    /// Port Halder over ten days and nights; contacts are generated while the scenario runs
    TenDays,
    /// 6,300 nodes for two hours, with radio ranges so short that no district is connected
    Scattered,
    /// 1,260 nodes with the radio of `scattered`, over five days and nights
    ScatteredDays,
    /// 1,260 half-connected nodes over three days and nights; most channel hubs are phones
    Patchy,
    /// Port Halder on Bluetooth Low Energy links
    Bluetooth,
    /// Port Halder, where three agencies each pay 1,000 strangers within 2 minutes
    Disbursement,
    /// Port Halder on 100 kbit/s links, with 8,000 remote payments within 2 minutes at half time
    Payday,
    /// 6,300 nodes for ten days, partly connected and prepared, with little money; 85% of the phones sleep
    Storm,
}

/// How activity depends on the time of day.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DailyCycle {
    /// Every hour is a peak hour.
    Constant,
    /// One peak hour, a quiet day, and a night.
    MorningPeak,
    /// An even day, and a night in which most phones have a flat battery.
    EvenDay,
}

/// What distinguishes a preset from the others, apart from its link settings and bursts.
#[derive(Clone, Copy)]
pub(super) struct PresetParameters {
    pub node_count: usize,
    /// How long payments are offered.
    pub payment_duration_s: f64,
    /// How long contacts continue after `payment_duration_s`.
    pub tail_s: f64,
    /// The channel balances relative to Port Halder's.
    pub funding_factor: f64,
    pub ranges: RadioRanges,
    /// The mean time that a resident spends at home or at work between two walks.
    pub mean_stay_s: f64,
    /// The probability that a resident's next stop is a vendor.
    pub purchase_share: f64,
    pub daily_cycle: DailyCycle,
    /// Whether all timeouts are 20 to 60 minutes.
    pub has_long_timeouts: bool,
    /// Whether most vendors are phones; see the module `market`.
    pub has_market: bool,
    /// Whether most customers have their channel with a phone instead of a kiosk.
    pub has_phone_hubs: bool,
    /// The share of the phones that are suspended except while in use; see the module `sleep`.
    pub sleeping_share: f64,
    /// Whether each stall closes at an hour of its own. Otherwise all trade until the night.
    pub has_closing_hours: bool,
    /// What a stall can receive, relative to the other balances.
    pub stall_funding_factor: f64,
    /// The share of their takings that vendors pass on; see the module `spending`.
    pub spent_takings_share: f64,
}

impl PresetParameters {
    pub fn has_sleeping_phones(&self) -> bool {
        self.sleeping_share > 0.0
    }
}

const PORT_HALDER: PresetParameters = PresetParameters {
    node_count: REFERENCE_NODE_COUNT,
    payment_duration_s: HOUR_S,
    tail_s: 60.0,
    funding_factor: 1.0,
    ranges: RadioRanges { phone_m: 25.0, phone_kiosk_m: 60.0, kiosk_m: Some(150.0) },
    mean_stay_s: 900.0,
    purchase_share: 0.5,
    daily_cycle: DailyCycle::Constant,
    has_long_timeouts: false,
    has_market: false,
    has_phone_hubs: false,
    sleeping_share: 0.0,
    has_closing_hours: false,
    stall_funding_factor: 1.0,
    spent_takings_share: 0.0,
};

const SCATTERED: PresetParameters = PresetParameters {
    payment_duration_s: 2.0 * HOUR_S,
    tail_s: HOUR_S,
    funding_factor: 4.0,
    ranges: RadioRanges { phone_m: 12.0, phone_kiosk_m: 32.0, kiosk_m: Some(50.0) },
    mean_stay_s: 270.0,
    purchase_share: 0.34,
    has_long_timeouts: true,
    has_market: true,
    ..PORT_HALDER
};

const SCATTERED_DAYS: PresetParameters = PresetParameters {
    node_count: 1260,
    payment_duration_s: 5.0 * DAY_S,
    tail_s: PORT_HALDER.tail_s,
    funding_factor: 20.0,
    purchase_share: 0.042,
    daily_cycle: DailyCycle::EvenDay,
    ..SCATTERED
};

impl Preset {
    pub(super) fn get_parameters(self) -> PresetParameters {
        match self {
            Self::PortHalder | Self::AidTruck | Self::HarshRadio => PORT_HALDER,
            Self::Village => {
                PresetParameters { node_count: 300, payment_duration_s: 1200.0, ..PORT_HALDER }
            }
            Self::Islands => PresetParameters {
                payment_duration_s: 3.0 * HOUR_S,
                tail_s: HOUR_S,
                funding_factor: 1.5,
                ranges: RadioRanges { kiosk_m: None, ..PORT_HALDER.ranges },
                has_long_timeouts: true,
                ..PORT_HALDER
            },
            Self::TenDays => PresetParameters {
                payment_duration_s: 10.0 * DAY_S,
                funding_factor: 4.0,
                daily_cycle: DailyCycle::MorningPeak,
                ..PORT_HALDER
            },
            Self::Scattered => SCATTERED,
            Self::ScatteredDays => SCATTERED_DAYS,
            Self::Patchy => PresetParameters {
                payment_duration_s: 3.0 * DAY_S,
                funding_factor: 12.0,
                ranges: RadioRanges { phone_m: 22.0, phone_kiosk_m: 50.0, kiosk_m: Some(125.0) },
                mean_stay_s: PORT_HALDER.mean_stay_s,
                purchase_share: 0.08,
                has_long_timeouts: false,
                has_phone_hubs: true,
                ..SCATTERED_DAYS
            },
            Self::Payday => PresetParameters {
                payment_duration_s: 1500.0,
                funding_factor: 2.0,
                has_market: true,
                ..PORT_HALDER
            },
            Self::Storm => PresetParameters {
                payment_duration_s: 10.0 * DAY_S,
                funding_factor: 2.8,
                daily_cycle: DailyCycle::MorningPeak,
                has_market: true,
                sleeping_share: 0.85,
                has_closing_hours: true,
                stall_funding_factor: 4.0,
                spent_takings_share: 0.6,
                ..PORT_HALDER
            },
            Self::Bluetooth | Self::Disbursement => {
                PresetParameters { funding_factor: 2.0, has_market: true, ..PORT_HALDER }
            }
        }
    }
}
