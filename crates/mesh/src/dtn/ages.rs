//! The age of each landmark at this node. The landmarks are the kiosks and the phones
//! with many channels.
//!
//! Reports spread as fast as an epidemic, so an age is about the time that a replicated packet needs
//! for the way back.

use super::clock::{Seconds, UNKNOWN_AGE_S};
use crate::id::KioskId;
use crate::wire::dtn::{AgeCode, AgeReport, DeltaList, LandmarkId};

const MAX_LANDMARK_COUNT: usize = 1024;
/// What crossing one link adds to an age.
pub(crate) const LINK_AGE_S: Seconds = 2;
/// Links that are already up get a report that is fresher by this much, plus a share of its age.
const MIN_UPDATE_GAIN_S: Seconds = 6;
const AGE_PER_UPDATE_GAIN: Seconds = 6;

#[derive(Clone, Copy, Debug)]
struct Entry {
    landmark: LandmarkId,
    heard_at: Seconds,
    /// The `heard_at` that all neighbors were last told.
    announced_at: Seconds,
    /// The age while a live route leads to the landmark, and otherwise [`UNKNOWN_AGE_S`].
    live_age_s: Seconds,
}

impl Entry {
    fn get_age_s(&self, now: Seconds) -> Seconds {
        (now - self.heard_at).min(self.live_age_s)
    }
}

#[derive(Debug, Default)]
pub(crate) struct AgeTable {
    /// Sorted by landmark.
    entries: Vec<Entry>,
    kiosk_count: usize,
    nearest_kiosk: Option<KioskId>,
}

impl AgeTable {
    /// [`UNKNOWN_AGE_S`] if there is no report of `landmark`.
    pub fn get_age_s(&self, now: Seconds, landmark: LandmarkId) -> Seconds {
        self.find_index(landmark).map_or(UNKNOWN_AGE_S, |index| self.entries[index].get_age_s(now))
    }

    /// The kiosk of which this node has the freshest report.
    pub fn get_nearest_kiosk(&self) -> Option<KioskId> {
        self.nearest_kiosk
    }

    /// The highest age among the `kiosk_count` freshest kiosks; [`UNKNOWN_AGE_S`] if there are fewer.
    pub fn find_kiosk_age_s(&self, now: Seconds, kiosk_count: usize) -> Seconds {
        let Some(rank) = kiosk_count.checked_sub(1) else { return -1 };
        if kiosk_count > self.kiosk_count {
            return UNKNOWN_AGE_S;
        }
        let kiosks = self.entries.iter().filter(|entry| entry.landmark.is_kiosk());
        let ages_s = kiosks.map(|entry| entry.get_age_s(now));
        if rank == 0 {
            return ages_s.min().unwrap_or(UNKNOWN_AGE_S);
        }
        let mut ages_s: Vec<Seconds> = ages_s.collect();
        *ages_s.select_nth_unstable(rank).1
    }

    /// Whether the age of any kiosk is below `limit_s`.
    pub fn has_kiosk_age_below(&self, now: Seconds, limit_s: Seconds) -> bool {
        self.entries.iter().any(|entry| entry.landmark.is_kiosk() && entry.get_age_s(now) < limit_s)
    }

    /// Records that `landmark` is here now, with an age of `age_s`.
    pub fn observe(&mut self, now: Seconds, landmark: LandmarkId, age_s: Seconds) {
        let entry = self.get_or_insert(now, landmark);
        entry.heard_at = entry.heard_at.max(now - age_s);
    }

    /// Replaces the kiosks to which a live route leads, the nearest first. Their ages stand still.
    pub fn set_live_kiosks(
        &mut self,
        now: Seconds,
        kiosks: impl Iterator<Item = (KioskId, Seconds)>,
    ) {
        for entry in self.entries.iter_mut().filter(|entry| entry.live_age_s != UNKNOWN_AGE_S) {
            entry.heard_at = now - entry.get_age_s(now);
            entry.live_age_s = UNKNOWN_AGE_S;
        }
        for (index, (kiosk, age_s)) in kiosks.enumerate() {
            self.get_or_insert(now, LandmarkId::from_kiosk(kiosk)).live_age_s = age_s;
            if index == 0 {
                self.nearest_kiosk = Some(kiosk);
            }
        }
    }

