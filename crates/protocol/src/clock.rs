//! What a node knows of the time, without trusting that any two wall clocks agree (L5).
//!
//! Two things need a time. A lock's claim expiry is a date on the ledger's clock, and needs a
//! precision of days: [`Clock::get_time`]. A payment's deadline needs a precision of seconds, and
//! travels as the time that is left: [`LockTiming`].

mod transit;

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, Now, Timestamp};
use serde::{Deserialize, Serialize};
use transit::TransitEstimator;

use crate::channel::LockHints;
use crate::limits::{CLOCK_TOLERANCE, MAX_TIMEOUT, OFF_LEDGER_MARGIN};
use crate::lock::ReleaseCause;
use crate::state::BootNonce;

/// The smallest difference between two clocks that a node reports.
const MIN_REPORTED_ERROR: Duration = Duration::from_secs(30);
/// The longest round trip of a sync whose time counts as exact. Its error then causes no report.
pub(crate) const MAX_EXACT_ROUND_TRIP: Duration = Duration::from_secs(25);
const _: () = assert!(MAX_EXACT_ROUND_TRIP.as_secs() < MIN_REPORTED_ERROR.as_secs());
/// The longest time that a peer's reading is assumed to have been under way.
const MAX_READING_DELAY: Duration = Duration::from_secs(3600);
/// The channel peers whose readings a node keeps.
const MAX_READING_COUNT: usize = 15;
/// The smallest step of a node's estimate that it reports to its peers. It is far below [`CLOCK_TOLERANCE`].
const MIN_REPORTED_STEP: Duration = Duration::from_secs(24 * 3600);

/// A lock with no more time left waits for seconds at most, so its date never shortens that time.
const MAX_UNDATED_TIME_LEFT: Duration = Duration::from_secs(60);
/// What a lock's date leaves it at least, so that a live route works with any clocks.
const MIN_DATED_TIME_LEFT: Duration = Duration::from_secs(3);
/// What such a lock may still wait for its turn on a channel when its date has passed.
const MIN_QUEUE_TIME: Duration = Duration::from_secs(1);
/// Dates and two nodes' estimates of the time are whole seconds.
const DATE_ROUNDING: Duration = Duration::from_secs(2);

/// A duration in tenths of a second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ticks(pub u32);

impl Ticks {
    const MILLISECONDS: u64 = 100;

    /// Rounds `duration` up, so that no hop shortens a deadline.
    fn new(duration: Duration) -> Self {
        let count = duration.as_micros().div_ceil(u128::from(Self::MILLISECONDS) * 1000);
        Self(u32::try_from(count).unwrap_or(u32::MAX))
    }

    /// The time that the ticks count.
    pub fn to_duration(self) -> Duration {
        Duration::from_millis(u64::from(self.0) * Self::MILLISECONDS)
    }
}

/// The sender's clocks in a resume. It is advice, and moves no money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClockReading {
    /// Since the sender's boot.
    pub uptime: Ticks,
    /// The sender's estimate of the ledger's time; absent if it has no plausible one.
    pub time: Option<Timestamp>,
}

/// How long the payers of an update's new locks still wait (P3). It is advice, and moves no money.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LockTiming {
    /// Since the sender's boot. The receiver derives the time in transit from it.
    pub uptime: Ticks,
    /// What the receiver's uptime was at least when the update left, which bounds that time.
    pub min_receiver_uptime: Ticks,
    /// For each lock that the update's lists add, in their order.
    pub times_left: Vec<Ticks>,
    /// Their ranks, which decide who gets the last slots. Zeros at the end are omitted.
    pub ranks: Vec<u8>,
    /// Which of them a person waits for. Only the transport sets and reads it.
    pub urgency_bits: u64,
}

/// A difference between this node's wall clock and another. Either may be the wrong one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockError {
    /// This node's wall clock minus the reference.
    pub offset_s: i64,
    pub reference: ClockReference,
}

/// What a wall clock is compared with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockReference {
    /// The last time that the ledger signed, and the time that has passed since.
    Ledger,
    /// The median of the channel peers' times.
    Peers,
}

/// A time that was valid at an instant of this boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Anchor {
    pub time: Timestamp,
    pub at: Instant,
}

impl Anchor {
    pub fn extrapolate(&self, now: Instant) -> Timestamp {
        self.time + Duration::from_secs((now - self.at).as_secs())
    }
}

