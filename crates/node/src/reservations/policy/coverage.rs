//! Estimates the share of the user's purchases that no live route would pay in time.

use std::time::Duration;

use meshpay_base::{Address, NodeKind, Timestamp};
use meshpay_protocol::{Admission, ChannelView, Engine};
use meshpay_routing::{PathEstimate, Radio};
use minicbor::{Decode, Encode};

use super::statistics::DecayingMean;
use crate::peers::PeerView;

/// A node with live routes to this many kiosks is in a connected town, unless that has many more.
const MIN_CONNECTED_KIOSK_COUNT: usize = 4;
/// A purchase along a route crosses about 40 links in sequence, and one through a hub crosses the way to
/// it about 6 times.
const SLOW_LINK_LATENCY: Duration = Duration::from_millis(100);
const MAX_HUB_LATENCY: Duration = Duration::from_millis(700);
const PURCHASE_HALF_LIFE: Duration = Duration::from_secs(2 * 86_400);
const SAMPLE_HALF_LIFE: Duration = Duration::from_secs(86_400);
/// As how many purchases the samples of the coverage count together.
const COVERAGE_WEIGHT: f32 = 3.0;
const CONNECTED_LATE_SHARE: f32 = 0.05;
/// What a connected town leaves of the assumed late share for money that passes phones.
const RELAYED_FACTOR: f32 = 0.6;
/// As how many samples the late share counts that the wallet assumes without evidence.
const ASSUMPTION_WEIGHT: f32 = 0.05;
/// The backbone share that is assumed before an outage, and as how many samples it counts. A wallet with
/// a kiosk channel is late mostly where the kiosks do not reach each other.
const PRIOR_BACKBONE_SHARE: f32 = 0.7;
const KIOSK_CHANNEL_BACKBONE_SHARE: f32 = 0.2;
const PRIOR_BACKBONE_WEIGHT: f32 = 0.5;

/// What a node's live routes reach at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Coverage {
    /// The internet is up, so the radio says nothing about an outage.
    Online,
    /// The town, and a kiosk toward which the wallet has money.
    Connected,
    /// The town, but the wallet's money passes phones, which may be asleep.
    Relayed,
    /// Any part of the town, over links that are too slow for most routes.
    Slow,
    /// A small part of the town.
    Partitioned,
    Unknown,
}

impl Coverage {
    pub fn measure(engine: &Engine, peers: PeerView) -> Self {
        let is_live_kiosk = |channel: ChannelView| {
            channel.peer_kind == NodeKind::Kiosk
                && channel.is_routable()
                && channel.own_balance.0 > 0
                && matches!(
                    peers.estimate_path(channel.peer.to_address()),
                    PathEstimate::Live { .. }
                )
        };
        if peers.is_online(engine) {
            Self::Online
        } else if peers.is_partitioned() {
            Self::Partitioned
        } else if has_slow_links(peers) {
            // A queue also lengthens the round trips, but passes.
            if peers.is_congested() { Self::Unknown } else { Self::Slow }
        } else if !is_town_connected(peers) {
            Self::Unknown
        } else if engine.iter_channels().any(is_live_kiosk) {
            Self::Connected
        } else {
            Self::Relayed
        }
    }

    pub fn reaches_town(self) -> bool {
        matches!(self, Self::Connected | Self::Relayed)
    }
}

pub(super) fn is_town_connected(peers: PeerView) -> bool {
    peers.get_reachable_kiosk_count() >= MIN_CONNECTED_KIOSK_COUNT
        && !peers.is_partitioned()
        && !has_slow_links(peers)
}

pub(super) fn has_slow_links(peers: PeerView) -> bool {
    peers.iter_neighbors().next().is_some_and(|neighbor| {
        matches!(peers.estimate_path(neighbor), PathEstimate::Live { latency, .. } if latency >= SLOW_LINK_LATENCY)
    })
}

/// Whether a purchase through the hub `kiosk` would be on time.
pub(super) fn is_hub_in_reach(peers: PeerView, kiosk: Address) -> bool {
    matches!(peers.estimate_path(kiosk), PathEstimate::Live { latency, .. } if latency <= MAX_HUB_LATENCY)
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Encode, Decode)]
pub(crate) struct CoverageHistory {
    /// Whether each purchase that needed a route was late.
    #[n(0)]
    purchases: DecayingMean,
    /// The late share that each measured [`Coverage`] suggests.
    #[n(1)]
    samples: DecayingMean,
    /// Whether each reached the town.
    #[n(2)]
    backbone_samples: DecayingMean,
}

impl CoverageHistory {
    pub fn record_purchase(&mut self, time: Timestamp, is_late: bool) {
        self.purchases.add_sample(time, PURCHASE_HALF_LIFE, is_late.into());
    }

    pub fn record_coverage(&mut self, time: Timestamp, coverage: Coverage, assumption: f32) {
        let late_share = match coverage {
            Coverage::Online | Coverage::Unknown => return,
            Coverage::Connected => CONNECTED_LATE_SHARE,
            Coverage::Relayed => assumption * RELAYED_FACTOR,
            Coverage::Slow => assumption,
            Coverage::Partitioned => 1.0,
        };
        self.samples.add_sample(time, SAMPLE_HALF_LIFE, late_share);
        self.backbone_samples.add_sample(time, SAMPLE_HALF_LIFE, coverage.reaches_town().into());
    }

    /// Returns the share of the time during which the kiosks around the user reach most others.
    pub fn estimate_backbone_share(&self, time: Timestamp, has_kiosk_channel: bool) -> f32 {
        let prior =
            if has_kiosk_channel { KIOSK_CHANNEL_BACKBONE_SHARE } else { PRIOR_BACKBONE_SHARE };
        self.backbone_samples.get_mean(time, SAMPLE_HALF_LIFE, prior, PRIOR_BACKBONE_WEIGHT)
    }

    pub fn estimate_late_share(&self, time: Timestamp, assumption: f32) -> f32 {
        let prior = self.samples.get_mean(time, SAMPLE_HALF_LIFE, assumption, ASSUMPTION_WEIGHT);
        self.purchases.get_mean(time, PURCHASE_HALF_LIFE, prior, COVERAGE_WEIGHT)
    }
}
