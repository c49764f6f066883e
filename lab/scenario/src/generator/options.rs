//! The options that modify a preset.

use clap::{Args, ValueEnum};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use super::movement::TRADING_S;
use super::preset::{DailyCycle, Preset, REFERENCE_NODE_COUNT};
use crate::economy::{COUNTER_SHARE, NODES_PER_KIOSK};
use crate::settings::MAX_PRE_STORM_S;
use crate::{Error, MAX_NODE_COUNT};

/// Changes whenever the same options give different contacts.
pub(crate) const GENERATOR_VERSION: u32 = 1;

pub(super) const HOUR_S: f64 = 3600.0;
pub(super) const DAY_S: f64 = 24.0 * HOUR_S;

const REFERENCE_PAYMENTS_PER_HOUR: f64 = 20_000.0;
/// Counter payments per resident and day, with [`DailyCycle::EvenDay`].
pub(super) const DAILY_PURCHASE_COUNT: f64 = 4.0;

const MIN_NODE_COUNT: usize = 20;
const MAX_DURATION_S: f64 = 100.0 * DAY_S;
/// Limits the memory of the itineraries; `ten-days` at full size has 1.5 million node-hours.
const MAX_NODE_HOUR_COUNT: f64 = 5e6;
/// Keeps `contacts.csv` below the size that can be loaded.
const MAX_STORED_CONTACT_COUNT: f64 = 1e8;
/// The cost of generating, measured on one core of an AMD EPYC: contacts, which are fewer with
/// nights and sleeping phones, and the search for every resident's nearest kiosks.
const CONTACTS_PER_NODE_HOUR: f64 = 190.0;
const CONTACTS_PER_NODE_HOUR_WITH_NIGHTS: f64 = 90.0;
const CONTACTS_PER_NODE_HOUR_WITH_SLEEP: f64 = 11.0;
const SECONDS_PER_CONTACT: f64 = 6e-6;
const SECONDS_PER_SQUARED_NODE_COUNT: f64 = 3e-9;
const MAX_EVENT_COUNT: f64 = 5e7;

/// A fault kind without its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum FaultClass {
    /// Power loss for 10 to 60 s
    Reboot,
    /// A freeze for 1 to 30 s
    Pause,
    /// A freeze without links for 5 s to 5 min
    Suspend,
    /// A reboot with a disk that is 1 s to 10 min old
    StaleDisk,
    /// A reboot with an empty disk
    EmptyDisk,
    /// A wall clock offset of up to 6 hours, for 1 to 10 min
    ClockSkew,
}

/// The input of [`generate_scenario`](crate::generate_scenario). `None` selects the preset's value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, Args)]
pub struct GeneratorOptions {
    /// The kind of town
    pub preset: Preset,
    /// Seeds the town, and becomes the scenario's seed
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Phones and kiosks together; area and payment rate scale with it
    #[arg(long, alias = "nodes")]
    pub node_count: Option<usize>,
    /// How long payments are offered; contacts continue for another 60 s (islands, scattered: 1 hour)
    #[arg(long)]
    pub duration_s: Option<f64>,
    /// Offered payments per hour in the whole town (ten-days, storm: in the peak hour)
    #[arg(long, alias = "rate")]
    pub payments_per_hour: Option<f64>,
    /// How long channel peers can exchange messages before the storm [default: 60; storm: 600]
    #[arg(long)]
    pub pre_storm_s: Option<f64>,
    /// Multiplies every channel balance
    #[arg(long, default_value_t = 1.0)]
    pub funding_scale: f64,
    /// Faults per node and hour, besides flat batteries
    #[arg(long, default_value_t = DEFAULT_FAULT_RATE)]
    pub fault_rate: f64,
    /// The kinds that these faults are drawn from, separated by commas
    #[arg(long, value_delimiter = ',', default_value = "reboot")]
    pub fault_kinds: Vec<FaultClass>,
    /// Reboots this many of the kiosks with the most payments, for 30 s at half time
    #[arg(long, default_value_t = 0)]
    pub busiest_reboot_count: usize,
    /// With the preset bluetooth: the rates and delays of 22 links on one radio
    #[arg(long = "crowded")]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_crowded: bool,
    /// Link kiosks with each other by Wi-Fi, on a radio of its own
    #[arg(long = "wifi-backbone")]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_wifi_backbone: bool,
    /// Sets every wall clock off by a random amount of up to this, for the whole storm
    #[arg(long, default_value_t = 0.0)]
    #[serde(default)]
    pub max_clock_error_s: f64,
    /// Also write past_purchases.csv, with which the wallets prepare for the outage (storm: always)
    #[arg(long = "past-purchases", alias = "prepared")]
    #[serde(skip)]
    pub has_past_purchases: bool,
}

const DEFAULT_FAULT_RATE: f64 = 0.01;

/// Each part of the generator has its own random stream, so that an option changes only its part.
#[derive(Clone, Copy)]
pub(super) enum Stream {
    Layout,
    Channels,
    Profiles,
    Movement,
    Radio,
    Payments,
    Burst,
    Batteries,
    Faults,
    TownSeeds,
    Market,
    Clocks,
    PastPurchases,
    Sleep,
    Spending,
    ClosingHours,
}

impl GeneratorOptions {
    /// Returns the unmodified `preset`.
    pub fn new(preset: Preset, seed: u64) -> Self {
        Self {
            preset,
            seed,
            node_count: None,
            duration_s: None,
            payments_per_hour: None,
            pre_storm_s: None,
            funding_scale: 1.0,
            fault_rate: DEFAULT_FAULT_RATE,
            fault_kinds: vec![FaultClass::Reboot],
            busiest_reboot_count: 0,
            is_crowded: false,
            has_wifi_backbone: false,
            max_clock_error_s: 0.0,
            has_past_purchases: false,
        }
    }