/// The time in a view of the ledger.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SignedTime {
    pub time: Timestamp,
    /// Whether the ledger knows that its clock may be far behind.
    pub is_lower_bound: bool,
    /// Whether the sync's round trip exceeded [`MAX_EXACT_ROUND_TRIP`].
    pub is_delayed: bool,
}

/// The clocks of one boot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Clock {
    booted_at: Instant,
    /// The last time that the ledger signed; zero if this node has never reached it.
    signed_time: Timestamp,
    /// The signed time from which the ledger's clock is extrapolated, at its arrival. Absent until this boot has one.
    anchor: Option<Anchor>,
    /// Whether `anchor` is from a delayed view, and so may be behind by that delay.
    is_anchor_delayed: bool,
    /// Whether the ledger has marked its last time as a lower bound.
    is_lower_bound: bool,
    /// The estimate at the last step, or at the first [`poll_step`](Self::poll_step).
    reported_time: Option<Anchor>,
    peer_times: BTreeMap<Address, Anchor>,
    transits: BTreeMap<Address, TransitEstimator>,
}

impl Clock {
    pub fn new(now: Instant, signed_time: Timestamp) -> Self {
        let (peer_times, transits) = Default::default();
        Self {
            booted_at: now,
            signed_time,
            anchor: None,
            is_anchor_delayed: false,
            is_lower_bound: false,
            reported_time: None,
            peer_times,
            transits,
        }
    }

    /// The last time that the ledger signed. Only this time may close a channel or end a claim.
    pub fn get_signed_time(&self) -> Timestamp {
        self.signed_time
    }

    /// Whether the ledger has told its time in this boot, neither late nor as a lower bound.
    pub fn has_exact_time(&self) -> bool {
        self.anchor.is_some() && !self.is_anchor_delayed && !self.is_lower_bound
    }

    pub fn get_boot_instant(&self) -> Instant {
        self.booted_at
    }

    /// Notes the time in the ledger's answer to a sync of this boot. That time was true at some instant of the round
    /// trip, so a delayed one is only a lower bound, and replaces no later estimate (U4).
    pub fn set_signed_time(&mut self, now: Instant, signed: SignedTime) {
        let SignedTime { time, is_lower_bound, is_delayed } = signed;
        let (min_time, had_exact_time) = (self.get_min_time(now), self.has_exact_time());
        self.is_lower_bound = is_lower_bound;
        let is_later = time > self.signed_time;
        self.signed_time = self.signed_time.max(time);
        if !is_delayed && (is_later || self.anchor.is_none() || self.is_anchor_delayed) {
            self.anchor = Some(Anchor { time: self.signed_time, at: now });
            self.is_anchor_delayed = false;
        } else if is_delayed && (time > min_time || !had_exact_time) {
            self.anchor = Some(Anchor { time: time.max(min_time), at: now });
            self.is_anchor_delayed = true;
        }
    }

    /// The estimate of the ledger's time. It is never before the last time that the ledger signed.
    pub fn get_time(&self, now: Now) -> Timestamp {
        self.find_plausible_time(now).unwrap_or(now.wall.max(self.get_min_time(now.monotonic)))
    }

    /// The later of this node's estimate and the last one of `peer`, unless that exceeds [`CLOCK_TOLERANCE`].
    pub fn get_later_time(&self, now: Now, peer: Address) -> Timestamp {
        let time = self.get_time(now);
        let peer_time = self.peer_times.get(&peer).map(|it| it.extrapolate(now.monotonic));
        peer_time.filter(|it| *it - time < CLOCK_TOLERANCE).map_or(time, |it| it.max(time))
    }

    /// The time that the ledger's clock has reached at least.
    pub fn get_min_time(&self, now: Instant) -> Timestamp {
        self.anchor
            .unwrap_or(Anchor { time: self.signed_time, at: self.booted_at })
            .extrapolate(now)
    }

