//! The gateways that the emulator has heard from, and the lag that their probes measure.

use std::net::SocketAddr;
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_emulator_client::wire;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::lag::LagRecorder;

/// The node index in the envelope of a [`Probe`].
pub(super) const PROBE_NODE: u32 = u32::MAX;
/// How often each gateway is probed.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(10);
/// A gateway that is silent for this long is cut off.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const MAX_GATEWAY_COUNT: usize = 4096;

/// Travels from the emulator through a gateway and back.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Probe {
    /// The emulator's clock. Absent when a gateway announces itself.
    pub sent_us: Option<u64>,
    /// The round trip of the last probe that returned from this gateway.
    pub round_trip_us: u64,
}

struct GatewayState {
    last_heard: Instant,
    is_cut_off: bool,
    round_trip_us: u64,
    /// The due time and the lateness of each frame that was sent since the last probe returned.
    lateness_us: Vec<(u64, u64)>,
}

pub(super) struct Peers {
    gateways: FxHashMap<SocketAddr, GatewayState>,
    pub lag: LagRecorder,
}

impl Peers {
    pub fn new() -> Self {
        Self { gateways: FxHashMap::default(), lag: LagRecorder::new() }
    }

    /// Handles a probe from `source`, and returns whether it ends an outage.
    pub fn handle_probe(&mut self, now: Instant, source: SocketAddr, probe: Probe) -> bool {
        if self.gateways.len() >= MAX_GATEWAY_COUNT && !self.gateways.contains_key(&source) {
            return false;
        }
        let gateway = self.gateways.entry(source).or_insert_with(|| GatewayState {
            last_heard: now,
            is_cut_off: false,
            round_trip_us: 0,
            lateness_us: Vec::new(),
        });
        gateway.last_heard = now;
        if let Some(sent_us) = probe.sent_us {
            gateway.round_trip_us = now.0.saturating_sub(sent_us);
            for (time_us, lateness_us) in gateway.lateness_us.drain(..) {
                self.lag.record_lag(time_us, lateness_us, gateway.round_trip_us);
            }
        }
        std::mem::take(&mut gateway.is_cut_off)
    }

    /// Returns whether `address` is a gateway that has stopped answering.
    pub fn is_cut_off(&self, address: SocketAddr) -> bool {
        self.gateways.get(&address).is_some_and(|gateway| gateway.is_cut_off)
    }

    /// Returns the gateways that have just timed out, each with when it was last heard.
    pub fn detect_outages(&mut self, now: Instant) -> Vec<(SocketAddr, Instant)> {
        let mut outages = Vec::new();
        for (address, gateway) in &mut self.gateways {
            if !gateway.is_cut_off && now - gateway.last_heard > OUTAGE_TIMEOUT {
                gateway.is_cut_off = true;
                gateway.lateness_us.clear();
                outages.push((*address, gateway.last_heard));
            }
        }
        outages
    }

    /// Notes that a frame for `destination` left `lateness_us` after its due time `time_us`.
    pub fn record_lateness(&mut self, destination: SocketAddr, time_us: u64, lateness_us: u64) {
        match self.gateways.get_mut(&destination) {
            Some(gateway) => gateway.lateness_us.push((time_us, lateness_us)),
            None => self.lag.record_lag(time_us, lateness_us, 0),
        }
    }

    /// Returns the envelope of a probe for each gateway.
    pub fn build_probes(&self, now: Instant) -> impl Iterator<Item = (SocketAddr, Vec<u8>)> {
        self.gateways.iter().map(move |(address, gateway)| {
            let probe = Probe { sent_us: Some(now.0), round_trip_us: gateway.round_trip_us };
            (*address, wire::encode_envelope(PROBE_NODE, &probe))
        })
    }
}