    /// Adopts what is fresher in `report`. Returns whether anything was.
    pub fn merge(&mut self, now: Seconds, report: &AgeReport) -> bool {
        let (mut index, mut has_changed) = (0, false);
        for (key, code) in report.ages.iter().take(MAX_LANDMARK_COUNT) {
            let Some(age_s) = AgeCode(code).to_seconds() else { continue };
            let (landmark, age_s) = (LandmarkId(key), age_s + LINK_AGE_S);
            index += self.entries[index..].iter().take_while(|old| old.landmark < landmark).count();
            let entry = match self.entries.get_mut(index) {
                Some(entry) if entry.landmark == landmark => entry,
                _ => {
                    index = 0;
                    self.get_or_insert(now, landmark)
                }
            };
            if age_s < entry.get_age_s(now) {
                (entry.heard_at, has_changed) = (now - age_s, true);
            }
        }
        let get_age_s = |kiosk: &KioskId| self.get_age_s(now, LandmarkId::from_kiosk(*kiosk));
        self.nearest_kiosk =
            self.nearest_kiosk.into_iter().chain(report.nearest_kiosk).min_by_key(get_age_s);
        has_changed
    }

    /// The whole table, for a new neighbor.
    pub fn build_complete(&self, now: Seconds) -> AgeReport {
        let ages = encode_ages(now, self.entries.iter());
        AgeReport { is_complete: true, nearest_kiosk: self.nearest_kiosk, ages }
    }

    /// What the sender of the table `complete` lacks.
    pub fn build_answer(&self, now: Seconds, complete: &AgeReport) -> AgeReport {
        let mut others = complete.ages.iter().peekable();
        let fresher = self.entries.iter().filter(|entry| {
            while others.next_if(|other| other.0 < entry.landmark.0).is_some() {}
            let other = others.peek().filter(|other| other.0 == entry.landmark.0);
            let other_age_s = other.and_then(|other| AgeCode(other.1).to_seconds());
            let age_s = entry.get_age_s(now);
            other_age_s.is_none_or(|other_s| age_s + age_s / 32 + 2 * LINK_AGE_S < other_s)
        });
        let ages = encode_ages(now, fresher);
        AgeReport { is_complete: false, nearest_kiosk: self.nearest_kiosk, ages }
    }

    /// What has become much fresher since the last update, if anything.
    pub fn build_update(&mut self, now: Seconds) -> Option<AgeReport> {
        let fresher = self.entries.iter_mut().filter_map(|entry| {
            let age_s = entry.get_age_s(now);
            let gain_s = now - age_s - entry.announced_at;
            (gain_s >= MIN_UPDATE_GAIN_S + age_s / AGE_PER_UPDATE_GAIN).then(|| {
                entry.announced_at = now - age_s;
                &*entry
            })
        });
        let ages = encode_ages(now, fresher);
        (ages.len() > 0).then_some(AgeReport {
            is_complete: false,
            nearest_kiosk: self.nearest_kiosk,
            ages,
        })
    }

    pub fn count_kiosks(&self) -> usize {
        self.kiosk_count
    }

    pub fn get_size_bytes(&self) -> usize {
        size_of_val(&*self.entries)
    }

    fn find_index(&self, landmark: LandmarkId) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&landmark, |entry| entry.landmark)
    }

    /// A full table forgets its oldest report.
    fn get_or_insert(&mut self, now: Seconds, landmark: LandmarkId) -> &mut Entry {
        let index = self.find_index(landmark).unwrap_or_else(|mut index| {
            if self.entries.len() >= MAX_LANDMARK_COUNT {
                let indices = 0..self.entries.len();
                let oldest = indices.max_by_key(|i| self.entries[*i].get_age_s(now)).unwrap_or(0);
                self.kiosk_count -= usize::from(self.entries.remove(oldest).landmark.is_kiosk());
                index -= usize::from(oldest < index);
            }
            let (heard_at, live_age_s) = (now - UNKNOWN_AGE_S, UNKNOWN_AGE_S);
            let entry = Entry { landmark, heard_at, announced_at: heard_at, live_age_s };
            self.entries.insert(index, entry);
            self.kiosk_count += usize::from(landmark.is_kiosk());
            index
        });
        &mut self.entries[index]
    }
}

fn encode_ages<'a>(now: Seconds, entries: impl Iterator<Item = &'a Entry>) -> DeltaList {
    let codes =
        entries.map(|entry| (entry.landmark.0, AgeCode::from_seconds(entry.get_age_s(now))));
    codes.filter(|pair| pair.1 != AgeCode::UNKNOWN).map(|(key, code)| (key, code.0)).collect()
}

/// Answers the many lookups of one scan without a search for each.
pub(crate) struct AgeCache<'a> {
    table: &'a AgeTable,
    now: Seconds,
    slots: [(u32, Seconds); 256],
}

impl<'a> AgeCache<'a> {
    pub fn new(table: &'a AgeTable, now: Seconds) -> Self {
        Self { table, now, slots: [(u32::MAX, 0); 256] }
    }

    pub fn get_age_s(&mut self, landmark: LandmarkId) -> Seconds {
        let slot = &mut self.slots[usize::from((landmark.0 >> 1) as u8)];
        if slot.0 != landmark.0 {
            *slot = (landmark.0, self.table.get_age_s(self.now, landmark));
        }
        slot.1
    }
}
