//! When an unanswered message is sent again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_base::{Address, Deadlines, Instant, Rate, TokenBucket};
use meshpay_mesh::{Locator, Mesh, PathEstimate, Spread};
use meshpay_protocol::Topic;

/// The links retransmit by themselves, so a message on a live path is rarely lost. This exceeds a
/// round trip plus a delayed countersignature.
pub(super) const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(120);
/// The queueing delay that a first timeout allows for, as a multiple of the path's idle latency. An
/// early repeat on a long path adds to the congestion that delayed it (`journal/measurements/radio-capacity.md`).
const QUEUEING_FACTOR: u32 = 16;
const MAX_QUEUEING_DELAY: Duration = Duration::from_secs(8);
/// A repeat for a neighbor waits while their link is busy, in this many steps of [`POSTPONEMENT`]. The link
/// loses nothing, so the repeat and its answer would only delay the original's.
const MAX_POSTPONEMENT_COUNT: u8 = 4;
const POSTPONEMENT: Duration = Duration::from_secs(1);
/// The latency that is assumed toward a node of unknown position.
const DEFAULT_LATENCY: Duration = Duration::from_millis(125);
/// The resumes of idle channels that start per second after a boot. Each takes about 1.5 kB
/// of every link on its path.
const RESUME_RATE: Rate = Rate::per_second(10, 32);
/// The bounds on the timeout of a message that is replicated. A repeat costs hundreds of copies, and
/// the mesh reports a live path that returns.
const MIN_CARRIED_TIMEOUT: Duration = Duration::from_secs(90);
const MAX_CARRIED_TIMEOUT: Duration = Duration::from_secs(2400);
/// The first timeout of such a message, in expected one-way delays.
const CARRY_DELAYS_PER_TIMEOUT: u32 = 4;
/// The carry delay that is assumed where the mesh has no report.
const DEFAULT_CARRY_DELAY: Duration = Duration::from_secs(150);
/// When a carried message first makes a probe of its receiver due. The interval then doubles.
const FIRST_PROBE_DELAY: Duration = Duration::from_secs(8);
/// How many reports of an undeliverable message apply to one transmission. Each message to an absent
/// receiver causes a report, so without a limit the work is quadratic in their number.
const MAX_REPORT_COUNT: u32 = 32;
/// The spreads of a message's repeats, in a cycle. One that ignores the ages defeats false ages.
const RETRY_SPREADS: [Spread; 4] = [Spread::Narrow, Spread::Wide, Spread::Wide, Spread::Epidemic];

/// How widely to spread a message after `loss_count` carried transmissions have timed out.
pub fn select_spread(loss_count: usize) -> Spread {
    RETRY_SPREADS[loss_count % RETRY_SPREADS.len()]
}

/// How the mesh expects to deliver a message.
#[derive(Clone, Copy, Debug)]
pub enum Path {
    /// At once, with this latency.
    Live(Duration),
    /// By replication, with this delay.
    Carried(Duration),
    /// At once or not at all.
    LiveOnly,
}

impl Path {
    /// Asks `mesh` how a message sent to `receiver` now would travel.
    pub fn estimate(
        mesh: &Mesh,
        now: Instant,
        receiver: Address,
        locator: Option<Locator>,
    ) -> Self {
        let queue_delay = mesh.get_queue_delay(now, receiver) / QUEUEING_FACTOR;
        match mesh.estimate_path(now, receiver, locator) {
            // A link retransmits by itself, and a repeat replaces an original that is still queued.
            PathEstimate::Live { hop_count: 0 | 1, .. } => Self::Live(Duration::ZERO),
            PathEstimate::Live { latency, .. } => Self::Live(latency + queue_delay),
            PathEstimate::Unknown => Self::Live(DEFAULT_LATENCY + queue_delay),
            PathEstimate::Unreachable => Self::Carried(
                mesh.estimate_carry_delay(now, receiver, locator).unwrap_or(DEFAULT_CARRY_DELAY),
            ),
        }
    }

