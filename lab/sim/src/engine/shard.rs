//! A group of hosts that one thread runs through a window.

use std::cmp::Reverse;

use meshpay_emulator::model::LinkEvent;
use meshpay_scenario::NodeId;

use super::Device;
use super::host::{Action, Agenda, Host, Outputs};

/// The hosts whose node ids are congruent modulo the shard count.
pub(super) struct Shard<D: Device> {
    hosts: Vec<Host<D>>,
    shard_count: usize,
    agenda: Agenda<D>,
    link_events: Vec<LinkEvent>,
}

impl<D: Device> Shard<D> {
    pub fn new(shard_count: usize, storm_end_us: i64) -> Self {
        let agenda = Agenda::new(storm_end_us);
        Self { hosts: Vec::new(), shard_count, agenda, link_events: Vec::new() }
    }

    /// Hosts must be added in order of their node ids.
    pub fn add_host(&mut self, boot_us: i64, host: Host<D>) {
        self.agenda.actions.push(boot_us, (host.node, Action::FirstBoot));
        self.hosts.push(host);
    }

    pub fn get_device(&mut self, node: NodeId) -> &mut D {
        &mut self.hosts[node as usize / self.shard_count].device
    }

    /// Takes the inputs of the window that ends at `end_us`, and leaves both vectors empty.
    pub fn start_window(
        &mut self,
        end_us: i64,
        link_events: &mut Vec<LinkEvent>,
        actions: &mut Vec<(i64, NodeId, Action<D::Command>)>,
    ) {
        self.agenda.window_end_us = end_us;
        self.agenda.window_index += 1;
        std::mem::swap(&mut self.link_events, link_events);
        for (time_us, node, action) in actions.drain(..) {
            self.agenda.actions.push(time_us, (node, action));
        }
    }

    /// Runs what remains of the window. At one instant a node gets its actions, then its timeout,
    /// then its link events, whichever other nodes share the shard.
    pub fn run_window(&mut self) {
        let mut link_events = std::mem::take(&mut self.link_events);
        for event in link_events.drain(..) {
            self.run_agenda(event.time_us);
            let host = &mut self.hosts[event.node as usize / self.shard_count];
            host.handle_link_event(&mut self.agenda, event);
        }
        self.link_events = link_events;
        self.run_agenda(self.agenda.window_end_us);
    }

    /// Completes the window, moves its outputs to `outputs` and returns the time of the next input.
    pub fn finish_window(&mut self, outputs: &mut Outputs<D::Report>) -> i64 {
        self.run_window();
        outputs.frames.append(&mut self.agenda.outputs.frames);
        outputs.radio_changes.append(&mut self.agenda.outputs.radio_changes);
        outputs.events.append(&mut self.agenda.outputs.events);
        self.get_next_timer_us().min(self.agenda.actions.peek_key().unwrap_or(i64::MAX))
    }

    fn get_next_timer_us(&self) -> i64 {
        self.agenda.timers.peek().map_or(i64::MAX, |Reverse((time_us, _))| *time_us)
    }

    fn run_agenda(&mut self, until_us: i64) {
        loop {
            let timer_us = self.get_next_timer_us();
            if let Some((time_us, (node, action))) =
                self.agenda.actions.pop_until(until_us.min(timer_us))
            {
                let host = &mut self.hosts[node as usize / self.shard_count];
                host.handle_action(&mut self.agenda, time_us, action);
            } else if timer_us <= until_us
                && let Some(Reverse((_, node))) = self.agenda.timers.pop()
            {
                let host = &mut self.hosts[node as usize / self.shard_count];
                host.handle_timer(&mut self.agenda, timer_us);
            } else {
                return;
            }
        }
    }
}
