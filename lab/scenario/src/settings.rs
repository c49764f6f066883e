//! The contents of `scenario.toml`.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};

use crate::GeneratorOptions;
use crate::time::{SECOND_US, format_seconds, serde_milliseconds, serde_seconds};

/// The format version that this crate reads and writes.
const FORMAT_VERSION: u32 = 1;
/// Nodes are simulated before the storm as during it, and have long settled after this time.
pub(crate) const MAX_PRE_STORM_S: u64 = 86_400;

pub(crate) const BACKBONE_KEY: &str = "backbone";

/// The parameters of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// The scenario's name in reports.
    pub name: String,
    /// The contact schedule covers `0..duration_us`.
    #[serde(rename = "duration_s", with = "serde_seconds")]
    pub duration_us: u64,
    /// The format version.
    #[serde(default = "get_default_version", deserialize_with = "deserialize_integer")]
    pub version: u32,
    /// Seeds frame loss and node randomness.
    #[serde(default, deserialize_with = "deserialize_integer")]
    pub seed: u64,
    /// The most channel hops in one route.
    #[serde(rename = "max_hops", default = "get_default_max_hop_count")]
    #[serde(deserialize_with = "deserialize_integer")]
    pub max_hop_count: u8,
    /// How long channel peers can exchange messages before time 0.
    #[serde(rename = "pre_storm_s", with = "serde_seconds", default = "get_default_pre_storm_us")]
    pub pre_storm_us: u64,
    /// The radio model.
    #[serde(default)]
    pub link: LinkSettings,
    /// `[link.backbone]`, completed from `link`: the separate radio of links between two kiosks.
    #[serde(skip)]
    pub backbone_link: Option<LinkSettings>,
    /// The disk model.
    #[serde(default)]
    pub disk: DiskSettings,
    /// The fee of every relay.
    #[serde(default)]
    pub fees: FeeSettings,
}

fn get_default_version() -> u32 {
    FORMAT_VERSION
}

fn get_default_max_hop_count() -> u8 {
    6
}

fn get_default_pre_storm_us() -> u64 {
    60 * SECOND_US
}

/// Reads an unsigned integer, also from a float without a fraction, such as `2.5e5`.
fn deserialize_integer<'de, D: Deserializer<'de>, T: TryFrom<u64>>(
    deserializer: D,
) -> Result<T, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a number")]
    enum Number {
        Integer(u64),
        Float(f64),
    }
    let integer = match Number::deserialize(deserializer)? {
        Number::Integer(integer) => integer,
        Number::Float(float) if float as u64 as f64 == float => float as u64,
        Number::Float(float) => {
            return Err(D::Error::custom(format_args!("{float} is not an unsigned integer")));
        }
    };
    integer.try_into().map_err(|_| D::Error::custom(format_args!("{integer} is too large")))
}

fn deserialize_present_integer<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<u64>, D::Error> {
    deserialize_integer(deserializer).map(Some)
}

impl Settings {
    /// Returns the default settings for the two keys that have no default.
    pub fn new(name: impl Into<String>, duration_us: u64) -> Self {
        Self {
            name: name.into(),
            duration_us,
            version: FORMAT_VERSION,
            seed: 0,
            max_hop_count: get_default_max_hop_count(),
            pre_storm_us: get_default_pre_storm_us(),
            link: LinkSettings::default(),
            backbone_link: None,
            disk: DiskSettings::default(),
            fees: FeeSettings::default(),
        }
    }

    /// Returns the settings of links with a phone, and of links between two kiosks.
    pub fn list_radios(&self) -> [LinkSettings; 2] {
        [self.link, self.backbone_link.unwrap_or(self.link)]
    }

    /// Returns the time within which any link is set up.
    pub fn get_max_setup_us(&self) -> u64 {
        self.list_radios().iter().map(|link| link.setup_us).fold(0, u64::max)
    }

    /// Sets `backbone_link` from `link_table`, which is the whole `[link]` table.
    pub(crate) fn read_backbone(&mut self, mut link_table: toml::Table) -> Result<(), String> {
        let Some(backbone) = link_table.remove(BACKBONE_KEY) else { return Ok(()) };
        let format_error = |error| format!("in [link.backbone]: {error}");
        link_table.extend(backbone.try_into::<toml::Table>().map_err(format_error)?);
        self.backbone_link = Some(link_table.try_into().map_err(format_error)?);
        Ok(())
    }

    /// Returns the text of `scenario.toml`.
    pub(crate) fn to_toml(&self) -> Result<String, toml::ser::Error> {
        let text = toml::to_string(self)?;
        let Some(backbone) = &self.backbone_link else { return Ok(text) };
        let mut table = toml::Table::try_from(backbone)?;
        // An absent key would be inherited from `[link]`.
        table.entry("connection_interval_ms").or_insert(0.into());
        Ok(format!("{text}\n[link.{BACKBONE_KEY}]\n{table}"))
    }

