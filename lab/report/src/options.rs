//! What a runner tells the recorder besides the records.

use std::collections::BTreeMap;
use std::path::PathBuf;

use meshpay_history::{FORMAT_VERSION, Header, Time, Traffic};
use meshpay_scenario::{LinkSettings, SECOND_US, Scenario};

/// The time that an exchange may take besides its messages: for queues and retransmission timers.
const EXCHANGE_SLACK_US: u64 = 10 * SECOND_US;
/// The most messages in one exchange, which is after a boot.
const EXCHANGE_MESSAGE_COUNT: f64 = 6.0;
const EXCHANGE_MESSAGE_BYTES: f64 = 1500.0;
/// The messages of one lock in both directions, from its offer to its drop, with their headers.
const LOCK_BYTES: f64 = 1000.0;
/// A link sends this many frames in a round trip, each with up to so many bytes of the mesh's headers.
const WINDOW_FRAME_COUNT: f64 = 9.0;
const FRAME_HEADER_BYTES: u32 = 12;
/// A message is allowed so many tries that all are lost with at most this probability.
const EXCHANGE_LOSS_PROBABILITY: f64 = 1e-9;
/// A link backs off during a run of losses. The slack covers its first tries, and each further try
/// of one such run may wait for the link's longest probe interval.
const QUICK_TRY_COUNT: f64 = 12.0;
const PROBE_INTERVAL_US: f64 = 1e6;

/// How the history is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryFormat {
    /// `history.jsonl`.
    Plain,
    /// `history.jsonl.gz`.
    Compressed,
    /// Not at all. The run is still checked.
    Omitted,
}

/// The parameters of a run.
#[derive(Clone, Debug)]
pub struct RunOptions {
    /// What produces the records, such as `sim` or `cluster`.
    pub runner: &'static str,
    /// The seed of the run.
    pub seed: u64,
    /// How far a record's time may be from the true time of its event: 0 on a virtual clock.
    pub time_tolerance_us: u64,
    /// The nodes' setting `grace_period_s`.
    pub grace_period_s: Option<u64>,
    /// How the history is stored.
    pub history_format: HistoryFormat,
    /// False for another payment system, of which there are only client records. Its report has an
    /// empty verdict, and it has no `final_channels.csv`.
    pub is_checked: bool,
    /// Where bounds that took over a second to compute are kept. By default
    /// `$XDG_CACHE_HOME/meshpay` or `~/.cache/meshpay`.
    pub cache_directory: Option<PathBuf>,
}

impl Default for RunOptions {
    fn default() -> Self {
        let cache_root = std::env::var_os("XDG_CACHE_HOME")
            .map(PathBuf::from)
            .or_else(|| Some(std::env::home_dir()?.join(".cache")));
        Self {
            runner: "sim",
            seed: 0,
            time_tolerance_us: 0,
            grace_period_s: None,
            history_format: HistoryFormat::Plain,
            is_checked: true,
            cache_directory: cache_root.map(|root| root.join("meshpay")),
        }
    }
}

impl RunOptions {
    pub(crate) fn build_header(&self, scenario: &Scenario) -> Header {
        let settings = &scenario.settings;
        // The answer waits for the commit in flight and for its own. A real process also waits for
        // the scheduler and for its client's connection.
        let reply_tolerance_us = (settings.disk.fsync_us.saturating_mul(2))
            .saturating_add(if self.time_tolerance_us == 0 { 0 } else { SECOND_US })
            .saturating_add(self.time_tolerance_us);
        let [link, backbone] = &settings.list_radios();
        Header {
            version: FORMAT_VERSION,
            scenario: settings.name.clone(),
            runner: self.runner.to_owned(),
            seed: self.seed,
            node_count: u32::try_from(scenario.nodes.len()).unwrap_or(u32::MAX),
            duration: Time::from_us(settings.duration_us),
            time_tolerance_us: self.time_tolerance_us,
            reply_tolerance_us,
            exchange_us: compute_exchange_us(scenario, link)
                .max(compute_exchange_us(scenario, backbone)),
            signing_us: EXCHANGE_SLACK_US.saturating_add(reply_tolerance_us),
            exchange_us_per_lock: compute_lock_us(link).max(compute_lock_us(backbone)),
            grace_period_us: self.grace_period_s.map(|it| it.saturating_mul(SECOND_US)),
        }
    }
}

/// Returns how long `link` takes to serialize `byte_count` bytes of payload.
fn compute_airtime_us(link: &LinkSettings, byte_count: f64) -> f64 {
    let rate_bps = link.get_max_rate_bps();
    let frame_count = (byte_count / f64::from(link.mtu_bytes)).ceil();
    8e6 * (byte_count + frame_count * f64::from(link.frame_overhead_bytes)) / rate_bps as f64
}

/// Returns how many of `link`'s windows `byte_count` bytes of messages fill.
fn count_windows(link: &LinkSettings, byte_count: f64) -> f64 {
    let payload_bytes = link.mtu_bytes.saturating_sub(FRAME_HEADER_BYTES).max(1);
    byte_count / f64::from(payload_bytes) / WINDOW_FRAME_COUNT
}

fn compute_round_trip_us(link: &LinkSettings) -> f64 {
    2.0 * (link.latency_us + link.connection_interval_us) as f64
}

/// Returns the mean time for which the messages of one lock occupy `link` or its window.
fn compute_lock_us(link: &LinkSettings) -> u64 {
    let window_us = count_windows(link, LOCK_BYTES) * compute_round_trip_us(link);
    (compute_airtime_us(link, LOCK_BYTES).max(window_us) / (1.0 - link.loss_rate).powi(2)) as u64
}

/// Returns the shortest direct contact in which an exchange on an idle link is sure to complete.
fn compute_exchange_us(scenario: &Scenario, link: &LinkSettings) -> u64 {
    let try_us = compute_airtime_us(link, EXCHANGE_MESSAGE_BYTES)
        + count_windows(link, EXCHANGE_MESSAGE_BYTES).ceil() * compute_round_trip_us(link);
    // A try fails if the frame or its acknowledgement is lost.
    let failure_rate = 1.0 - (1.0 - link.loss_rate).powi(2);
    let try_count = (EXCHANGE_LOSS_PROBABILITY.ln() / failure_rate.ln()).abs().ceil().max(1.0);
    let backoff_us = (try_count - QUICK_TRY_COUNT).max(0.0) * PROBE_INTERVAL_US;
    let message_us = try_count * try_us + 2.0 * scenario.settings.disk.fsync_us as f64;
    let total_us = (EXCHANGE_MESSAGE_COUNT * message_us + backoff_us) as u64;
    total_us.min(meshpay_scenario::MAX_TIME_US) + link.setup_us + EXCHANGE_SLACK_US
}

/// What a runner measured outside the history.
#[derive(Clone, Debug, Default)]
pub struct RunMeasurements {
    /// The radio traffic.
    pub traffic: Traffic,
    /// By node id, or empty if the runner does not count it.
    pub activities: Vec<meshpay_history::DeviceActivity>,
    /// Figures that only this runner has. `report.json` holds them as `runner_figures`.
    pub extra: BTreeMap<String, serde_json::Value>,
}
