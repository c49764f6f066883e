//! The radio traffic of a run. It covers `0..duration_s`, and byte counts include the frame
//! overhead.

use serde::{Deserialize, Serialize};

/// The length of the windows in which link use is measured.
pub const TRAFFIC_WINDOW_US: u64 = 10_000_000;

/// What the link model counted.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// Indexed by node id.
    pub nodes: Vec<NodeTraffic>,
    /// Indexed by `time_us / TRAFFIC_WINDOW_US`.
    pub windows: Vec<TrafficWindow>,
    /// Element `i` counts the (link, window) pairs in which the link was up and its overhead bytes
    /// were `i` thousandths, rounded up, of what `rate_bps` carries in a whole window.
    pub overhead_permille_counts: Vec<u64>,
    /// The links that came up.
    pub link_count: u64,
}

/// What one node sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeTraffic {
    /// All frames.
    pub sent_bytes: u64,
    /// The part of `sent_bytes` that is payment traffic.
    pub sent_payment_bytes: u64,
    /// The channel updates and payer-payee messages that the node created, retransmissions
    /// included. A message counts once, however many radio links it crosses.
    pub originated_payment_bytes: u64,
}

/// What one device did in the storm that costs energy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceActivity {
    /// The time in which it had power, suspended or not.
    pub powered_us: u64,
    /// The part of that in which it was not suspended and its radio was on.
    pub radio_on_us: u64,
    /// The frames that it sent.
    pub sent_frame_count: u64,
    /// The bytes of those frames.
    pub sent_byte_count: u64,
    /// The inputs of its node: link events, timeouts and requests.
    pub input_count: u64,
    /// Those that followed 100 ms without one.
    pub wakeup_count: u64,
    /// Its commits.
    pub commit_count: u64,
}

/// All links in one window.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrafficWindow {
    /// Channel updates and payer-payee messages with their link acknowledgements.
    pub payment_bytes: u64,
    /// Everything else.
    pub overhead_bytes: u64,
    /// The links that were up at some time in the window.
    pub link_count: u64,
    /// The bytes of the busiest link.
    pub max_link_bytes: u64,
}
