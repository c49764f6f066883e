//! One device with its power, pause and clock state.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use meshpay_base::LinkId;
use meshpay_emulator::model::{DeviceCaps, Frame, Link, LinkEventKind, TrafficCounters};
use meshpay_emulator::time_queue::TimeQueue;
use meshpay_scenario::{Fault, FaultKind, NodeId, Scenario};

use super::cell::Envelope;
use super::device::Requests;
use super::ports::{PortChange, PortEvent, Ports};
use super::{
    Context, Device, Event, EventKind, Input, PERMANENT_US, clamp_fault, get_fault_end_us,
};

/// The most frame bytes that wait for a paused node.
const MAX_HELD_FRAME_BYTES: usize = 64 * 1024;

/// The delay of a timeout whose deadline the previous timeout left in the past.
const STUCK_TIMER_DELAY_US: i64 = 1000;

/// What hosts produced in an epoch, for the thread of the driver.
pub(super) struct Outputs<R> {
    pub events: Vec<Event<R>>,
    /// The frames of a scenario with device caps.
    pub frames: Vec<(Arc<Link>, Frame)>,
    /// The time, the node, and whether its radio is on from then.
    pub radio_changes: Vec<(i64, NodeId, bool)>,
    pub injected_faults: Vec<Fault>,
}

impl<R> Outputs<R> {
    pub fn new() -> Self {
        Self {
            events: Vec::new(),
            frames: Vec::new(),
            radio_changes: Vec::new(),
            injected_faults: Vec::new(),
        }
    }

    pub fn append(&mut self, other: &mut Self) {
        self.events.append(&mut other.events);
        self.frames.append(&mut other.frames);
        self.radio_changes.append(&mut other.radio_changes);
        self.injected_faults.append(&mut other.injected_faults);
    }
}

/// What a host gets from the driver or from a neighbor.
pub(super) enum Message<C> {
    Action(Action<C>),
    ChangePort(PortChange),
    /// The link may have an event.
    PollLink(LinkId),
}

/// Something scheduled for one node, other than a timeout or a link event.
pub(super) enum Action<C> {
    FirstBoot,
    Command(C),
    /// A command from the device itself, valid in one boot.
    OwnCommand {
        command: C,
        boot_index: u32,
    },
    StartFault(Fault),
    /// The rest of a fault that started before the engine did. It has no event.
    ContinueFault(Fault),
    EndFault(FaultKind),
}

/// The buffers and counters of one thread.
pub(super) struct Workspace<D: Device> {
    pub window_end_us: i64,
    pub has_device_caps: bool,
    pub outputs: Outputs<D::Report>,
    /// What the last host sent to its neighbors.
    pub envelopes: Vec<Envelope<D::Command>>,
    pub counters: TrafficCounters,
    pub busy_duration: Duration,
    pub task_count: u64,
    storm_end_us: i64,
    port_events: Vec<(i64, PortEvent)>,
    requests: Requests<D::Command>,
}

impl<D: Device> Workspace<D> {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            window_end_us: i64::MIN,
            has_device_caps: DeviceCaps::is_needed(scenario),
            outputs: Outputs::new(),
            envelopes: Vec::new(),
            counters: TrafficCounters::new(scenario),
            busy_duration: Duration::ZERO,
            task_count: 0,
            storm_end_us: scenario.settings.duration_us.cast_signed(),
            port_events: Vec::new(),
            requests: Requests::default(),
        }
    }
}