    /// Returns how long to wait for an answer after `retry_count` retransmissions.
    pub fn compute_timeout(self, retry_count: u32) -> Duration {
        match self {
            Self::Live(latency) => {
                let queueing_delay = (QUEUEING_FACTOR * latency).min(MAX_QUEUEING_DELAY);
                let first = (MIN_TIMEOUT + queueing_delay).max(4 * latency);
                first.saturating_mul(1 << retry_count.min(8)).min(MAX_TIMEOUT)
            }
            Self::LiveOnly => Self::Live(DEFAULT_LATENCY).compute_timeout(retry_count),
            Self::Carried(delay) => {
                let first = MIN_CARRIED_TIMEOUT + delay * CARRY_DELAYS_PER_TIMEOUT;
                first.saturating_mul(1 + retry_count.min(16)).min(MAX_CARRIED_TIMEOUT)
            }
        }
    }
}

/// One timer per topic. A timer is not cancelled by the answer: it ends when it fires and the
/// engine has nothing to send.
#[derive(Debug, Default)]
pub(crate) struct Retransmitter {
    timers: BTreeMap<Topic, Timer>,
    /// Lacks a topic from when its timer fires until the engine has produced the message again.
    deadlines: Deadlines<Topic>,
    by_receiver: BTreeMap<Address, ReceiverTopics>,
    /// Includes every receiver with a carried message. Every live message would otherwise sync all
    /// timers of its sender, of which a busy payer has thousands.
    /// The value is the time in `probes`.
    carried_receivers: BTreeMap<Address, Instant>,
    /// When each of `carried_receivers` is next probed, with the interval that ends then.
    probes: BTreeMap<(Instant, Address), Duration>,
    resume_bucket: TokenBucket,
}

/// The timers of one receiver. An event that occurs once per message must not sync `all`.
#[derive(Debug, Default)]
struct ReceiverTopics {
    all: BTreeSet<Topic>,
    /// Those whose message is never carried.
    live_only: BTreeSet<Topic>,
    /// The others, while they have had fewer than [`MAX_REPORT_COUNT`] reports, with that count.
    report_counts: BTreeMap<Topic, u32>,
}

#[derive(Debug)]
struct Timer {
    receiver: Address,
    sent_at: Instant,
    retry_count: u32,
    /// The retries since the mesh last found a way to the receiver.
    backoff_count: u32,
    /// Whether the message has no live route.
    is_carried: bool,
    may_be_carried: bool,
    /// The carried transmissions that timed out.
    loss_count: usize,
    /// How often [`Retransmitter::postpone_repeat`] has delayed the next transmission.
    postponement_count: u8,
}

impl Retransmitter {
    /// Starts the timer for a message of `topic`. Returns how often it was sent before, and how widely to spread it.
    pub fn handle_send(
        &mut self,
        now: Instant,
        topic: Topic,
        receiver: Address,
        path: Path,
    ) -> (u32, Spread) {
        let is_running = self.deadlines.get(topic).is_some();
        let fired = self.remove(topic).filter(|_| !is_running);
        let retry_count = fired.as_ref().map_or(0, |timer| timer.retry_count + 1);
        let backoff_count = fired.as_ref().map_or(0, |timer| timer.backoff_count + 1);
        let loss_count = fired.map_or(0, |timer| timer.loss_count + usize::from(timer.is_carried));
        let deadline = now + path.compute_timeout(backoff_count);
        self.timers.insert(
            topic,
            Timer {
                receiver,
                sent_at: now,
                retry_count,
                backoff_count,
                loss_count,
                postponement_count: 0,
                is_carried: matches!(path, Path::Carried(_)),
                may_be_carried: !matches!(path, Path::LiveOnly),
            },
        );
        self.deadlines.set(topic, Some(deadline));
        let topics = self.by_receiver.entry(receiver).or_default();
        topics.all.insert(topic);
        if matches!(path, Path::LiveOnly) {
            topics.live_only.insert(topic);
        } else {
            topics.report_counts.insert(topic, 0);
        }
        self.record_path(now, receiver, path);
        (retry_count, select_spread(loss_count))
    }

    /// Returns whether the first message of an idle channel's resume must wait for its turn. Its timer
    /// then sends it, unless a payment, a message of the peer or a contact brings that forward.
    pub fn defer_resume(&mut self, now: Instant, topic: Topic, receiver: Address) -> bool {
        if self.timers.contains_key(&topic) {
            return false;
        }
        self.resume_bucket.consume(now, RESUME_RATE, 1);
        let ready_at = self.resume_bucket.get_ready_time(RESUME_RATE);
        if ready_at > now {
            self.handle_send(now, topic, receiver, Path::LiveOnly);
            self.move_deadlines(
                receiver,
                |timer, old| if timer.may_be_carried { old } else { ready_at },
            );
        }
        ready_at > now
    }

