//! One device with its power, pause and clock state.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use meshpay_base::LinkId;
use meshpay_emulator::model::{LinkEvent, LinkEventKind};
use meshpay_emulator::time_queue::TimeQueue;
use meshpay_scenario::{Fault, FaultKind, NodeId};

use super::{Context, Device, Event, EventKind, Input, PERMANENT_US};

/// The most frame bytes that wait for a paused node.
const MAX_HELD_FRAME_BYTES: usize = 64 * 1024;

/// The delay of a timeout whose deadline the previous timeout left in the past.
const STUCK_TIMER_DELAY_US: i64 = 1000;

pub(super) struct SentFrame {
    pub time_us: i64,
    pub node: NodeId,
    pub link: LinkId,
    pub bytes: Vec<u8>,
    pub payment_byte_count: u32,
}

/// What devices produced in a window.
pub(super) struct Outputs<R> {
    pub frames: Vec<SentFrame>,
    pub events: Vec<Event<R>>,
    /// The time, the node, and whether its radio is on from then.
    pub radio_changes: Vec<(i64, NodeId, bool)>,
}

impl<R> Default for Outputs<R> {
    fn default() -> Self {
        Self { frames: Vec::new(), events: Vec::new(), radio_changes: Vec::new() }
    }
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
    EndFault(FaultKind),
}

/// The queues and buffers that the hosts of one shard share.
pub(super) struct Agenda<D: Device> {
    pub actions: TimeQueue<i64, (NodeId, Action<D::Command>)>,
    pub timers: BinaryHeap<Reverse<(i64, NodeId)>>,
    pub outputs: Outputs<D::Report>,
    pub window_end_us: i64,
    /// Counts the shard's windows from 1.
    pub window_index: u64,
    storm_end_us: i64,
    new_commands: Vec<(i64, D::Command)>,
    new_faults: Vec<Fault>,
}

impl<D: Device> Agenda<D> {
    pub fn new(storm_end_us: i64) -> Self {
        Self {
            actions: TimeQueue::default(),
            timers: BinaryHeap::new(),
            outputs: Outputs::default(),
            window_end_us: i64::MIN,
            window_index: 0,
            storm_end_us,
            new_commands: Vec::new(),
            new_faults: Vec::new(),
        }
    }
}

pub(super) struct Host<D: Device> {
    pub device: D,
    pub node: NodeId,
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
    /// The time of this host's first entry in `Agenda::timers`, and of its others, latest first.
    timer_us: i64,
    later_timers_us: Vec<i64>,
    /// The link model learns of a power change after the window, so the remaining link events
    /// of the window with this index belong to the previous boot.
    power_loss_window_index: u64,
    held_inputs: VecDeque<Input<D::Command>>,
    held_frame_bytes: usize,
}

impl<D: Device> Host<D> {
    pub fn new(node: NodeId, device: D) -> Self {
        Self {
            device,
            node,
            has_process: false,
            power_fault_count: 0,
            pause_count: 0,
            suspend_count: 0,
            suspend_start_us: 0,
            skew_us: 0,
            boot_index: 0,
            boot_us: 0,
            deadline_us: i64::MAX,
            timer_us: i64::MAX,
            later_timers_us: Vec::new(),
            power_loss_window_index: 0,
            held_inputs: VecDeque::new(),
            held_frame_bytes: 0,
        }
    }

    pub fn handle_link_event(&mut self, agenda: &mut Agenda<D>, event: LinkEvent) {
        if agenda.window_index == self.power_loss_window_index {
            return;
        }
        if let (LinkEventKind::Frame(bytes), 1..) = (&event.kind, self.pause_count) {
            if self.held_frame_bytes + bytes.len() > MAX_HELD_FRAME_BYTES {
                return;
            }
            self.held_frame_bytes += bytes.len();
        }
        self.offer_input(agenda, event.time_us, Input::Link(event.link, event.kind));
    }

    pub fn handle_timer(&mut self, agenda: &mut Agenda<D>, time_us: i64) {
        self.timer_us = self.later_timers_us.pop().unwrap_or(i64::MAX);
        if self.deadline_us > time_us {
            self.arm_timer(agenda);
        } else if self.is_active() {
            self.run_device(agenda, time_us, Input::Timeout);
        }
    }

    pub fn handle_action(
        &mut self,
        agenda: &mut Agenda<D>,
        time_us: i64,
        action: Action<D::Command>,
    ) {
        match action {
            Action::FirstBoot => self.boot_device(agenda, time_us),
            Action::OwnCommand { boot_index, .. } if boot_index != self.boot_index => {}
            Action::Command(command) | Action::OwnCommand { command, .. } => {
                self.offer_input(agenda, time_us, Input::Command(command));
            }
            Action::StartFault(fault) => self.start_fault(agenda, time_us, fault),
            Action::EndFault(kind) => self.end_fault(agenda, time_us, kind),
        }
    }

    fn is_active(&self) -> bool {
        self.has_process && self.pause_count == 0
    }

    fn offer_input(&mut self, agenda: &mut Agenda<D>, time_us: i64, input: Input<D::Command>) {
        if self.is_active() {
            self.run_device(agenda, time_us, input);
        } else if self.has_process {
            self.held_inputs.push_back(input);
        }
    }