    /// Returns the number of phones and kiosks.
    pub fn get_node_count(&self) -> usize {
        self.node_count.unwrap_or(self.preset.get_parameters().node_count)
    }

    /// Returns how long payments are offered.
    pub fn get_payment_duration_s(&self) -> f64 {
        self.duration_s.unwrap_or(self.preset.get_parameters().payment_duration_s)
    }

    /// Returns when a preset's burst starts and the busiest kiosks reboot.
    pub fn get_half_time_s(&self) -> f64 {
        self.get_payment_duration_s() / 2.0
    }

    /// Returns the length of the contact schedule, which lets the last payments finish.
    pub(super) fn get_schedule_duration_s(&self) -> f64 {
        self.get_payment_duration_s() + self.preset.get_parameters().tail_s
    }

    /// Returns the town's size relative to Port Halder.
    pub(super) fn get_size_ratio(&self) -> f64 {
        self.get_node_count() as f64 / REFERENCE_NODE_COUNT as f64
    }

    pub(super) fn get_payments_per_hour(&self) -> f64 {
        self.payments_per_hour.unwrap_or_else(|| {
            if self.preset.get_parameters().daily_cycle != DailyCycle::EvenDay {
                return REFERENCE_PAYMENTS_PER_HOUR * self.get_size_ratio();
            }
            let phone_count = self.get_node_count() - self.get_node_count() / NODES_PER_KIOSK;
            let hour_count = (TRADING_S.end - TRADING_S.start) / HOUR_S;
            DAILY_PURCHASE_COUNT * phone_count as f64 / COUNTER_SHARE / hour_count
        })
    }

    /// Returns the balances relative to Port Halder's. The longer presets start with more.
    pub(super) fn get_funding_factor(&self) -> f64 {
        self.funding_scale * self.preset.get_parameters().funding_factor
    }

    /// Returns roughly how many contacts the scenario stores.
    pub fn estimate_contact_count(&self) -> f64 {
        let rate = match self.preset.get_parameters().daily_cycle {
            _ if self.preset == Preset::TenDays => 0.0,
            _ if self.preset == Preset::Storm => CONTACTS_PER_NODE_HOUR_WITH_SLEEP,
            DailyCycle::Constant => CONTACTS_PER_NODE_HOUR,
            DailyCycle::MorningPeak | DailyCycle::EvenDay => CONTACTS_PER_NODE_HOUR_WITH_NIGHTS,
        };
        rate * self.get_node_count() as f64 * self.get_schedule_duration_s() / HOUR_S
    }

    /// Returns roughly how many seconds of one core generating takes.
    pub fn estimate_cpu_time_s(&self) -> f64 {
        SECONDS_PER_CONTACT * self.estimate_contact_count()
            + SECONDS_PER_SQUARED_NODE_COUNT * (self.get_node_count() as f64).powi(2)
    }

    pub(super) fn create_rng(&self, stream: Stream) -> ChaCha8Rng {
        let mut rng = ChaCha8Rng::seed_from_u64(self.seed);
        rng.set_stream(stream as u64);
        rng
    }

    /// Returns an error that names the first option out of range.
    pub fn validate(&self) -> Result<(), Error> {
        let node_count = self.get_node_count() as f64;
        let hour_count = self.get_payment_duration_s() / HOUR_S;
        check_seed(self.seed)?;
        if self.is_crowded && self.preset != Preset::Bluetooth {
            return Err(Error::InvalidOption(
                "--crowded applies only to the preset bluetooth".into(),
            ));
        }
        check_range("node_count", node_count, MIN_NODE_COUNT as f64, MAX_NODE_COUNT as f64)?;
        let max_duration_s = MAX_DURATION_S.min(MAX_NODE_HOUR_COUNT / node_count * HOUR_S);
        check_range("duration_s", self.get_payment_duration_s(), 1.0, max_duration_s)?;
        let contact_count = self.estimate_contact_count();
        if contact_count > MAX_STORED_CONTACT_COUNT {
            return Err(Error::InvalidOption(format!(
                "node_count {node_count} and duration_s {} give about {contact_count:.1e} contacts; \
                 expected at most {MAX_STORED_CONTACT_COUNT:e}",
                self.get_payment_duration_s()
            )));
        }
        let max_rate = MAX_EVENT_COUNT / hour_count.max(1.0);
        check_range("payments_per_hour", self.get_payments_per_hour(), 0.0, max_rate)?;
        check_range("pre_storm_s", self.pre_storm_s.unwrap_or(0.0), 0.0, MAX_PRE_STORM_S as f64)?;
        check_range("max_clock_error_s", self.max_clock_error_s, 0.0, MAX_DURATION_S)?;
        check_range("funding_scale", self.funding_scale, 0.001, 10_000.0)?;
        check_range("fault_rate", self.fault_rate, 0.0, max_rate / node_count)?;
        check_range("the length of fault_kinds", self.fault_kinds.len() as f64, 1.0, 100.0)
    }
}

/// Checks that `seed` fits a TOML integer.
pub(crate) fn check_seed(seed: u64) -> Result<(), Error> {
    let error = || Error::InvalidOption(format!("seed is {seed}; expected at most {}", i64::MAX));
    i64::try_from(seed).map(drop).map_err(|_| error())
}

/// Checks that the option `name` lies in `min..=max`.
pub(crate) fn check_range(name: &str, value: f64, min: f64, max: f64) -> Result<(), Error> {
    if (min..=max).contains(&value) {
        return Ok(());
    }
    Err(Error::InvalidOption(format!("{name} is {value}; expected {min} to {max}")))
}