    /// The ledger's time if this boot has it exactly, else the wall clock if a node that syncs the
    /// ledger as often as it must could have that time or the peers confirm it, else the peers' time.
    fn find_plausible_time(&self, now: Now) -> Option<Timestamp> {
        let min_time = self.get_min_time(now.monotonic);
        let max_time = min_time + OFF_LEDGER_MARGIN + CLOCK_TOLERANCE;
        let find_peer_time =
            || self.find_median_peer(now.monotonic).map(|peer| peer.extrapolate(now.monotonic));
        if self.has_exact_time() {
            Some(min_time)
        } else if self.signed_time == Timestamp(0) {
            find_peer_time()
        } else if (min_time..=max_time).contains(&now.wall) {
            Some(now.wall)
        } else {
            let time = find_peer_time().or(self.anchor.map(|_| min_time))?;
            let is_confirmed =
                now.wall > max_time && (time - now.wall).max(now.wall - time) < CLOCK_TOLERANCE;
            Some(if is_confirmed { now.wall } else { time.clamp(min_time, max_time) })
        }
    }

    fn find_median_peer(&self, now: Instant) -> Option<Anchor> {
        let mut peers = Vec::from_iter(self.peer_times.values().copied());
        peers.sort_by_key(|peer| peer.extrapolate(now));
        peers.get(peers.len() / 2).copied()
    }

    /// The earliest and the latest estimate of the ledger's time that this node has reason to expect
    /// from an honest payer. Neither is before [`get_min_time`](Self::get_min_time).
    fn get_time_bounds(&self, now: Now) -> (Timestamp, Timestamp) {
        let (time, min_time) = (self.get_time(now), self.get_min_time(now.monotonic));
        let margin_end = min_time + OFF_LEDGER_MARGIN;
        if self.has_exact_time() {
            // A ledger whose machine booted with its last saved time is behind without knowing it.
            let is_wall_plausible = (min_time..=margin_end + CLOCK_TOLERANCE).contains(&now.wall);
            (time, if is_wall_plausible { now.wall } else { time })
        } else if self.is_lower_bound {
            // Payers with a set clock use it, and the others may use the ledger's lower bound.
            (min_time + (time - margin_end), time.max(margin_end))
        } else if min_time - now.wall > CLOCK_TOLERANCE && self.peer_times.is_empty() {
            // The wall clock is unset, so `time` omits the whole downtime.
            (time, margin_end)
        } else {
            (time, time)
        }
    }

    /// Checks that a new lock's `deadline` lies between now and `max_distance` from now, give or
    /// take [`CLOCK_TOLERANCE`] (L5).
    pub fn check_deadline(
        &self,
        now: Now,
        deadline: Timestamp,
        max_distance: Duration,
    ) -> Result<(), ReleaseCause> {
        let (earliest, latest) = self.get_time_bounds(now);
        let is_near = earliest - deadline < CLOCK_TOLERANCE
            && deadline - latest <= max_distance + CLOCK_TOLERANCE;
        if is_near { Ok(()) } else { Err(ReleaseCause::DeadlineTooFar) }
    }

    /// The instant of `deadline` by [`get_time`](Self::get_time). It is as wrong as the clocks
    /// disagree, so it serves only where no [`LockTiming`] is known.
    pub fn estimate_instant(&self, now: Now, deadline: Timestamp) -> Instant {
        now.monotonic + (deadline - self.get_time(now)).min(MAX_TIMEOUT)
    }

    /// The latest end of the wait of an unsigned lock with `date`, whose payer waits until `deadline`.
    /// The date does not shorten a near deadline, which may thus be late, but it shortens this wait.
    pub fn limit_queue_time(&self, now: Now, date: Timestamp, deadline: Instant) -> Instant {
        if deadline - now.monotonic > MAX_UNDATED_TIME_LEFT {
            return deadline;
        }
        deadline.min(self.estimate_instant(now, date).max(now.monotonic + MIN_QUEUE_TIME))
    }

    /// What this node tells a peer in a resume.
    pub fn make_reading(&self, now: Now) -> ClockReading {
        ClockReading { uptime: self.get_uptime(now.monotonic), time: self.find_plausible_time(now) }
    }

    /// Whether the estimate has stepped forward since the last call that returned `true`, so that the
    /// peers need a new reading. Steps back do not count, so readings cannot echo between peers for ever.
    pub fn poll_step(&mut self, now: Now) -> bool {
        let time = self.find_plausible_time(now).unwrap_or(self.get_min_time(now.monotonic));
        let estimate = Anchor { time, at: now.monotonic };
        let reported = self.reported_time.get_or_insert(estimate);
        let has_stepped = time - reported.extrapolate(now.monotonic) >= MIN_REPORTED_STEP;
        if has_stepped {
            *reported = estimate;
        }
        has_stepped
    }