    /// Returns a message that names the first key with an unusable value.
    pub(crate) fn validate(&self) -> Result<(), String> {
        if self.version != FORMAT_VERSION {
            return Err(format!("version is {}; expected {FORMAT_VERSION}", self.version));
        }
        check_positive([
            ("duration_s", self.duration_us),
            ("max_hops", self.max_hop_count.into()),
        ])?;
        for (table, link) in ["link", "link.backbone"].into_iter().zip(self.list_radios()) {
            link.validate().map_err(|message| format!("{table}.{message}"))?;
        }
        if self.pre_storm_us > MAX_PRE_STORM_S * SECOND_US {
            let pre_storm_s = format_seconds(self.pre_storm_us);
            return Err(format!(
                "pre_storm_s is {pre_storm_s}; expected at most {MAX_PRE_STORM_S}"
            ));
        }
        Ok(())
    }
}

fn check_positive<const N: usize>(values: [(&str, u64); N]) -> Result<(), String> {
    match values.iter().find(|(_, value)| *value == 0) {
        Some((key, _)) => Err(format!("{key} is 0; expected a positive value")),
        None => Ok(()),
    }
}

/// The `[generator]` table of `scenario.toml`, which stands in for a missing `contacts.csv`.
#[derive(Serialize, Deserialize)]
pub(crate) struct GeneratorSection {
    pub generator: GeneratorTable,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct GeneratorTable {
    pub version: u32,
    #[serde(flatten)]
    pub options: GeneratorOptions,
}

/// The radio model.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LinkSettings {
    /// The bit rate of one link, shared by both directions.
    #[serde(deserialize_with = "deserialize_integer")]
    pub rate_bps: u64,
    /// The cap on the sum of one device's links.
    #[serde(
        skip_serializing_if = "Option::is_none",
        deserialize_with = "deserialize_present_integer"
    )]
    pub device_rate_bps: Option<u64>,
    /// Bytes that each frame occupies on the link in addition to its payload.
    #[serde(deserialize_with = "deserialize_integer")]
    pub frame_overhead_bytes: u32,
    /// The largest frame payload.
    #[serde(deserialize_with = "deserialize_integer")]
    pub mtu_bytes: u32,
    /// One-way delay after serialization.
    #[serde(rename = "latency_ms", with = "serde_milliseconds")]
    pub latency_us: u64,
    /// The time between two connection events, for the next of which a frame waits; 0 for none.
    #[serde(
        rename = "connection_interval_ms",
        with = "serde_milliseconds",
        skip_serializing_if = "is_zero"
    )]
    pub connection_interval_us: u64,
    /// The time from a contact's start, or a restart, until the link is up.
    #[serde(rename = "setup_ms", with = "serde_milliseconds")]
    pub setup_us: u64,
    /// The time from a contact's end until both ends are told.
    #[serde(rename = "loss_detect_ms", with = "serde_milliseconds")]
    pub loss_detect_us: u64,
    /// The independent loss probability of a frame.
    pub loss_rate: f64,
}

fn is_zero(value: &u64) -> bool {
    *value == 0
}

impl LinkSettings {
    /// Returns the rate of a link whose devices have no other traffic.
    pub fn get_max_rate_bps(&self) -> u64 {
        self.rate_bps.min(self.device_rate_bps.unwrap_or(u64::MAX))
    }

    /// Returns a frame's latency, with its mean wait for a connection event.
    pub fn get_mean_delay_us(&self) -> u64 {
        self.latency_us + self.connection_interval_us / 2
    }

    fn validate(&self) -> Result<(), String> {
        check_positive([
            ("rate_bps", self.rate_bps),
            ("device_rate_bps", self.device_rate_bps.unwrap_or(1)),
            ("mtu_bytes", self.mtu_bytes.into()),
        ])?;
        if !(0.0..=1.0).contains(&self.loss_rate) {
            return Err(format!("loss_rate is {}; expected 0 to 1", self.loss_rate));
        }
        Ok(())
    }
}

impl Default for LinkSettings {
    fn default() -> Self {
        Self {
            rate_bps: 250_000,
            device_rate_bps: None,
            frame_overhead_bytes: 20,
            mtu_bytes: 512,
            latency_us: 10_000,
            connection_interval_us: 0,
            setup_us: SECOND_US,
            loss_detect_us: 2 * SECOND_US,
            loss_rate: 0.01,
        }
    }
}

/// The simulator's disk model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DiskSettings {
    /// The duration of one durable commit.
    #[serde(rename = "fsync_ms", with = "serde_milliseconds")]
    pub fsync_us: u64,
}

impl Default for DiskSettings {
    fn default() -> Self {
        Self { fsync_us: 5000 }
    }
}

/// Each relay keeps `base_cents + floor(outgoing amount * rate_ppm / 1e6)`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct FeeSettings {
    /// The fixed part.
    #[serde(deserialize_with = "deserialize_integer")]
    pub base_cents: u64,
    /// The proportional part, in parts per million.
    #[serde(deserialize_with = "deserialize_integer")]
    pub rate_ppm: u32,
}