pub(super) struct Host<D: Device> {
    pub device: D,
    node: NodeId,
    ports: Ports,
    /// By time, and then with the start of a fault first, so that touching faults merge.
    actions: TimeQueue<(i64, bool), Action<D::Command>>,
    /// The time of the first input.
    next_us: i64,
    is_radio_enabled: bool,
    has_process: bool,
    power_fault_count: u32,
    /// The pauses and suspends that hold.
    pause_count: u32,
    suspend_count: u32,
    suspend_start_us: i64,
    skew_us: i64,
    boot_index: u32,
    /// The true time at which the device's clock read 0.
    boot_us: i64,
    deadline_us: i64,
    /// The time of this host's first wakeup in its cell, and of its others, latest first.
    wakeup_us: i64,
    later_wakeups_us: Vec<i64>,
    /// The topology learns of an injected power loss after the window, so the window's remaining
    /// links belong to the previous boot.
    has_stale_links: bool,
    held_inputs: VecDeque<Input<D::Command>>,
    held_frame_bytes: usize,
}

impl<D: Device> Host<D> {
    pub fn new(node: NodeId, device: D) -> Self {
        Self {
            device,
            node,
            ports: Ports::new(node),
            actions: TimeQueue::default(),
            next_us: i64::MAX,
            is_radio_enabled: true,
            has_process: false,
            power_fault_count: 0,
            pause_count: 0,
            suspend_count: 0,
            suspend_start_us: 0,
            skew_us: 0,
            boot_index: 0,
            boot_us: 0,
            deadline_us: i64::MAX,
            wakeup_us: i64::MAX,
            later_wakeups_us: Vec::new(),
            has_stale_links: false,
            held_inputs: VecDeque::new(),
            held_frame_bytes: 0,
        }
    }

    pub fn receive_message(&mut self, time_us: i64, message: Message<D::Command>) {
        match message {
            Message::Action(action) => self.schedule_action(time_us, action),
            Message::ChangePort(change) => self.ports.schedule_change(time_us, change),
            Message::PollLink(id) => self.ports.schedule_poll(time_us, id),
        }
        self.next_us = self.next_us.min(time_us);
    }

    /// Returns the time of a wakeup that the cell must add. One that is too early or too late stays
    /// queued, so an input that is postponed, or that follows an earlier one, costs nothing.
    pub fn request_wakeup(&mut self) -> Option<i64> {
        (self.next_us < self.wakeup_us).then(|| {
            self.later_wakeups_us.push(std::mem::replace(&mut self.wakeup_us, self.next_us));
            self.wakeup_us
        })
    }

    /// Consumes the first wakeup, and runs the inputs up to the end of the window. At one instant a
    /// device gets its actions, then its timeout, then its link events.
    pub fn run_window(&mut self, workspace: &mut Workspace<D>) {
        self.wakeup_us = self.later_wakeups_us.pop().unwrap_or(i64::MAX);
        let end_us = workspace.window_end_us;
        if self.next_us > end_us {
            return;
        }
        let mut events = std::mem::take(&mut workspace.port_events);
        self.ports.take_events(end_us, &mut events, &mut workspace.counters);
        for (time_us, event) in events.drain(..) {
            self.run_agenda(workspace, time_us);
            self.handle_port_event(workspace, time_us, event);
        }
        workspace.port_events = events;
        self.run_agenda(workspace, end_us);
        self.has_stale_links = false;
        let action_us = self.actions.peek_key().map_or(i64::MAX, |(time_us, _)| time_us);
        self.next_us = action_us.min(self.get_timeout_us()).min(self.ports.get_next_us());
    }

    fn schedule_action(&mut self, time_us: i64, action: Action<D::Command>) {
        self.actions.push((time_us, !matches!(action, Action::StartFault(_))), action);
    }

    fn get_timeout_us(&self) -> i64 {
        if self.is_active() { self.deadline_us } else { i64::MAX }
    }

    fn run_agenda(&mut self, workspace: &mut Workspace<D>, until_us: i64) {
        loop {
            let timeout_us = self.get_timeout_us();
            if let Some(((time_us, _), action)) =
                self.actions.pop_until((until_us.min(timeout_us), true))
            {
                self.handle_action(workspace, time_us, action);
            } else if timeout_us <= until_us {
                self.run_device(workspace, timeout_us, Input::Timeout);
            } else {
                return;
            }
        }
    }