    /// Whether this node has a plausible time that the sender of `reading` lacks, or is far behind.
    pub fn is_ahead_of(&self, now: Now, reading: ClockReading) -> bool {
        let time = self.find_plausible_time(now);
        time.is_some_and(|time| time - reading.time.unwrap_or_default() >= MIN_REPORTED_STEP)
    }

    /// Notes the `reading` of the boot `nonce` of `peer`.
    pub fn handle_reading(
        &mut self,
        now: Instant,
        (peer, nonce): (Address, BootNonce),
        reading: ClockReading,
    ) {
        let delay = self.estimate_delay(now, (peer, nonce), reading.uptime);
        let has_room =
            self.peer_times.len() < MAX_READING_COUNT || self.peer_times.contains_key(&peer);
        if let Some(time) = reading.time.filter(|_| has_room) {
            self.peer_times.insert(peer, Anchor { time: time + delay, at: now });
        }
    }

    /// The timing of an update to the boot `nonce` of `peer` that adds locks with `lock_hints`; `None`
    /// if it adds none.
    pub fn make_timing(
        &self,
        now: Instant,
        (peer, nonce): (Address, BootNonce),
        lock_hints: impl Iterator<Item = LockHints>,
    ) -> Option<LockTiming> {
        let (times_left, mut ranks): (Vec<_>, Vec<_>) =
            lock_hints.map(|it| (Ticks::new(it.deadline - now), it.rank)).unzip();
        while ranks.pop_if(|rank| *rank == 0).is_some() {}
        (!times_left.is_empty()).then(|| {
            let uptime = self.transits.get(&peer).map(|it| it.get_min_uptime(nonce, now));
            let min_receiver_uptime = Ticks::new(uptime.unwrap_or_default());
            LockTiming {
                uptime: self.get_uptime(now),
                min_receiver_uptime,
                times_left,
                ranks,
                urgency_bits: 0,
            }
        })
    }

    /// The deadlines in the `timing` from the boot `nonce` of `peer`, on this node's clock. The
    /// locks have `dates`.
    ///
    /// The monotonic clocks give the time in transit only as a range, which is wide until a message
    /// has been fast in each direction. A date within that range decides, so that a relay does not
    /// hold a lock past its deadline. A date outside it shows a wrong clock, and is ignored.
    pub fn handle_timing(
        &mut self,
        now: Now,
        (peer, nonce): (Address, BootNonce),
        timing: &LockTiming,
        dates: impl Iterator<Item = Timestamp>,
    ) -> Vec<Instant> {
        let min_delay = self.estimate_delay(now.monotonic, (peer, nonce), timing.uptime);
        let uptime = now.monotonic - self.booted_at;
        let max_delay = uptime.saturating_sub(timing.min_receiver_uptime.to_duration());
        let time = self.get_time(now);
        let convert = |(left, date): (&Ticks, Timestamp)| {
            let sent_left = left.to_duration().min(MAX_TIMEOUT);
            let max_left = sent_left.saturating_sub(min_delay);
            let is_date_possible = time + sent_left <= date + max_delay + DATE_ROUNDING;
            if max_left > MAX_UNDATED_TIME_LEFT && is_date_possible {
                now.monotonic + (date - time).clamp(MIN_DATED_TIME_LEFT, max_left)
            } else {
                now.monotonic + max_left
            }
        };
        timing.times_left.iter().zip(dates).map(convert).collect()
    }

    /// Forgets the delays of the messages of `peer`, with which this node has no channel any more.
    pub fn forget_peer(&mut self, peer: Address) {
        self.transits.remove(&peer);
    }

    fn get_uptime(&self, now: Instant) -> Ticks {
        Ticks::new(now - self.booted_at)
    }

    fn estimate_delay(
        &mut self,
        now: Instant,
        (peer, nonce): (Address, BootNonce),
        uptime: Ticks,
    ) -> Duration {
        let first = TransitEstimator::new(nonce, now, uptime.to_duration());
        self.transits.entry(peer).or_insert(first).estimate_delay(nonce, now, uptime.to_duration())
    }

