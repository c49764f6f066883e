//! The interface between the engine and what it simulates.

use meshpay_base::{Instant, LinkId, Now, Timestamp};
use meshpay_emulator::model::LinkEventKind;
use meshpay_scenario::{Fault, FaultKind, NodeId, SECOND_US};

use super::ports::SentFrame;

/// The wall clock reading at the start of the storm, in seconds since the Unix epoch.
const STORM_START_S: i64 = 1_800_000_000;

/// One machine: its process, which power losses end, and its disk, which outlives them.
///
/// A device must be deterministic, and must share no mutable state with another device.
pub trait Device: Send + 'static {
    /// What the driver, or the device itself, can schedule.
    type Command: Send + 'static;
    /// What the device tells the driver.
    type Report: Send + 'static;

    /// Processes `input`. Only `PowerOn` and `PowerLoss` reach a device that has no power.
    fn handle_input(
        &mut self,
        context: &mut Context<'_, Self::Command, Self::Report>,
        input: Input<Self::Command>,
    );

    /// Returns when `Input::Timeout` is next due, on the clock of [`Context::get_now`]. The engine
    /// asks after every input.
    fn get_next_deadline(&self) -> Option<Instant>;

    /// Returns whether the device reads the boot-time clock, which runs during a suspend, and not
    /// the monotonic clock, which stands still.
    fn is_suspend_counted(&self) -> bool {
        true
    }
}

/// What happens to a device.
#[derive(Debug)]
pub enum Input<C> {
    /// The process starts, with no links.
    PowerOn,
    /// A `reboot`, `stale_disk` or `empty_disk` fault starts. The device may already be off.
    PowerLoss(Fault),
    /// A `suspend` fault starts. It is the last input before the process freezes.
    Suspend,
    /// That fault has ended. It follows the inputs that have waited.
    Resume,
    /// A link came up, ended, delivered a frame or drained one.
    Link(LinkId, LinkEventKind),
    /// The deadline of [`Device::get_next_deadline`] has come.
    Timeout,
    /// A scheduled command.
    Command(C),
}

/// Something that the driver learns of.
#[derive(Debug, PartialEq)]
pub struct Event<R> {
    /// The true time.
    pub time_us: i64,
    /// Where it happened.
    pub node: NodeId,
    /// What happened.
    pub kind: EventKind<R>,
}

/// The content of an [`Event`].
#[derive(Debug, PartialEq)]
pub enum EventKind<R> {
    /// A fault started. Its duration is cut off at the end of the storm, unless it is
    /// [`PERMANENT_US`](super::PERMANENT_US).
    Fault(Fault),
    /// The node got its power back. This precedes the reports of the new boot.
    Restart,
    /// The device called [`Context::send_report`].
    Report(R),
}

/// What a device has asked for while it handled one input.
pub(super) struct Requests<C> {
    pub frames: Vec<SentFrame>,
    pub commands: Vec<(i64, C)>,
    pub radio_changes: Vec<bool>,
    pub faults: Vec<Fault>,
}

impl<C> Default for Requests<C> {
    fn default() -> Self {
        Self {
            frames: Vec::new(),
            commands: Vec::new(),
            radio_changes: Vec::new(),
            faults: Vec::new(),
        }
    }
}

/// A device's view of the world while it handles one input.
pub struct Context<'a, C, R> {
    pub(super) node: NodeId,
    pub(super) time_us: i64,
    pub(super) boot_us: i64,
    pub(super) skew_us: i64,
    pub(super) events: &'a mut Vec<Event<R>>,
    pub(super) requests: &'a mut Requests<C>,
}

impl<C, R> Context<'_, C, R> {
    /// Returns the id of this device's node.
    pub fn get_node(&self) -> NodeId {
        self.node
    }

    /// Returns the true time, which the simulated software must not see.
    pub fn get_time_us(&self) -> i64 {
        self.time_us
    }

    /// Returns the device's clocks. The monotonic clock restarts from 0 at each boot, and the wall
    /// clock includes the skew.
    pub fn get_now(&self) -> Now {
        Now {
            monotonic: Instant((self.time_us - self.boot_us).unsigned_abs()),
            wall: get_wall_time(self.time_us.saturating_add(self.skew_us)),
        }
    }

    /// Queues a frame of which `payment_byte_count` bytes are payment traffic. The link drops it
    /// if its queue is full or the frame exceeds the MTU.
    pub fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, payment_byte_count: usize) {
        self.requests.frames.push(SentFrame { link, bytes, payment_byte_count });
    }

    /// Turns the radio off, which ends its links as a suspend does, or on again. Calls must alternate,
    /// also across a power loss.
    pub fn set_radio_enabled(&mut self, is_enabled: bool) {
        self.requests.radio_changes.push(is_enabled);
    }

    /// Passes `report` to the driver.
    pub fn send_report(&mut self, report: R) {
        let kind = EventKind::Report(report);
        self.events.push(Event { time_us: self.time_us, node: self.node, kind });
    }

    /// Delivers `command` to this device after `delay_us`, as for the end of an fsync. A power loss
    /// cancels it, and a pause delays it.
    pub fn schedule_command(&mut self, delay_us: u64, command: C) {
        self.requests.commands.push((self.time_us.saturating_add_unsigned(delay_us), command));
    }

    /// Starts a fault as soon as the device returns. Outside the storm it has no effect. The links
    /// learn of it with the driver, so keep [`set_max_lag_us`](super::Engine::set_max_lag_us) at 0.
    pub fn inject_fault(&mut self, kind: FaultKind, duration_us: u64) {
        if let Ok(time_us) = u64::try_from(self.time_us) {
            self.requests.faults.push(Fault { time_us, node: self.node, kind, duration_us });
        }
    }
}

/// Returns what a correct wall clock reads at `time_us`. Readings before 1970 become 0.
pub fn get_wall_time(time_us: i64) -> Timestamp {
    let seconds = STORM_START_S + time_us.div_euclid(SECOND_US.cast_signed());
    Timestamp(seconds.max(0).unsigned_abs())
}