    fn handle_port_event(&mut self, workspace: &mut Workspace<D>, time_us: i64, event: PortEvent) {
        // The topology has not yet learned that the device's power or radio is off.
        if let PortEvent::Change(PortChange::Up(link)) = &event
            && (self.has_stale_links || !self.has_process || !self.is_radio_enabled)
        {
            return link.lock().cut(workspace.window_end_us);
        }
        let Some((link, kind)) = self.ports.apply_event(event, &mut workspace.counters) else {
            return;
        };
        if let (LinkEventKind::Frame(bytes), 1..) = (&kind, self.pause_count) {
            if self.held_frame_bytes + bytes.len() > MAX_HELD_FRAME_BYTES {
                return;
            }
            self.held_frame_bytes += bytes.len();
        }
        self.offer_input(workspace, time_us, Input::Link(link, kind));
    }

    fn handle_action(
        &mut self,
        workspace: &mut Workspace<D>,
        time_us: i64,
        action: Action<D::Command>,
    ) {
        match action {
            Action::FirstBoot if self.power_fault_count > 0 => {}
            Action::FirstBoot => self.boot_device(workspace, time_us),
            Action::OwnCommand { boot_index, .. } if boot_index != self.boot_index => {}
            Action::Command(command) | Action::OwnCommand { command, .. } => {
                self.offer_input(workspace, time_us, Input::Command(command));
            }
            Action::StartFault(fault) => self.start_fault(workspace, time_us, fault),
            Action::ContinueFault(fault) => self.apply_fault(workspace, time_us, fault),
            Action::EndFault(kind) => self.end_fault(workspace, time_us, kind),
        }
    }

    fn is_active(&self) -> bool {
        self.has_process && self.pause_count == 0
    }

    fn offer_input(
        &mut self,
        workspace: &mut Workspace<D>,
        time_us: i64,
        input: Input<D::Command>,
    ) {
        if self.is_active() {
            self.run_device(workspace, time_us, input);
        } else if self.has_process {
            self.held_inputs.push_back(input);
        }
    }

    fn boot_device(&mut self, workspace: &mut Workspace<D>, time_us: i64) {
        self.has_process = true;
        self.boot_us = time_us;
        self.offer_input(workspace, time_us, Input::PowerOn);
    }

    /// Starts a `fault` that has passed [`clamp_fault`].
    fn start_fault(&mut self, workspace: &mut Workspace<D>, time_us: i64, fault: Fault) {
        workspace.outputs.events.push(Event {
            time_us,
            node: self.node,
            kind: EventKind::Fault(fault),
        });
        self.apply_fault(workspace, time_us, fault);
    }

    fn apply_fault(&mut self, workspace: &mut Workspace<D>, time_us: i64, fault: Fault) {
        if fault.duration_us != PERMANENT_US {
            let end_us = get_fault_end_us(&fault);
            self.schedule_action(end_us, Action::EndFault(fault.kind));
        }
        match fault.kind {
            FaultKind::Attack(_) => self.offer_input(workspace, time_us, Input::Timeout),
            FaultKind::Pause => self.pause_count += 1,
            FaultKind::Suspend => {
                if self.suspend_count == 0 {
                    self.suspend_start_us = time_us;
                    self.offer_input(workspace, time_us, Input::Suspend);
                }
                self.suspend_count += 1;
                self.pause_count += 1;
            }
            FaultKind::ClockSkew { offset_us } => {
                self.skew_us = self.skew_us.wrapping_add(offset_us)
            }
            FaultKind::Reboot | FaultKind::StaleDisk { .. } | FaultKind::EmptyDisk => {
                self.power_fault_count += 1;
                self.has_process = false;
                self.boot_index += 1;
                self.ports.clear();
                self.held_inputs.clear();
                self.held_frame_bytes = 0;
                self.run_device(workspace, time_us, Input::PowerLoss(fault));
            }
        }
    }