    fn boot_device(&mut self, agenda: &mut Agenda<D>, time_us: i64) {
        self.has_process = true;
        self.boot_us = time_us;
        self.offer_input(agenda, time_us, Input::PowerOn);
    }

    fn start_fault(&mut self, agenda: &mut Agenda<D>, time_us: i64, mut fault: Fault) {
        if time_us >= agenda.storm_end_us {
            return;
        }
        fault.time_us = time_us.unsigned_abs();
        if fault.duration_us != PERMANENT_US {
            let remaining_us = (agenda.storm_end_us - time_us).unsigned_abs();
            fault.duration_us = fault.duration_us.min(remaining_us);
            let end_us = time_us + fault.duration_us.max(1).cast_signed();
            agenda.actions.push(end_us, (self.node, Action::EndFault(fault.kind)));
        }
        agenda.outputs.events.push(Event {
            time_us,
            node: self.node,
            kind: EventKind::Fault(fault),
        });
        match fault.kind {
            FaultKind::Attack(_) => self.offer_input(agenda, time_us, Input::Timeout),
            FaultKind::Pause => self.pause_count += 1,
            FaultKind::Suspend => {
                if self.suspend_count == 0 {
                    self.suspend_start_us = time_us;
                    self.offer_input(agenda, time_us, Input::Suspend);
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
                self.power_loss_window_index = agenda.window_index;
                self.held_inputs.clear();
                self.held_frame_bytes = 0;
                self.run_device(agenda, time_us, Input::PowerLoss(fault));
            }
        }
    }

    fn end_fault(&mut self, agenda: &mut Agenda<D>, time_us: i64, kind: FaultKind) {
        match kind {
            FaultKind::Suspend => {
                self.suspend_count -= 1;
                if self.suspend_count == 0 && !self.device.is_suspend_counted() {
                    let stopped_us = time_us - self.suspend_start_us.max(self.boot_us);
                    self.boot_us += stopped_us;
                    self.deadline_us = self.deadline_us.saturating_add(stopped_us);
                }
                if self.suspend_count == 0 {
                    self.offer_input(agenda, time_us, Input::Resume);
                }
                self.end_fault(agenda, time_us, FaultKind::Pause);
            }
            FaultKind::Attack(_) => {}
            FaultKind::Pause => {
                self.pause_count -= 1;
                self.release_inputs(agenda, time_us);
            }
            FaultKind::ClockSkew { offset_us } => {
                self.skew_us = self.skew_us.wrapping_sub(offset_us)
            }
            FaultKind::Reboot | FaultKind::StaleDisk { .. } | FaultKind::EmptyDisk => {
                self.power_fault_count -= 1;
                if self.power_fault_count == 0 {
                    let event = Event { time_us, node: self.node, kind: EventKind::Restart };
                    agenda.outputs.events.push(event);
                    self.boot_device(agenda, time_us);
                }
            }
        }
    }

    fn release_inputs(&mut self, agenda: &mut Agenda<D>, time_us: i64) {
        while self.is_active() {
            let Some(input) = self.held_inputs.pop_front() else {
                self.deadline_us = self.deadline_us.max(time_us);
                return self.arm_timer(agenda);
            };
            if let Input::Link(_, LinkEventKind::Frame(bytes)) = &input {
                self.held_frame_bytes -= bytes.len();
            }
            self.run_device(agenda, time_us, input);
        }
    }

    fn run_device(&mut self, agenda: &mut Agenda<D>, time_us: i64, input: Input<D::Command>) {
        let is_timeout = matches!(input, Input::Timeout);
        let mut context = Context {
            node: self.node,
            time_us,
            boot_us: self.boot_us,
            skew_us: self.skew_us,
            outputs: &mut agenda.outputs,
            commands: &mut agenda.new_commands,
            faults: &mut agenda.new_faults,
        };
        self.device.handle_input(&mut context, input);
        for (due_us, command) in agenda.new_commands.drain(..) {
            let action = Action::OwnCommand { command, boot_index: self.boot_index };
            agenda.actions.push(due_us, (self.node, action));
        }
        let deadline = if self.has_process { self.device.get_next_deadline() } else { None };
        self.deadline_us = match deadline.map(|due| self.boot_us.saturating_add_unsigned(due.0)) {
            Some(due_us) if due_us <= time_us && is_timeout => time_us + STUCK_TIMER_DELAY_US,
            Some(due_us) => due_us.max(time_us),
            None => i64::MAX,
        };
        self.arm_timer(agenda);
        for fault in std::mem::take(&mut agenda.new_faults) {
            self.start_fault(agenda, time_us, fault);
        }
    }

    /// A timer that is too early stays queued and is armed again when it fires, so postponing a
    /// deadline costs nothing. One that is too late stays queued for when the deadline returns to it.
    fn arm_timer(&mut self, agenda: &mut Agenda<D>) {
        if self.deadline_us < self.timer_us {
            self.later_timers_us.push(self.timer_us);
            self.timer_us = self.deadline_us;
            agenda.timers.push(Reverse((self.timer_us, self.node)));
        }
    }
}
