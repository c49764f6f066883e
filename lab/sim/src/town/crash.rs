//! Power losses aimed at the steps of a payment, which random times would rarely hit.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{AddAssign, Range};

use meshpay_base::LinkId;
use meshpay_scenario::FaultKind;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::disk::Disk;

/// The probability that a node that may lose its disk is backed up after a write.
const BACKUP_RATE: f64 = 0.2;

/// A step at which a node can lose power.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashPoint {
    /// A commit has started and is not synced.
    DuringWrite,
    /// A commit is durable and the node has not acted on it.
    AfterWrite,
    /// A frame with payment traffic is about to be sent.
    BeforeSend,
    /// Such a frame has just left the radio.
    AfterSend,
    /// A client is about to be told something.
    BeforeReply,
}

impl CrashPoint {
    /// Every point, in the order of the arrays in [`CrashPlan`] and [`CrashCounts`].
    pub const ALL: [Self; 5] =
        [Self::DuringWrite, Self::AfterWrite, Self::BeforeSend, Self::AfterSend, Self::BeforeReply];
}

/// When one node crashes. The default is never.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CrashPlan {
    /// The probability of a crash at each pass of each point.
    pub rates: [f64; CrashPoint::ALL.len()],
    /// The most crashes of the node.
    pub max_count: u32,
    /// Crashes happen in `0..end_us`, which must lie within the storm.
    pub end_us: i64,
    /// The node stays down for a log-uniform time of up to this.
    pub max_down_us: u64,
    /// The share of crashes after which the disk is empty or an earlier copy.
    pub disk_loss_share: f64,
}

/// The number of crashes at each point.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CrashCounts(pub [u64; CrashPoint::ALL.len()]);

impl AddAssign for CrashCounts {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, other_count)| *count += other_count);
    }
}

pub(super) struct CrashInjector {
    plan: CrashPlan,
    counts: CrashCounts,
    random: Xoshiro256PlusPlus,
    backup_times: Vec<i64>,
    /// Per link, whether each queued frame holds payment traffic.
    queued_frames: BTreeMap<LinkId, VecDeque<bool>>,
}

impl CrashInjector {
    pub fn new(plan: CrashPlan, seed: u64) -> Self {
        Self {
            plan,
            counts: CrashCounts::default(),
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            backup_times: Vec::new(),
            queued_frames: BTreeMap::new(),
        }
    }

    pub fn get_counts(&self) -> CrashCounts {
        self.counts
    }

    pub fn push_frame(&mut self, link: LinkId, is_payment: bool) {
        if self.plan.max_count > 0 {
            self.queued_frames.entry(link).or_default().push_back(is_payment);
        }
    }

    /// Returns whether the frame that left the queue of `link` held payment traffic.
    pub fn pop_frame(&mut self, link: LinkId) -> bool {
        self.queued_frames.get_mut(&link).and_then(VecDeque::pop_front).unwrap_or(false)
    }

    pub fn reset_links(&mut self) {
        self.queued_frames.clear();
    }

    /// Returns the kind and duration of the fault, if the node crashes at this pass of `point`.
    pub fn draw_crash(
        &mut self,
        time_us: i64,
        point: CrashPoint,
        disk: &mut Disk,
    ) -> Option<(FaultKind, u64)> {
        if self.plan.max_count == 0 || !(0..self.plan.end_us).contains(&time_us) {
            return None;
        }
        let can_lose_disk = self.plan.disk_loss_share > 0.0;
        if point == CrashPoint::AfterWrite && can_lose_disk && self.random.random_bool(BACKUP_RATE)
        {
            disk.schedule_backup(time_us);
            self.backup_times.push(time_us);
        }
        if !self.random.random_bool(self.plan.rates[point as usize]) {
            return None;
        }
        self.plan.max_count -= 1;
        self.counts.0[point as usize] += 1;
        let kind = match self.random.random_bool(self.plan.disk_loss_share) {
            true => self.draw_disk_loss(time_us),
            false => FaultKind::Reboot,
        };
        Some((kind, draw_log_uniform(&mut self.random, 1000..self.plan.max_down_us.max(1001))))
    }

    /// A restored copy is often recent, since those hold the half-finished payments.
    fn draw_disk_loss(&mut self, time_us: i64) -> FaultKind {
        let candidates = match self.random.random_range(0..3) {
            0 => &[],
            1 => &self.backup_times[self.backup_times.len().saturating_sub(3)..],
            _ => &self.backup_times[..],
        };
        candidates.choose(&mut self.random).map_or(FaultKind::EmptyDisk, |backup_us| {
            FaultKind::StaleDisk { age_us: (time_us - backup_us).unsigned_abs() }
        })
    }
}

/// Draws from `range`, whose start is positive, so that every order of magnitude is about equally
/// likely. It uses integers only, so a seed replays on every platform.
pub(crate) fn draw_log_uniform(random: &mut Xoshiro256PlusPlus, range: Range<u64>) -> u64 {
    let exponent = random.random_range(range.start.ilog2()..=(range.end - 1).ilog2());
    random.random_range(range.start.max(1 << exponent)..range.end.min(2 << exponent))
}