    /// How the wall clock disagrees with the ledger's or, without a reading of that, with the peers'.
    pub fn find_error(&self, now: Now) -> Option<ClockError> {
        let report = |time: Timestamp, reference| {
            let offset_s = now.wall.0.cast_signed().wrapping_sub(time.0.cast_signed());
            ClockError { offset_s, reference }
        };
        let min_time = self.get_min_time(now.monotonic);
        if min_time - now.wall > MIN_REPORTED_ERROR
            || self.has_exact_time() && now.wall - min_time > MIN_REPORTED_ERROR
        {
            return Some(report(min_time, ClockReference::Ledger));
        }
        let peer = self.find_median_peer(now.monotonic).filter(|_| !self.has_exact_time())?;
        // A reading answers a message of this boot, so it is no older than the boot.
        let max_delay = (peer.at - self.booted_at).min(MAX_READING_DELAY);
        let time = peer.extrapolate(now.monotonic);
        (time - now.wall > MIN_REPORTED_ERROR || now.wall - time > MIN_REPORTED_ERROR + max_delay)
            .then(|| report(time, ClockReference::Peers))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIGNED: Timestamp = Timestamp(1_800_000_000);
    const DAY_S: u64 = 86_400;

    fn create_now(uptime_s: u64, wall_s: u64) -> Now {
        Now { monotonic: Instant(0) + Duration::from_secs(uptime_s), wall: Timestamp(wall_s) }
    }

    fn create_clock(peer_times_s: &[u64]) -> Clock {
        let mut clock = Clock::new(Instant(0), SIGNED);
        for (index, time_s) in peer_times_s.iter().enumerate() {
            let reading = ClockReading { uptime: Ticks(0), time: Some(Timestamp(*time_s)) };
            let peer = (Address([index as u8; 6]), BootNonce([0; 8]));
            clock.handle_reading(Instant(0), peer, reading);
        }
        clock
    }

    fn create_signed_time(offset_s: u64, is_delayed: bool) -> SignedTime {
        SignedTime { time: Timestamp(SIGNED.0 + offset_s), is_lower_bound: false, is_delayed }
    }

    #[test]
    fn delayed_ledger_time_replaces_neither_the_wall_clock_nor_an_exact_time() {
        for has_exact_time in [false, true] {
            let mut clock = create_clock(&[]);
            if has_exact_time {
                clock.set_signed_time(Instant(0), create_signed_time(DAY_S, false));
            }
            let now = create_now(DAY_S, SIGNED.0 + 2 * DAY_S);
            clock.set_signed_time(now.monotonic, create_signed_time(DAY_S + 60, true));
            assert_eq!((clock.get_time(now), clock.find_error(now)), (now.wall, None));
            assert_eq!(clock.get_signed_time(), Timestamp(SIGNED.0 + DAY_S + 60));
            assert_eq!(clock.has_exact_time(), has_exact_time);
        }
    }

    #[test]
    fn delayed_ledger_time_raises_an_exact_time_that_is_behind() {
        let mut clock = create_clock(&[]);
        clock.set_signed_time(Instant(0), create_signed_time(0, false));
        let now = create_now(100, 0);
        clock.set_signed_time(now.monotonic, create_signed_time(DAY_S, true));
        assert_eq!(clock.get_time(now), Timestamp(SIGNED.0 + DAY_S));
        assert!(!clock.has_exact_time());
    }

    #[test]
    fn ledger_time_of_this_boot_overrides_the_wall_clock() {
        let mut clock = create_clock(&[]);
        clock.set_signed_time(Instant(0), create_signed_time(7200, false));
        let now = create_now(10, SIGNED.0 + 10);
        assert_eq!(clock.get_time(now), Timestamp(SIGNED.0 + 7210));
        let expected = ClockError { offset_s: -7200, reference: ClockReference::Ledger };
        assert_eq!(clock.find_error(now), Some(expected));
        assert_eq!(clock.find_error(create_now(10, SIGNED.0 + 7230)), None);
    }

    #[test]
    fn implausible_wall_clock_yields_to_the_median_of_the_peers() {
        let true_s = SIGNED.0 + 20 * DAY_S;
        let clock = create_clock(&[u64::MAX, true_s, 0]);
        for wall_s in [5, true_s + 365 * DAY_S] {
            assert_eq!(clock.get_time(create_now(5, wall_s)), Timestamp(true_s + 5));
        }
        assert_eq!(create_clock(&[]).get_time(create_now(5, 5)), Timestamp(SIGNED.0 + 5));
    }

    #[test]
    fn peers_cannot_move_the_time_out_of_the_plausible_range() {
        let get_time = |peer_s| create_clock(&[peer_s]).get_time(create_now(0, 0));
        assert_eq!(get_time(0), SIGNED);
        assert_eq!(get_time(u64::MAX), SIGNED + OFF_LEDGER_MARGIN + CLOCK_TOLERANCE);
    }

    #[test]
    fn only_a_step_beyond_the_latest_estimate_is_reported() {
        let mut clock = create_clock(&[]);
        let steps = [0, DAY_S / 2, 20 * DAY_S, 20 * DAY_S, 0, 20 * DAY_S, 22 * DAY_S]
            .map(|offset_s| clock.poll_step(create_now(0, SIGNED.0 + offset_s)));
        assert_eq!(steps, [false, false, true, false, false, false, true]);
    }

    #[test]
    fn accepted_dates_widen_only_while_the_time_is_uncertain() {
        let find_days = |is_lower_bound: Option<bool>, wall_s| {
            let mut clock = create_clock(&[]);
            if let Some(is_lower_bound) = is_lower_bound {
                let signed = SignedTime { is_lower_bound, ..create_signed_time(0, false) };
                clock.set_signed_time(Instant(0), signed);
            }
            let mut days = (-100..100).filter(|day| {
                let date = Timestamp(SIGNED.0.saturating_add_signed(day * DAY_S.cast_signed()));
                clock.check_deadline(create_now(0, wall_s), date, Duration::ZERO).is_ok()
            });
            (days.next().unwrap(), days.next_back().unwrap())
        };
        assert_eq!(find_days(None, SIGNED.0), (-14, 15));
        assert_eq!(find_days(None, 0), (-14, 45));
        for wall_s in [0, SIGNED.0, SIGNED.0 + 46 * DAY_S] {
            assert_eq!(find_days(Some(false), wall_s), (-14, 15));
        }
        assert_eq!(find_days(Some(false), SIGNED.0 + 20 * DAY_S), (-14, 35));
        assert_eq!(find_days(Some(true), 0), (-14, 45));
        assert_eq!(find_days(Some(true), SIGNED.0 + 40 * DAY_S), (-4, 55));
    }

    /// The time left to a lock that had `sent_left_s` when it left the peer 100 s after this node's
    /// boot, and arrives 200 s later as that peer's first message.
    fn compute_left_s(sent_left_s: u64, clock_error_s: i64) -> u64 {
        let timing = LockTiming {
            uptime: Ticks(0),
            min_receiver_uptime: Ticks::new(Duration::from_secs(50)),
            ranks: Vec::new(),
            times_left: vec![Ticks::new(Duration::from_secs(sent_left_s))],
            urgency_bits: 0,
        };
        let date = Timestamp((SIGNED.0 + 100 + sent_left_s).saturating_add_signed(clock_error_s));
        let (now, peer) = (create_now(300, SIGNED.0 + 300), (Address([0; 6]), BootNonce([0; 8])));
        let deadlines = create_clock(&[]).handle_timing(now, peer, &timing, [date].into_iter());
        (deadlines[0] - now.monotonic).as_secs()
    }

    #[test]
    fn date_corrects_an_unknown_time_in_transit_unless_a_clock_is_wrong() {
        assert_eq!([600, 150].map(|left_s| compute_left_s(left_s, 0)), [400, 3]);
        assert_eq!([-3600, 3600].map(|error_s| compute_left_s(600, error_s)), [600, 600]);
        assert_eq!(compute_left_s(30, -45), 30);
    }

    #[test]
    fn lock_past_its_date_waits_a_second_unless_its_deadline_is_distant() {
        let now = create_now(0, SIGNED.0 + 100);
        let limit_s = |date_s, left_s| {
            let (date, deadline) = (Timestamp(SIGNED.0 + date_s), create_now(left_s, 0).monotonic);
            (create_clock(&[]).limit_queue_time(now, date, deadline) - now.monotonic).as_secs()
        };
        assert_eq!([limit_s(0, 30), limit_s(130, 30), limit_s(0, 600)], [1, 30, 600]);
    }

    #[test]
    fn disagreement_with_the_peers_is_reported() {
        let true_s = SIGNED.0 + DAY_S;
        let clock = create_clock(&[true_s]);
        for offset_s in [-45, 45] {
            let error = clock.find_error(create_now(0, true_s.saturating_add_signed(offset_s)));
            assert_eq!(error, Some(ClockError { offset_s, reference: ClockReference::Peers }));
        }
        assert_eq!(clock.find_error(create_now(0, true_s + 20)), None);
    }
}
