//! `config.toml`. `docs/reference/node.md` describes every key.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::str::FromStr;

use meshpay_base::NodeKind;
use meshpay_mesh::MeshOptions;
use meshpay_node::{PowerOptions, RefillOptions, ReservationOptions};
use meshpay_protocol::limits::{MAX_HOP_COUNT, MAX_LOCK_COUNT};
use meshpay_protocol::{FeePolicy, FundingLimits};
use serde::{Deserialize, Serialize};

use crate::LedgerAddresses;
use crate::link::Endpoint;

const CONFIG_VERSION: u32 = 1;

/// The most entries of [`Config::neighbors`], and of [`Config::internet_peers`].
pub const MAX_NEIGHBOR_COUNT: usize = 64;

/// The settings of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The format of this file.
    pub version: u32,
    /// The node's role in the mesh.
    pub kind: NodeKind,
    /// The loopback address of the HTTP API. Port 0 selects a free port at the first start, and
    /// keeps it.
    pub api_listen: SocketAddr,
    /// The UDP address that the neighbors send to.
    pub udp_listen: Option<SocketAddr>,
    /// Whether the node finds the others on its networks by multicast. On loopback it never does.
    pub discovery: bool,
    /// Nodes that this one links to without discovery. They need not list it.
    pub neighbors: Vec<Endpoint>,
    /// Channel peers that this node reaches over the internet, while there is one.
    pub internet_peers: Vec<Endpoint>,
    /// The locks that the node offers at once on one channel; `None` for the default.
    pub lock_slot_count: Option<usize>,
    /// The addresses of the ledger's replicas.
    pub ledger: Option<LedgerAddresses>,
    /// The ledger's public key, for a wallet whose channel list has none. A gateway serves only a wallet that knows it.
    pub ledger_key: Option<meshpay_protocol::NodeKey>,
    /// Whether the node forwards the ledger syncs of others while it has a connection; `None` for the default, which is on.
    pub gateway: Option<bool>,
    /// The most channel hops in a route.
    pub max_hop_count: usize,
    /// How long after a payment's timeout its payee still waits for the secret; `None` for the default.
    pub grace_period_s: Option<u64>,
    /// A file to which the node appends its protocol events, relative to the home directory.
    pub history_log: Option<PathBuf>,
    /// What the node keeps of each payment that it relays.
    pub fees: FeePolicy,
    /// The options of `docs/internals/mesh.md`. `None` keeps the defaults out of the file, so that they
    /// follow the release.
    pub mesh: Option<MeshOptions>,
    /// What the node grants other nodes' reservations; `None` as for `mesh`.
    #[serde(deserialize_with = "deserialize_funding")]
    pub funding: Option<FundingLimits>,
    /// What the wallet reserves by itself; `None` as for `mesh`.
    pub reservations: Option<ReservationOptions>,
    /// Whether the node accepts every channel that the ledger's roster plans for it, without its user.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub accept_roster: bool,
    /// What a kiosk deposits by itself; `None` as for `mesh`.
    pub refills: Option<RefillOptions>,
    /// When a phone relays, and how long it sleeps; `None` as for `mesh`.
    pub power: Option<PowerOptions>,
    /// What the HTTP API admits.
    pub api_limits: ApiLimits,
    /// Takes all links from the link emulator.
    pub emulator: Option<EmulatorConfig>,
    /// The log on standard error.
    pub log: LogConfig,
}

/// What the HTTP API admits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ApiLimits {
    /// Connections at one time. Keep it below the process's limit of open files.
    pub max_connection_count: NonZeroU32,
    /// Authenticated requests per second, and the largest burst.
    pub max_requests_per_s: NonZeroU32,
}

impl Default for ApiLimits {
    fn default() -> Self {
        Self {
            max_connection_count: const { NonZeroU32::new(512).unwrap() },
            max_requests_per_s: const { NonZeroU32::new(2000).unwrap() },
        }
    }
}

/// Where the link emulator is, and which of its nodes this one is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmulatorConfig {
    /// The emulator's UDP address.
    pub address: SocketAddr,
    /// The node's id in the emulator's scenario.
    pub node_id: u32,
}

