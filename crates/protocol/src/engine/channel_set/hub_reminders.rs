//! Makes a funder call its hub, which resumes no idle channel by itself (H5a).

use std::time::Duration;

use meshpay_base::{Address, Instant};

use super::ChannelSet;
use crate::channel::{Channel, Transmission};
use crate::lock::ChannelId;

/// The first and the longest interval at which a funder repeats its update while a lock is open. A hub on an
/// old disk may not know of the lock, and resumes only when it is called.
const REMINDER_INTERVALS: [Duration; 2] = [Duration::from_secs(5), Duration::from_secs(3600)];

impl ChannelSet {
    /// Repeats the funder's update on the hub channel `id`. A hub that has rebooted answers with a resume.
    pub fn repeat_hub_update(&mut self, id: ChannelId) {
        if self[id].is_resumed && !self[id].expects_reply() {
            self.touch(id).request_transmission(Transmission::Update);
        }
    }

    /// Repeats the updates for the open locks at `hub`, which has come into reach.
    pub(super) fn remind_hub(&mut self, hub: Address) {
        let has_reminder = |it: &&Channel| it.get_hub().is_some_and(|it| it.reminder.is_some());
        let waiting = self.iter_hub_channels_with(hub).filter(has_reminder);
        for id in Vec::from_iter(waiting.map(|channel| channel.id)) {
            self.repeat_hub_update(id);
        }
    }

    /// Schedules the funder's reminder while channel `id` has an open lock, and sends it when it is due.
    pub(super) fn poll_hub_reminder(&mut self, now: Instant, id: ChannelId) {
        let channel = self.touch(id);
        let is_waiting = channel.is_funder_end()
            && !channel.is_closed()
            && channel.own_state().iter_open_locks().next().is_some();
        let Some(hub) = channel.get_hub_mut() else { return };
        let [first_interval, max_interval] = REMINDER_INTERVALS;
        match hub.reminder {
            _ if !is_waiting => hub.reminder = None,
            None => hub.reminder = Some((now + first_interval, first_interval)),
            Some((due_at, interval)) if due_at <= now => {
                let interval = (2 * interval).min(max_interval);
                hub.reminder = Some((now + interval, interval));
                self.repeat_hub_update(id);
            }
            Some(_) => {}
        }
    }
}
