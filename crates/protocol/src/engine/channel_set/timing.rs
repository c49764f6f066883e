//! Carries clock readings and the advice for each lock across a channel (P3, L5).

use std::collections::BTreeMap;

use meshpay_base::{Now, Timestamp};

use super::ChannelSet;
use crate::channel::{Channel, LockHints};
use crate::clock::{Clock, ClockReading, LockTiming};
use crate::keys::NodeKey;
use crate::lock::ChannelId;
use crate::lock::{AttemptId, Lock};
use crate::message::{Handshake, Message};
use crate::state::{BootNonce, Operation};

pub(crate) type HintsById = BTreeMap<AttemptId, LockHints>;

/// The advice for `lock` in `known`. An earlier boot or a dishonest peer leaves none there.
pub(crate) fn find_hints(known: &HintsById, clock: &Clock, now: Now, lock: &Lock) -> LockHints {
    let estimate = || LockHints { deadline: clock.estimate_instant(now, lock.deadline), rank: 0 };
    known.get(&lock.to_salted_id()).copied().unwrap_or_else(estimate)
}

/// Adds the times to a `message` that `channel` sends `now`.
pub(super) fn write_times(channel: &mut Channel, clock: &Clock, now: Now, message: &mut Message) {
    let update = match message {
        Message::Update { update, .. } | Message::HubUpdate { update, .. } => update,
        Message::Handshake(Handshake { snapshot: Some(snapshot), clock: reading, .. })
        | Message::HubHandshake(Handshake { snapshot: Some(snapshot), clock: reading, .. }) => {
            *reading = Some(clock.make_reading(now));
            channel.has_outdated_reading = false;
            &mut snapshot.update
        }
        _ => return,
    };
    let known = &channel.signed_hints;
    let lock_hints = update.iter_added_locks().map(|lock| find_hints(known, clock, now, lock));
    let (nonce, _) = channel.session.get_expected_echo().expect("an update has a session");
    let timing = clock.make_timing(now.monotonic, (channel.peer_address, nonce), lock_hints);
    let ids = channel.copy.iter_unconfirmed_operations().filter_map(|operation| match operation {
        Operation::Add(lock) => Some(lock.to_salted_id()),
        _ => None,
    });
    channel.signed_hints = ids.filter_map(|id| Some((id, *known.get(&id)?))).collect();
    update.timing = timing;
}

impl ChannelSet {
    /// Makes each channel that has sent a clock reading send another, with its next message or once its
    /// peer is reachable.
    pub fn announce_clock_step(&mut self) {
        let informed =
            self.iter().filter(|it| it.session.get_tokens().is_some() && !it.is_frozen());
        for id in Vec::from_iter(informed.map(|channel| channel.id)) {
            self.touch(id).has_outdated_reading = true;
        }
    }

    /// Gives `clock` the times in a `message` from the boot `nonce` of `sender`, if that is the
    /// current boot of a channel peer. Returns the advice for the locks that the message adds.
    pub fn read_times(
        &mut self,
        clock: &mut Clock,
        now: Now,
        (sender, nonce): (NodeKey, BootNonce),
        times: MessageTimes,
    ) -> HintsById {
        let channel = match times.hub_channel {
            Some(name) => self.find_named_hub_channel(sender, name),
            None => self.get_newest(sender.to_address()),
        };
        let current = channel.filter(|channel| {
            channel.peer().key == sender
                && channel.session.get_expected_echo().is_some_and(|(boot, _)| boot == nonce)
        });
        let Some(id) = current.map(|channel| channel.id) else { return HintsById::new() };
        let peer = (sender.to_address(), nonce);
        if let Some(reading) = times.reading.filter(|_| times.hub_channel.is_some()) {
            // Anybody can open many hub channels, so their ends have no vote on the time.
            clock.handle_reading(now.monotonic, peer, ClockReading { time: None, ..reading });
        } else if let Some(reading) = times.reading {
            clock.handle_reading(now.monotonic, peer, reading);
            // A peer that has not rebooted asks for no snapshot, and so gets no reading in the resume.
            self.touch(id).has_outdated_reading |= clock.is_ahead_of(now, reading);
        }
        let dates = times.locks.iter().map(|(_, date)| *date);
        let Some(timing) = times.timing else { return HintsById::new() };
        let deadlines = clock.handle_timing(now, peer, &timing, dates);
        let ranks = timing.ranks.into_iter().chain(std::iter::repeat(0));
        let lock_hints =
            deadlines.into_iter().zip(ranks).map(|(deadline, rank)| LockHints { deadline, rank });
        times.locks.into_iter().map(|(id, _)| id).zip(lock_hints).collect()
    }
}

/// The times in one message.
pub(crate) struct MessageTimes {
    /// The name of the hub channel that the message belongs to.
    hub_channel: Option<ChannelId>,
    reading: Option<ClockReading>,
    timing: Option<LockTiming>,
    /// The salted id and the date of each lock that `timing` describes.
    locks: Vec<(AttemptId, Timestamp)>,
}

impl MessageTimes {
    /// Removes the times from `message`. Returns `None` if it has none.
    pub fn take(message: &mut Message) -> Option<Self> {
        let hub_channel = message.get_hub_channel();
        let (update, reading) = match message {
            Message::Update { update, .. } | Message::HubUpdate { update, .. } => (update, None),
            Message::Handshake(Handshake { snapshot: Some(snapshot), clock, .. })
            | Message::HubHandshake(Handshake { snapshot: Some(snapshot), clock, .. }) => {
                (&mut snapshot.update, clock.take())
            }
            _ => return None,
        };
        let timing = update.timing.take();
        let locks = update.iter_added_locks().map(|it| (it.to_salted_id(), it.deadline)).collect();
        (reading.is_some() || timing.is_some()).then_some(Self {
            hub_channel,
            reading,
            timing,
            locks,
        })
    }
}