/// The log on standard error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LogConfig {
    /// The least severe level that is written.
    pub level: LogLevel,
    /// The format of a line.
    pub format: LogFormat,
}

/// The severity of a log line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    /// The node cannot work.
    Error,
    /// The operator should look.
    Warn,
    /// Starts, stops, links and payment results.
    #[default]
    Info,
    /// Also payments in progress, failed ledger syncs and discarded datagrams.
    Debug,
}

/// The format of a log line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    /// A message followed by `key=value` fields.
    #[default]
    Text,
    /// One JSON object.
    Json,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            version: CONFIG_VERSION,
            kind: NodeKind::Phone,
            api_listen: (Ipv4Addr::LOCALHOST, 0).into(),
            udp_listen: None,
            discovery: true,
            neighbors: Vec::new(),
            internet_peers: Vec::new(),
            lock_slot_count: None,
            ledger: None,
            ledger_key: None,
            gateway: None,
            max_hop_count: 6,
            grace_period_s: None,
            history_log: None,
            fees: FeePolicy::default(),
            mesh: None,
            funding: None,
            reservations: None,
            accept_roster: false,
            refills: None,
            power: None,
            api_limits: ApiLimits::default(),
            emulator: None,
            log: LogConfig::default(),
        }
    }
}

/// Ignores the key `sell_before_resume`, which a file of release 0.3 may contain.
fn deserialize_funding<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<FundingLimits>, D::Error> {
    let mut table = toml::Table::deserialize(deserializer)?;
    table.remove("sell_before_resume");
    table.try_into().map(Some).map_err(serde::de::Error::custom)
}

/// Why a configuration is invalid.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The text is not TOML, or has an unknown key or a value of the wrong type.
    #[error("{0}")]
    Syntax(toml::de::Error),
    /// A key has a value outside its range.
    #[error("{key} = {value}: {requirement}")]
    Value { key: &'static str, value: String, requirement: &'static str },
}

fn require(
    is_valid: bool,
    key: &'static str,
    value: impl ToString,
    requirement: &'static str,
) -> Result<(), ConfigError> {
    is_valid.then_some(()).ok_or_else(|| ConfigError::Value {
        key,
        value: value.to_string(),
        requirement,
    })
}

impl Config {
    /// Checks the ranges of the values and their combination.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let Self { version, api_listen, max_hop_count, fees, .. } = *self;
        require(version == CONFIG_VERSION, "version", version, "this build reads version 1")?;
        let is_loopback = api_listen.ip().is_loopback();
        require(is_loopback, "api_listen", api_listen, "expected a loopback address")?;
        let is_in_range = (1..=MAX_HOP_COUNT).contains(&max_hop_count);
        require(is_in_range, "max_hop_count", max_hop_count, "expected 1 to 12")?;
        let grace_s = self.grace_period_s.unwrap_or(1);
        require((1..=86_400).contains(&grace_s), "grace_period_s", grace_s, "expected 1 to 86400")?;
        let is_in_range = fees.rate_ppm <= FeePolicy::MAX_RATE_PPM;
        require(is_in_range, "fees.rate_ppm", fees.rate_ppm, "expected at most 1000000")?;
        let (funding, power) = (self.funding.unwrap_or_default(), self.power.unwrap_or_default());
        let interval_s = power.check_in_interval_s;
        let is_in_range = (10..=86_400).contains(&interval_s);
        require(is_in_range, "power.check_in_interval_s", interval_s, "expected 10 to 86400")?;
        for (key, percent) in [
            ("funding.max_channel_percent", funding.max_channel_percent),
            ("funding.max_funder_percent", funding.max_funder_percent),
            ("reservations.budget_percent", self.reservations.unwrap_or_default().budget_percent),
            ("refills.max_daily_percent", self.refills.unwrap_or_default().max_daily_percent),
            ("power.min_battery_percent", power.min_battery_percent),
        ] {
            require(percent <= 100, key, percent, "expected 0 to 100")?;
        }
        self.validate_links()
    }

    fn validate_links(&self) -> Result<(), ConfigError> {
        let slot_count = self.lock_slot_count.unwrap_or(1);
        let is_in_range = (1..=MAX_LOCK_COUNT).contains(&slot_count);
        require(is_in_range, "lock_slot_count", slot_count, "expected 1 to 256")?;
        if let Some(listen) = self.udp_listen {
            require(self.emulator.is_none(), "udp_listen", listen, "conflicts with [emulator]")?;
        }
        let mut listed = Vec::new();
        for (key, endpoints) in
            [("neighbors", &self.neighbors), ("internet_peers", &self.internet_peers)]
        {
            let entries = format!("[{} entries]", endpoints.len());
            require(endpoints.len() <= MAX_NEIGHBOR_COUNT, key, &entries, "expected at most 64")?;
            for endpoint in endpoints {
                let check = |is_valid, text| require(is_valid, key, endpoint, text);
                check(self.udp_listen.is_some(), "requires udp_listen")?;
                check(!listed.contains(&endpoint), "is listed twice")?;
                listed.push(endpoint);
                if let Some((address, listen)) = endpoint.to_address().zip(self.udp_listen) {
                    check(address != listen, "is this node's own udp_listen")?;
                    let is_reachable =
                        listen.ip().is_unspecified() || address.is_ipv4() == listen.is_ipv4();
                    check(is_reachable, "differs from udp_listen in IP version")?;
                }
            }
        }
        Ok(())
    }

    /// Takes over the keys of `new` that a running node can change. Returns whether others differ.
    pub(crate) fn reload(&mut self, new: Self) -> bool {
        let Self { fees, neighbors, internet_peers, discovery, ledger, .. } = new.clone();
        *self = Self { fees, neighbors, internet_peers, discovery, ledger, ..self.clone() };
        toml::to_string(self) != toml::to_string(&new)
    }
}