    /// Brings forward a resume with `receiver` that is not being carried, since a lock waits for it.
    pub fn expedite_resume(&mut self, now: Instant, receiver: Address) {
        for &topic in self.by_receiver.get(&receiver).into_iter().flat_map(|it| &it.live_only) {
            let earliest = now.max(self.timers[&topic].sent_at + MIN_TIMEOUT);
            self.deadlines.set(topic, self.deadlines.get(topic).map(|old| old.min(earliest)));
        }
    }

    /// Brings forward the timers of the carried messages for `sender`, which was heard on a live path.
    pub fn handle_live_message(&mut self, now: Instant, sender: Address) {
        if !self.remove_carried_receiver(sender) {
            return;
        }
        self.move_deadlines(sender, |timer, deadline| {
            if !std::mem::take(&mut timer.is_carried) {
                return deadline;
            }
            timer.backoff_count = 0;
            deadline.min(now + MIN_TIMEOUT)
        });
    }

    /// Brings forward the timers of `receiver`, to which the mesh found a way. Unless the way is a
    /// direct link, the copies that the mesh holds take it too, and their answers are awaited first.
    pub fn handle_reachable(&mut self, now: Instant, receiver: Address, is_neighbor: bool) {
        let earliest = if is_neighbor { now } else { now + MIN_TIMEOUT };
        self.move_deadlines(receiver, |timer, deadline| {
            (timer.backoff_count, timer.is_carried) = (0, false);
            // The original may have taken another path.
            timer.postponement_count = MAX_POSTPONEMENT_COUNT;
            earliest.max(timer.sent_at + MIN_TIMEOUT).min(deadline)
        });
    }

    /// Brings forward every timer of a leaf that has reached a kiosk. It first waits for the messages
    /// that were kept for it, which may be the answers.
    pub fn handle_attached(&mut self, now: Instant) {
        for receiver in Vec::from_iter(self.by_receiver.keys().copied()) {
            self.handle_reachable(now, receiver, false);
        }
    }

    /// The running timers of the messages to `receiver`.
    pub fn iter_topics(&self, receiver: Address) -> impl Iterator<Item = Topic> {
        self.by_receiver.get(&receiver).into_iter().flat_map(|it| &it.all).copied()
    }

    /// The running timers of the messages to `receiver` as the other end of a reservation.
    pub fn iter_reservation_topics(&self, receiver: Address) -> impl Iterator<Item = Topic> {
        self.iter_topics(receiver).filter(|topic| {
            matches!(topic, Topic::Funder(_) | Topic::Beneficiary(_) | Topic::Channel(_))
        })
    }

    /// Puts off the timers of `receiver`, whose messages the mesh holds for lack of a route.
    pub fn handle_undeliverable(&mut self, now: Instant, receiver: Address, path: Path) {
        self.record_path(now, receiver, path);
        let Some(topics) = self.by_receiver.get_mut(&receiver) else { return };
        topics.report_counts.retain(|topic, report_count| {
            let timer = self.timers.get_mut(topic).expect("the indices list only running timers");
            if let Some(old) = self.deadlines.get(*topic) {
                timer.is_carried |= matches!(path, Path::Carried(_));
                let deadline = timer.sent_at + path.compute_timeout(timer.backoff_count);
                self.deadlines.set(*topic, Some(deadline.max(old)));
            }
            *report_count += 1;
            *report_count < MAX_REPORT_COUNT
        });
    }

    fn record_path(&mut self, now: Instant, receiver: Address, path: Path) {
        if matches!(path, Path::Carried(_)) && self.by_receiver.contains_key(&receiver) {
            self.carried_receivers.entry(receiver).or_insert_with(|| {
                self.probes.insert((now + FIRST_PROBE_DELAY, receiver), FIRST_PROBE_DELAY);
                now + FIRST_PROBE_DELAY
            });
        }
    }

    /// Returns whether `receiver` was in `carried_receivers`.
    fn remove_carried_receiver(&mut self, receiver: Address) -> bool {
        let probe_at = self.carried_receivers.remove(&receiver);
        probe_at.and_then(|time| self.probes.remove(&(time, receiver))).is_some()
    }

