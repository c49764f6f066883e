//! The bytes that a node spends on the replication.

use std::time::Duration;

use meshpay_base::{Instant, NodeKind, Rate, TokenBucket};

use crate::MeshConfig;

/// A phone's default budget: a fixed part, and one that grows with the town's scale.
const FIXED_BYTES_PER_HOUR: u64 = 20_000_000;
const SCALED_BYTES_PER_HOUR: f32 = 4_000_000.0;
/// A kiosk has mains power, and more neighbors.
const KIOSK_BUDGET_FACTOR: u64 = 4;
/// A node may spend the budget of this many seconds at once.
const BURST_TIME_S: u64 = 300;
/// The bytes of reports that a node may send without any demand, divided by the kiosks that it reaches.
const BASE_REPORT_RATE: Rate = Rate::per_second(10, 1000);
/// A node that reaches more kiosks sends no report without demand.
const MAX_BASE_REPORT_KIOSK_COUNT: usize = 10;
/// A cut of a connected town is usually brief, and ends before a bundle would cross it. So after
/// [`COVERAGE_TIME`] in one, a bundle costs this many times its size. The same time without coverage
/// undoes that.
const COVERED_COST_FACTOR: u32 = 32;
const COVERAGE_TIME: Duration = Duration::from_secs(1200);
const MAX_REPORT_CREDIT_BYTES: i64 = 32_768;
const DEMAND_TIME: Duration = Duration::from_secs(120);
const STEADY_DEMAND_LEVEL: f32 = 10.0;
const HEAVY_DEMAND_LEVEL: f32 = 40.0;

/// Bundles have a fixed rate. Reports only save bundles, so they are paid for by those that arrive:
/// where live routes deliver everything, nodes exchange almost none.
#[derive(Debug)]
pub(crate) struct Budget {
    configured_bytes_per_hour: Option<u64>,
    kind_factor: u64,
    bundle_rate: Rate,
    bundle_bucket: TokenBucket,
    base_report_bucket: TokenBucket,
    /// What the bundles that arrived have paid for. It may be negative.
    report_credit_bytes: i64,
    /// The time with live routes to most of the town less the time without, up to [`COVERAGE_TIME`].
    coverage: Duration,
    coverage_recorded_at: Instant,
}

impl Budget {
    pub fn new(now: Instant, config: &MeshConfig) -> Self {
        let mut budget = Self {
            configured_bytes_per_hour: config.options.replica_bytes_per_hour,
            kind_factor: if config.kind == NodeKind::Kiosk { KIOSK_BUDGET_FACTOR } else { 1 },
            bundle_rate: BASE_REPORT_RATE,
            bundle_bucket: TokenBucket::default(),
            base_report_bucket: TokenBucket::default(),
            report_credit_bytes: 0,
            coverage: Duration::ZERO,
            coverage_recorded_at: now,
        };
        budget.set_scale(1.0);
        // A node sends no report in its first 10 s, in which it may turn out to reach many kiosks.
        let debt_bytes = BASE_REPORT_RATE.burst_token_count as usize + 100;
        budget.base_report_bucket.consume(now, BASE_REPORT_RATE, debt_bytes);
        budget
    }

    /// Sets the default budget for a town of `scale` times the base diameter.
    pub fn set_scale(&mut self, scale: f32) {
        let default = FIXED_BYTES_PER_HOUR + (SCALED_BYTES_PER_HOUR * scale) as u64;
        let bytes_per_hour =
            self.configured_bytes_per_hour.unwrap_or(default).saturating_mul(self.kind_factor);
        self.bundle_rate = Rate {
            token_interval: Duration::from_micros((3_600_000_000 / bytes_per_hour.max(1)).max(1)),
            burst_token_count: u32::try_from(bytes_per_hour / (3600 / BURST_TIME_S))
                .unwrap_or(u32::MAX),
        };
    }

    /// The unspent share of the burst for bundles, from 0 to 1.
    pub fn get_bundle_share(&self, now: Instant) -> f32 {
        let byte_count = self.bundle_bucket.count_tokens(now, self.bundle_rate);
        byte_count as f32 / self.bundle_rate.burst_token_count.max(1) as f32
    }

    /// Records whether the node has reached most of the town since the last call.
    pub fn record_coverage(&mut self, now: Instant, is_covered: bool) {
        let elapsed = now - std::mem::replace(&mut self.coverage_recorded_at, now);
        self.coverage = if is_covered {
            (self.coverage + elapsed).min(COVERAGE_TIME)
        } else {
            self.coverage.saturating_sub(elapsed)
        };
    }

    pub fn spend_on_bundle(&mut self, now: Instant, byte_count: usize) {
        let factor = (COVERED_COST_FACTOR * self.coverage).as_secs() / COVERAGE_TIME.as_secs();
        self.bundle_bucket.consume(now, self.bundle_rate, byte_count * factor.max(1) as usize);
    }

    /// Whether a node that reaches `kiosk_count` kiosks live may send a report.
    pub fn has_report_credit(&self, now: Instant, kiosk_count: usize) -> bool {
        self.report_credit_bytes > 0 || self.has_base_credit(now, kiosk_count)
    }

    pub fn earn_report_credit(&mut self, byte_count: usize) {
        self.report_credit_bytes =
            (self.report_credit_bytes + byte_count as i64).min(MAX_REPORT_CREDIT_BYTES);
    }

    pub fn spend_on_reports(&mut self, now: Instant, kiosk_count: usize, byte_count: usize) {
        if self.report_credit_bytes <= 0 && self.has_base_credit(now, kiosk_count) {
            self.base_report_bucket.consume(now, BASE_REPORT_RATE, byte_count * kiosk_count.max(1));
        } else {
            self.report_credit_bytes =
                (self.report_credit_bytes - byte_count as i64).max(-MAX_REPORT_CREDIT_BYTES);
        }
    }

    fn has_base_credit(&self, now: Instant, kiosk_count: usize) -> bool {
        kiosk_count <= MAX_BASE_REPORT_KIOSK_COUNT
            && self.base_report_bucket.get_ready_time(BASE_REPORT_RATE) <= now
    }
}

/// A count of the recent bundles that no live route could deliver. It decays exponentially.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    level: f32,
    updated_at: Instant,
}

impl Demand {
    pub fn add_bundle(&mut self, now: Instant) {
        *self = Self { level: self.get_level(now) + 1.0, updated_at: now };
    }

    /// Whether bundles have arrived lately.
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

    /// The decay is linear between two bundles, which keeps it the same on every platform.
    fn get_level(self, now: Instant) -> f32 {
        self.level * (1.0 - (now - self.updated_at).div_duration_f32(DEMAND_TIME)).max(0.0)
    }
}
