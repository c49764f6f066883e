//! When two nodes have had an exchange. Only evidence that leaves no doubt counts: a direct contact
//! that is long enough, or several completed channel versions.

use meshpay_history::{NodeId, Time};

use crate::run::{find_interval, sort_pair};
use crate::states::VersionChange;
use crate::{Channel, Run};

/// How many versions past the newest signed one prove an exchange on a channel, by whatever route.
/// One carries the resolution, one may be the marker of rule S5, and one is slack for an operation
/// that was queued behind a commit.
const EXCHANGE_VERSION_COUNT: u64 = 3;

/// Returns the start of the first `duration_us` from `start` on that no interruption overlaps.
/// `find_interruptions` returns, of each kind, the first one that ends after the given time.
pub(crate) fn find_clear_window<I: IntoIterator<Item = Option<(Time, Time)>>>(
    mut start: Time,
    duration_us: u64,
    find_interruptions: impl Fn(Time) -> I,
) -> Time {
    loop {
        let interruptions = find_interruptions(start).into_iter().flatten();
        let overlapping = interruptions.filter(|&(other, _)| other <= start.add_us(duration_us));
        match overlapping.map(|(_, end)| end).max() {
            Some(end) => start = end,
            None => return start,
        }
    }
}

impl Run {
    /// Returns the end of the first direct exchange of two nodes from `start` on, or
    /// [`Time::MAX`].
    pub fn find_direct_exchange(&self, nodes: [NodeId; 2], start: Time) -> Time {
        self.find_exchange_window(nodes, start).map_or(Time::MAX, |(_, end)| end)
    }

    /// Returns the first interval from `start` on in which two running nodes have a direct link
    /// for as long as an exchange may take.
    pub(crate) fn find_exchange_window(
        &self,
        nodes: [NodeId; 2],
        mut start: Time,
    ) -> Option<(Time, Time)> {
        let contacts = self.contacts.get(&sort_pair(nodes[0], nodes[1]))?;
        loop {
            let (contact_start, contact_end) = find_interval(contacts, start)?;
            start = start.max(contact_start);
            let duration_us = self.compute_exchange_us(nodes, start);
            let clear_start = find_clear_window(start, duration_us, |time| {
                nodes.map(|node| self.get_node(node)).into_iter().flat_map(move |node| {
                    let without_links = [&node.partitions, &node.radio_off_intervals];
                    (node.find_stops(time).into_iter())
                        .chain(without_links.map(|intervals| find_interval(intervals, time)))
                })
            });
            let end = start.add_us(duration_us);
            if clear_start == start && end <= contact_end {
                return Some((start, end));
            }
            start = if clear_start == start { contact_end } else { clear_start };
        }
    }

    /// As [`find_exchange_window`](Self::find_exchange_window), for the ends of `channel`. An end of a hub channel
    /// can exchange nothing unless its own hop shows the funding lock open.
    pub(crate) fn find_channel_window(
        &self,
        channel: &Channel,
        mut start: Time,
    ) -> Option<(Time, Time)> {
        loop {
            let window = self.find_exchange_window(channel.nodes, start)?;
            start = window.0;
            for end in channel.ends.iter().filter(|_| channel.reservation_index.is_some()) {
                // The first interval that outlasts the window.
                start = start.max(find_interval(&end.loaded_intervals, window.1)?.0);
            }
            if start == window.0 {
                return Some(window);
            }
        }
    }

    /// Returns how long an exchange from `start` on may take. The messages of every lock that
    /// either node holds meanwhile may share its link.
    fn compute_exchange_us(&self, nodes: [NodeId; 2], start: Time) -> u64 {
        let end = start.add_us(self.header.exchange_us);
        let lock_count: usize =
            nodes.iter().map(|&node| self.get_node(node).count_locks(start, end)).sum();
        let queue_us = self.header.exchange_us_per_lock.saturating_mul(lock_count as u64);
        self.header.exchange_us.saturating_add(queue_us)
    }

    /// Returns the end of the first `signing_us` from `start` on in which `node` runs and
    /// could sign a list on `channel`, but signs none; or [`Time::MAX`].
    pub(crate) fn find_missed_signing(
        &self,
        node: NodeId,
        channel: &Channel,
        mut start: Time,
    ) -> Time {
        let idle_intervals = &channel.ends[channel.get_side(node)].idle_intervals;
        let duration_us = self.header.signing_us;
        while let Some((idle_start, idle_end)) = find_interval(idle_intervals, start) {
            start = find_clear_window(start.max(idle_start), duration_us, |time| {
                self.get_node(node).find_stops(time)
            });
            if start.add_us(duration_us) <= idle_end {
                return channel.discard_after_close(start.add_us(duration_us));
            }
            start = start.max(idle_end);
        }
        Time::MAX
    }

    /// Returns the end of the first exchange on the ledger's channel of `nodes` from `start` on, or
    /// [`Time::MAX`]. Without such a channel it is their first direct exchange.
    pub(crate) fn find_pair_exchange(&self, nodes: [NodeId; 2], start: Time) -> Time {
        match self.find_channel(nodes[0], nodes[1]) {
            Some(channel) => self.find_channel_exchange(channel, start),
            None => self.find_direct_exchange(nodes, start),
        }
    }

    /// Returns the end of the first exchange on `channel` from `start` on, or [`Time::MAX`].
    pub(crate) fn find_channel_exchange(&self, channel: &Channel, start: Time) -> Time {
        let direct_end = self.find_channel_window(channel, start).map_or(Time::MAX, |(_, end)| end);
        let start = start.add_us(self.header.time_tolerance_us.saturating_mul(2));
        let version = channel.get_signed_version(start).saturating_add(EXCHANGE_VERSION_COUNT);
        channel.discard_after_close(channel.find_agreement_time(version, start).min(direct_end))
    }
}

/// Splits `changes` into those up to `time` and those after it.
fn split_changes(changes: &[VersionChange], time: Time) -> (&[VersionChange], &[VersionChange]) {
    changes.split_at(changes.partition_point(|change| change.time <= time))
}

impl Channel {
    /// Returns `time`, or [`Time::MAX`] if a unilateral close had begun or a hub channel had ended by then.
    fn discard_after_close(&self, time: Time) -> Time {
        let is_closed =
            self.forced_close_time.is_some_and(|it| it <= time) || self.end_time <= time;
        if is_closed { Time::MAX } else { time }
    }

    /// Returns the highest version that either end holds, or has signed a list for, at `time`.
    pub(crate) fn get_signed_version(&self, time: Time) -> u64 {
        let changes =
            self.ends.iter().filter_map(|end| split_changes(&end.versions, time).0.last());
        changes.map(|change| change.signed_version).max().unwrap_or(0)
    }

    /// Returns the first time from `start` on by which both ends have held `version` or a higher
    /// one, or [`Time::MAX`].
    pub(crate) fn find_agreement_time(&self, version: u64, start: Time) -> Time {
        let end_times = self.ends.iter().map(|end| {
            let (earlier, later) = split_changes(&end.versions, start);
            if earlier.last().map_or(0, |change| change.version) >= version {
                return start;
            }
            later
                .iter()
                .find(|change| change.version >= version)
                .map_or(Time::MAX, |change| change.time)
        });
        end_times.max().unwrap_or(start)
    }
}
