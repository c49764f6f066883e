//! The bytes that a node spends on the replication.

use std::time::Duration;

use meshpay_base::Instant;

/// A node may spend this much of its hourly budget at once.
const BURST_TIME: Duration = Duration::from_secs(300);
/// What a node that reaches at most one kiosk may spend on news without any demand.
const BASE_NEWS_BYTES_PER_S: f32 = 10.0;
const DEMAND_TIME: Duration = Duration::from_secs(120);
const STEADY_DEMAND_LEVEL: f32 = 10.0;
const HEAVY_DEMAND_LEVEL: f32 = 40.0;
const MAX_NEWS_CREDIT_BYTES: f32 = 32_768.0;

/// A balance of bytes that grows with time up to a limit. It may be negative.
#[derive(Clone, Copy, Debug)]
struct Credit {
    byte_count: f32,
    updated_at: Instant,
}

impl Credit {
    fn accrue(&mut self, now: Instant, bytes_per_s: f32, max_bytes: f32) -> &mut f32 {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.byte_count = (self.byte_count + elapsed.as_secs_f32() * bytes_per_s).min(max_bytes);
        &mut self.byte_count
    }
}

/// Replicas have a fixed rate. News only saves replicas, so it is paid for by those that arrive:
/// where live routes deliver everything, nodes exchange almost none.
#[derive(Debug)]
pub(crate) struct Budget {
    replica_bytes_per_s: f32,
    replicas: Credit,
    news: Credit,
}

impl Budget {
    pub fn new(now: Instant, bytes_per_hour: u64) -> Self {
        Self {
            replica_bytes_per_s: bytes_per_hour as f32 / 3600.0,
            replicas: Credit { byte_count: f32::MAX, updated_at: now },
            news: Credit { byte_count: 0.0, updated_at: now },
        }
    }

    /// The unspent share of the burst for replicas, from 0 to 1.
    pub fn get_replica_share(&mut self, now: Instant) -> f32 {
        let max_bytes = self.replica_bytes_per_s * BURST_TIME.as_secs_f32();
        let byte_count = *self.replicas.accrue(now, self.replica_bytes_per_s, max_bytes);
        if byte_count > 0.0 { byte_count / max_bytes } else { 0.0 }
    }

    pub fn spend_on_replica(&mut self, byte_count: usize) {
        self.replicas.byte_count -= byte_count as f32;
    }

    /// Whether a node that reaches `kiosk_count` kiosks live may send news.
    pub fn has_news_credit(&mut self, now: Instant, kiosk_count: usize) -> bool {
        let bytes_per_s = BASE_NEWS_BYTES_PER_S / kiosk_count.max(1) as f32;
        let max_base_bytes = (100.0 * bytes_per_s).max(self.news.byte_count);
        *self.news.accrue(now, bytes_per_s, max_base_bytes) >= 100.0
    }

    pub fn earn_news_credit(&mut self, byte_count: usize) {
        self.news.byte_count =
            (self.news.byte_count + byte_count as f32).min(MAX_NEWS_CREDIT_BYTES);
    }

    pub fn spend_on_news(&mut self, byte_count: usize) {
        self.news.byte_count =
            (self.news.byte_count - byte_count as f32).max(-MAX_NEWS_CREDIT_BYTES);
    }
}

/// A count of the recent replicas that no live route could deliver. It decays exponentially.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    level: f32,
    updated_at: Instant,
}

impl Demand {
    pub fn add_replica(&mut self, now: Instant) {
        *self = Self { level: self.get_level(now) + 1.0, updated_at: now };
    }

    /// Whether replicas have arrived lately.
    pub fn is_present(self, now: Instant) -> bool {
        self.level > 0.0 && now - self.updated_at < DEMAND_TIME
    }

    /// Whether they are a usual way of delivery here.
    pub fn is_steady(self, now: Instant) -> bool {
        self.get_level(now) >= STEADY_DEMAND_LEVEL
    }

    /// Whether they are too many for a brief cut of the backbone to explain.
    pub fn is_heavy(self, now: Instant) -> bool {
        self.get_level(now) >= HEAVY_DEMAND_LEVEL
    }

    /// The decay is linear between two replicas, which keeps it the same on every platform.
    fn get_level(self, now: Instant) -> f32 {
        self.level * (1.0 - (now - self.updated_at).div_duration_f32(DEMAND_TIME)).max(0.0)
    }
}