impl FromStr for Config {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        let config: Self = toml::from_str(text).map_err(ConfigError::Syntax)?;
        config.validate()?;
        Ok(config)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_name_the_key_or_the_line() {
        let udp = "udp_listen = '127.0.0.1:7000'\n";
        for (text, expected) in [
            ("version = 2".to_owned(), "version = 2"),
            ("\nneighbor_list = []".to_owned(), "line 2"),
            ("api_listen = '0.0.0.0:80'".to_owned(), "loopback"),
            ("max_hop_count = 0".to_owned(), "max_hop_count = 0"),
            ("funding.max_funder_percent = 101".to_owned(), "funding.max_funder_percent"),
            ("power.check_in_interval_s = 0".to_owned(), "power.check_in_interval_s = 0"),
            ("funding.max_percent = 1".to_owned(), "max_percent"),
            ("fees.rate_ppm = 1000001".to_owned(), "fees.rate_ppm"),
            ("neighbors = ['127.0.0.1:7001']".to_owned(), "requires udp_listen"),
            (format!("{udp}neighbors = ['127.0.0.1:7000']"), "own udp_listen"),
            (format!("{udp}neighbors = ['127.0.0.1:1', '127.0.0.1:1']"), "twice"),
            (format!("{udp}neighbors = ['kiosk.local']"), "host name and its port"),
            (format!("{udp}neighbors = ['0.0.0.0:1']"), "the neighbor's IP address"),
            ("lock_slot_count = 257".to_owned(), "lock_slot_count = 257"),
            (format!("{udp}neighbors = ['[::1]:1']"), "IP version"),
            (format!("{udp}emulator = {{ address = '127.0.0.1:1', node_id = 0 }}"), "conflicts"),
        ] {
            let error = text.parse::<Config>().unwrap_err().to_string();
            assert!(error.contains(expected), "{text:?} gave {error:?}");
        }
    }

    #[test]
    fn empty_file_and_written_default_are_the_default() {
        let expected = toml::to_string(&Config::default()).unwrap();
        for text in ["", &expected] {
            assert_eq!(toml::to_string(&text.parse::<Config>().unwrap()).unwrap(), expected);
        }
    }

    #[test]
    fn obsolete_funding_key_is_ignored() {
        let config: Config =
            "[funding]\nsell_before_resume = true\nmax_funder_percent = 7".parse().unwrap();
        assert_eq!(
            config.funding,
            Some(FundingLimits { max_funder_percent: 7, ..Default::default() })
        );
    }
}