    /// A receiver of carried messages for which the caller should test whether a live path has returned.
    pub fn poll_probe(&mut self, now: Instant) -> Option<Address> {
        let entry = self.probes.first_entry().filter(|entry| entry.key().0 <= now)?;
        let ((_, receiver), interval) = entry.remove_entry();
        let interval = MAX_CARRIED_TIMEOUT.min(2 * interval);
        self.probes.insert((now + interval, receiver), interval);
        self.carried_receivers.insert(receiver, now + interval);
        Some(receiver)
    }

    fn move_deadlines(
        &mut self,
        receiver: Address,
        compute: impl Fn(&mut Timer, Instant) -> Instant,
    ) {
        for topic in self.by_receiver.get(&receiver).into_iter().flat_map(|it| &it.all) {
            let timer = self.timers.get_mut(topic).expect("the indices list only running timers");
            if let Some(old) = self.deadlines.get(*topic) {
                self.deadlines.set(*topic, Some(compute(timer, old)));
            }
        }
    }

    /// A topic whose timer has fired. The caller retransmits it, or calls [`Self::cancel`].
    pub fn poll_expired(&mut self, now: Instant) -> Option<Topic> {
        self.deadlines.pop_due(now)
    }

    /// Restarts the fired timer of `topic` if `is_delayed` holds for its receiver. Returns whether it did.
    pub fn postpone_repeat(
        &mut self,
        now: Instant,
        topic: Topic,
        is_delayed: impl FnOnce(Address) -> bool,
    ) -> bool {
        let Some(timer) = self.timers.get_mut(&topic) else { return false };
        let is_postponed =
            timer.postponement_count < MAX_POSTPONEMENT_COUNT && is_delayed(timer.receiver);
        if is_postponed {
            timer.postponement_count += 1;
            self.deadlines.set(topic, Some(now + POSTPONEMENT));
        }
        is_postponed
    }

    pub fn cancel(&mut self, topic: Topic) {
        self.remove(topic);
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadlines.get_next()
    }

    pub fn get_next_probe_time(&self) -> Option<Instant> {
        self.probes.keys().next().map(|(time, _)| *time)
    }