    fn end_fault(&mut self, workspace: &mut Workspace<D>, time_us: i64, kind: FaultKind) {
        match kind {
            FaultKind::Suspend => {
                self.suspend_count -= 1;
                if self.suspend_count == 0 && !self.device.is_suspend_counted() {
                    let stopped_us = time_us - self.suspend_start_us.max(self.boot_us);
                    self.boot_us += stopped_us;
                    self.deadline_us = self.deadline_us.saturating_add(stopped_us);
                }
                if self.suspend_count == 0 {
                    self.offer_input(workspace, time_us, Input::Resume);
                }
                self.end_fault(workspace, time_us, FaultKind::Pause);
            }
            FaultKind::Attack(_) => {}
            FaultKind::Pause => {
                self.pause_count -= 1;
                self.release_inputs(workspace, time_us);
            }
            FaultKind::ClockSkew { offset_us } => {
                self.skew_us = self.skew_us.wrapping_sub(offset_us)
            }
            FaultKind::Reboot | FaultKind::StaleDisk { .. } | FaultKind::EmptyDisk => {
                self.power_fault_count -= 1;
                if self.power_fault_count == 0 {
                    let event = Event { time_us, node: self.node, kind: EventKind::Restart };
                    workspace.outputs.events.push(event);
                    self.boot_device(workspace, time_us);
                }
            }
        }
    }

    fn release_inputs(&mut self, workspace: &mut Workspace<D>, time_us: i64) {
        while self.is_active() {
            let Some(input) = self.held_inputs.pop_front() else {
                self.deadline_us = self.deadline_us.max(time_us);
                return;
            };
            if let Input::Link(_, LinkEventKind::Frame(bytes)) = &input {
                self.held_frame_bytes -= bytes.len();
            }
            self.run_device(workspace, time_us, input);
        }
    }

    fn run_device(&mut self, workspace: &mut Workspace<D>, time_us: i64, input: Input<D::Command>) {
        let is_timeout = matches!(input, Input::Timeout);
        let mut context = Context {
            node: self.node,
            time_us,
            boot_us: self.boot_us,
            skew_us: self.skew_us,
            events: &mut workspace.outputs.events,
            requests: &mut workspace.requests,
        };
        self.device.handle_input(&mut context, input);
        let deadline = if self.has_process { self.device.get_next_deadline() } else { None };
        self.deadline_us = match deadline.map(|due| self.boot_us.saturating_add_unsigned(due.0)) {
            Some(due_us) if due_us <= time_us && is_timeout => time_us + STUCK_TIMER_DELAY_US,
            Some(due_us) => due_us.max(time_us),
            None => i64::MAX,
        };
        self.apply_requests(workspace, time_us);
    }

    fn apply_requests(&mut self, workspace: &mut Workspace<D>, time_us: i64) {
        let mut frames = std::mem::take(&mut workspace.requests.frames);
        frames.drain(..).for_each(|frame| self.ports.send_frame(time_us, frame, workspace));
        workspace.requests.frames = frames;
        for (due_us, command) in workspace.requests.commands.drain(..) {
            self.schedule_action(
                due_us,
                Action::OwnCommand { command, boot_index: self.boot_index },
            );
        }
        for is_enabled in workspace.requests.radio_changes.drain(..) {
            self.is_radio_enabled = is_enabled;
            if !is_enabled {
                // A neighbor may already have received what was serialized earlier in the window.
                self.ports.cut_links(workspace.window_end_us);
            }
            workspace.outputs.radio_changes.push((time_us, self.node, is_enabled));
        }
        for fault in std::mem::take(&mut workspace.requests.faults) {
            let Some(fault) = clamp_fault(fault, time_us, workspace.storm_end_us) else { continue };
            workspace.outputs.injected_faults.push(fault);
            self.has_stale_links |= fault.kind.is_power_loss();
            self.start_fault(workspace, time_us, fault);
        }
    }
}
