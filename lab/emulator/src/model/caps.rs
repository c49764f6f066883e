//! The devices' rate caps.
//!
//! A device's cap is a second queue, for its sent and received bits. Each link has one frame at a
//! time in it, so the links take turns. That couples all links without a delay, so the frames of a
//! scenario with caps must be sent in time order.

use std::sync::Arc;

use meshpay_scenario::Scenario;

use super::link::{Frame, Link, SendError};
use super::traffic::TrafficCounters;
use crate::time_queue::TimeQueue;

/// The queues of all devices.
pub struct DeviceCaps {
    /// Per node and radio, when the cap has covered every frame serialized so far.
    idle_times_us: Vec<[i64; 2]>,
    /// When the first waiting frame of a link joins its devices' queues.
    turns: TimeQueue<i64, Arc<Link>>,
}

impl DeviceCaps {
    /// Returns idle queues for the nodes of `scenario`.
    pub fn new(scenario: &Scenario) -> Self {
        Self { idle_times_us: vec![[0; 2]; scenario.nodes.len()], turns: TimeQueue::default() }
    }

    /// Returns whether a radio of `scenario` has a cap.
    pub fn is_needed(scenario: &Scenario) -> bool {
        scenario.settings.list_radios().iter().any(|radio| radio.device_rate_bps.is_some())
    }

    /// Queues `frame` on `link`, which need not have a cap.
    pub fn send_frame(
        &mut self,
        link: &Arc<Link>,
        frame: Frame,
        counters: &mut TrafficCounters,
    ) -> Result<(), SendError> {
        let (mut transmitter, now_us) = (link.lock(), frame.time_us);
        let has_turn_scheduled = transmitter.get_next_turn_us().is_some();
        transmitter.send_frame(frame, counters)?;
        drop(transmitter);
        if !has_turn_scheduled {
            self.run_turn(now_us, link, counters);
        }
        Ok(())
    }

    /// Returns the time of the next turn.
    pub fn get_next_deadline(&self) -> Option<i64> {
        self.turns.peek_key()
    }

    /// Runs the next turn at or before `until_us`. Returns its link, which may have new events.
    pub fn take_turn(
        &mut self,
        until_us: i64,
        counters: &mut TrafficCounters,
    ) -> Option<Arc<Link>> {
        let (time_us, link) = self.turns.pop_until(until_us)?;
        self.run_turn(time_us, &link, counters);
        Some(link)
    }

    fn run_turn(&mut self, now_us: i64, link: &Arc<Link>, counters: &mut TrafficCounters) {
        let mut transmitter = link.lock();
        if transmitter.get_next_turn_us().is_some_and(|turn_us| turn_us <= now_us) {
            transmitter.serialize_waiting_frame(counters, |end, start_us, airtime_us| {
                let idle_us = &mut self.idle_times_us[link.nodes[end] as usize][link.radio_index];
                *idle_us = start_us.max(*idle_us) + airtime_us;
                *idle_us
            });
        }
        if let Some(turn_us) = transmitter.get_next_turn_us() {
            self.turns.push(turn_us, Arc::clone(link));
        }
    }
}
