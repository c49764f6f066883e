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
    /// Returns the end of the first `exchange_us` from `start` on in which two running nodes have
    /// a direct link, or [`Time::MAX`].
    pub fn find_direct_exchange(&self, nodes: [NodeId; 2], mut start: Time) -> Time {
        let exchange_us = self.header.exchange_us;
        let contacts =
            self.contacts.get(&sort_pair(nodes[0], nodes[1])).map_or(&[][..], Vec::as_slice);
        while let Some((contact_start, contact_end)) = find_interval(contacts, start) {
            start = find_clear_window(start.max(contact_start), exchange_us, |time| {
                nodes.map(|node| self.get_node(node)).into_iter().flat_map(move |node| {
                    node.find_stops(time).into_iter().chain([find_interval(&node.partitions, time)])
                })
            });
            if start.add_us(exchange_us) <= contact_end {
                return start.add_us(exchange_us);
            }
            start = start.max(contact_end);
        }
        Time::MAX
    }

    /// Returns the end of the first exchange on the channel of `nodes` from `start` on, or
    /// [`Time::MAX`].
    pub(crate) fn find_channel_exchange(&self, nodes: [NodeId; 2], start: Time) -> Time {
        let observed_end = self.find_channel(nodes[0], nodes[1]).map_or(Time::MAX, |channel| {
            let start = start.add_us(self.header.time_tolerance_us.saturating_mul(2));
            let version = channel.get_signed_version(start).saturating_add(EXCHANGE_VERSION_COUNT);
            channel.find_agreement_time(version, start)
        });
        observed_end.min(self.find_direct_exchange(nodes, start))
    }
}

/// Splits `changes` into those up to `time` and those after it.
fn split_changes(changes: &[VersionChange], time: Time) -> (&[VersionChange], &[VersionChange]) {
    changes.split_at(changes.partition_point(|change| change.time <= time))
}

impl Channel {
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