    fn remove(&mut self, topic: Topic) -> Option<Timer> {
        let timer = self.timers.remove(&topic)?;
        self.deadlines.set(topic, None);
        let topics = self.by_receiver.get_mut(&timer.receiver)?;
        topics.all.remove(&topic);
        topics.live_only.remove(&topic);
        topics.report_counts.remove(&topic);
        if topics.all.is_empty() {
            self.by_receiver.remove(&timer.receiver);
            self.remove_carried_receiver(timer.receiver);
        }
        Some(timer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RECEIVER: Address = Address([1; 6]);
    const TOPIC: Topic = Topic::ChannelQuery(RECEIVER);
    const LIVE: Path = Path::Live(Duration::ZERO);

    fn at_ms(time_ms: u64) -> Instant {
        Instant(time_ms * 1000)
    }

    #[test]
    fn the_timeout_doubles_up_to_its_limit() {
        let (mut retransmitter, mut now) = (Retransmitter::default(), at_ms(0));
        let mut timeouts_s = Vec::new();
        for expected_retry_count in 0..9 {
            assert_eq!(
                retransmitter.handle_send(now, TOPIC, RECEIVER, LIVE).0,
                expected_retry_count
            );
            let deadline = retransmitter.get_next_deadline().unwrap();
            timeouts_s.push((deadline - now).as_secs());
            now = deadline;
            assert_eq!(retransmitter.poll_expired(now), Some(TOPIC));
        }
        assert_eq!(timeouts_s, [2, 4, 8, 16, 32, 64, 120, 120, 120]);
    }

    #[test]
    fn a_busy_link_postpones_a_repeat_by_a_bounded_time_unless_the_contact_is_new() {
        for (is_new_contact, expected_ms) in [(false, 6000), (true, 2000)] {
            let mut retransmitter = Retransmitter::default();
            retransmitter.handle_send(at_ms(0), TOPIC, RECEIVER, LIVE);
            if is_new_contact {
                retransmitter.handle_reachable(at_ms(1000), RECEIVER, true);
            }
            let repeat_time = loop {
                let now = retransmitter.get_next_deadline().unwrap();
                assert_eq!(retransmitter.poll_expired(now), Some(TOPIC));
                if !retransmitter.postpone_repeat(now, TOPIC, |_| true) {
                    break now;
                }
            };
            assert_eq!(repeat_time, at_ms(expected_ms));
        }
    }

    #[test]
    fn the_first_timeout_allows_for_bounded_queueing_on_a_long_path() {
        let timeouts_ms = [20, 250, 1000, 5000].map(|latency_ms| {
            Path::Live(Duration::from_millis(latency_ms)).compute_timeout(0).as_millis()
        });
        assert_eq!(timeouts_ms, [2320, 6000, 10_000, 20_000]);
    }

    #[test]
    fn a_live_message_brings_forward_the_repeat_of_a_carried_one() {
        let carried = Path::Carried(Duration::from_secs(300));
        let [mut sent_carried, mut sent_live] = [carried, LIVE].map(|path| {
            let mut retransmitter = Retransmitter::default();
            retransmitter.handle_send(at_ms(0), TOPIC, RECEIVER, path);
            retransmitter
        });
        sent_live.handle_undeliverable(at_ms(0), RECEIVER, carried);
        for retransmitter in [&mut sent_carried, &mut sent_live] {
            retransmitter.handle_live_message(at_ms(9000), RECEIVER);
            assert_eq!(retransmitter.get_next_deadline(), Some(at_ms(11_000)));
        }
    }

    #[test]
    fn resumes_beyond_the_burst_wait_for_their_turn_or_for_a_lock() {
        let mut retransmitter = Retransmitter::default();
        let peers = Vec::from_iter((0..=255).map(|index| Address([index; 6])));
        let mut defer = |peer: &&Address| {
            retransmitter.defer_resume(at_ms(0), Topic::ChannelQuery(**peer), **peer)
        };
        assert_eq!(peers.iter().filter(&mut defer).count(), 224);
        assert!(!defer(&&peers[255]), "a repeat was deferred");
        retransmitter.expedite_resume(at_ms(2000), peers[255]);
        let expired =
            Vec::from_iter(std::iter::from_fn(|| retransmitter.poll_expired(at_ms(2000))));
        assert_eq!(expired.len(), 21);
        assert!(expired.contains(&Topic::ChannelQuery(peers[255])));
    }

    #[test]
    fn each_message_of_a_burst_is_postponed_by_a_bounded_number_of_reports() {
        const MESSAGE_COUNT: usize = 256;
        let [short_path, long_path] = [300, 400].map(|it| Path::Carried(Duration::from_secs(it)));
        let mut retransmitter = Retransmitter::default();
        for index in 0..MESSAGE_COUNT {
            let topic = Topic::ChannelQuery(Address([index as u8; 6]));
            retransmitter.handle_send(at_ms(0), topic, RECEIVER, LIVE);
            retransmitter.handle_undeliverable(at_ms(0), RECEIVER, short_path);
        }
        retransmitter.handle_undeliverable(at_ms(0), RECEIVER, long_path);
        let deadline = at_ms(0) + short_path.compute_timeout(0);
        assert_eq!(retransmitter.get_next_deadline(), Some(deadline));
        let expired_count = std::iter::from_fn(|| retransmitter.poll_expired(deadline)).count();
        assert_eq!(MESSAGE_COUNT - expired_count, MAX_REPORT_COUNT as usize - 1);
    }

    #[test]
    fn a_message_that_is_never_carried_keeps_its_timeout() {
        let mut retransmitter = Retransmitter::default();
        retransmitter.handle_send(at_ms(0), TOPIC, RECEIVER, Path::LiveOnly);
        retransmitter.handle_undeliverable(
            at_ms(0),
            RECEIVER,
            Path::Carried(Duration::from_secs(300)),
        );
        assert_eq!(retransmitter.get_next_deadline(), Some(at_ms(4000)));
    }

    #[test]
    fn a_carried_message_is_not_repeated_until_the_receiver_is_a_neighbor() {
        let mut retransmitter = Retransmitter::default();
        retransmitter.handle_send(at_ms(0), TOPIC, RECEIVER, LIVE);
        retransmitter.handle_undeliverable(
            at_ms(0),
            RECEIVER,
            Path::Carried(Duration::from_secs(300)),
        );
        assert_eq!(retransmitter.get_next_deadline(), Some(at_ms(1_290_000)));
        retransmitter.handle_reachable(at_ms(9000), RECEIVER, false);
        assert_eq!(retransmitter.get_next_deadline(), Some(at_ms(11_000)));
        retransmitter.handle_reachable(at_ms(9500), RECEIVER, true);
        assert_eq!(retransmitter.get_next_deadline(), Some(at_ms(9500)));
    }
}
