//! A discrete-event engine: devices, the link model and faults on a virtual clock.
//!
//! Time is divided into *windows* as long as the shortest frame delay, so nothing that a device does
//! in a window can reach another device within it. An *epoch* is the windows between two turns of
//! the driver. The engine first gives the hosts the links that come and go in an epoch. Then the
//! threads run *cells* of neighboring hosts, each as far as its distance from the others allows.
//!
//! Each host and each link sees its inputs in one order, so no result depends on the cells or the
//! threads. Times are microseconds from the start of the storm, negative before it.

mod cell;
mod device;
mod epoch;
mod host;
mod partition;
mod placement;
mod pool;
mod ports;
mod scheduler;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use meshpay_emulator::model::{
    DeviceCaps, FrameCounts, Impairments, Link, Topology, TrafficCounters, compute_min_delay_us,
};
use meshpay_history::Traffic;
use meshpay_scenario::{Fault, FaultKind, MAX_TIME_US, NodeId, SECOND_US, Scenario};

use self::cell::{Cells, Envelope};
pub use self::device::{Context, Device, Event, EventKind, Input, get_wall_time};
use self::epoch::{Epoch, MAX_WINDOW_COUNT};
use self::host::{Action, Host, Message, Outputs, Workspace};
use self::partition::CELLS_PER_REGION;
use self::placement::Placement;
use self::pool::{MAX_THREAD_COUNT, Pool};
use self::ports::PortChange;

/// The duration of a fault that outlasts the storm and the run. No scenario file can hold it.
pub const PERMANENT_US: u64 = 10 * MAX_TIME_US;

/// The automatic thread count gives each thread at least this many nodes.
const MIN_NODES_PER_THREAD: usize = 190;

/// How to run a scenario.
#[derive(Clone, Copy, Debug, Default)]
pub struct EngineOptions {
    /// Decides which frames are lost.
    pub seed: u64,
    /// The number of threads, or 0 to choose it from the node count and the machine.
    pub thread_count: usize,
    /// Duplication and reordering of frames.
    pub impairments: Impairments,
}

/// Where the real time of a run has gone. It differs between runs of one seed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Profile {
    /// The threads that may run devices.
    pub thread_count: usize,
    /// The time in which they did. In the rest, only the driver's thread ran.
    pub parallel_duration: Duration,
    /// The time in devices and links, summed over the threads.
    pub busy_duration: Duration,
    /// How often a thread ran a cell.
    pub task_count: u64,
}

/// A running simulation.
pub struct Engine<'a, D: Device> {
    scenario: &'a Scenario,
    topology: Topology<'a>,
    caps: DeviceCaps,
    /// The counters of the driver's thread between epochs.
    counters: TrafficCounters,
    pool: Pool<D>,
    placement: Placement,
    /// The scenario's faults that start after the last epoch, in time order.
    faults: VecDeque<Fault>,
    is_running: Vec<bool>,
    now_us: i64,
    window_us: i64,
    /// No epoch crosses a multiple of this time.
    max_epoch_us: i64,
    /// The links that end in the current epoch, and when.
    ended_links: Vec<(i64, Arc<Link>)>,
    outputs: Outputs<D::Report>,
    events: VecDeque<Event<D::Report>>,
    parallel_duration: Duration,
}

impl<'a, D: Device> Engine<'a, D> {
    /// Prepares a run with one device per node of `scenario`. The clock stands at `-pre_storm_us`,
    /// and at least a second before the storm, where the first window powers every device on. The
    /// scenario's faults are scheduled; they all end at `duration_us` at the latest.
    ///
    /// # Panics
    ///
    /// If the number of `devices` is not the scenario's node count.
    pub fn new(scenario: &'a Scenario, options: EngineOptions, devices: Vec<D>) -> Self {
        let start_us = -scenario.settings.pre_storm_us.max(SECOND_US).cast_signed();
        Self::start_at(scenario, options, devices, start_us)
    }

    /// As [`Self::new`], with the clock at `now_us`. A fault that started earlier holds for the rest
    /// of its time, without an event, and one that changes the disk continues as a reboot.
    pub fn start_at(
        scenario: &'a Scenario,
        options: EngineOptions,
        devices: Vec<D>,
        now_us: i64,
    ) -> Self {
        let node_count = scenario.nodes.len();
        assert_eq!(devices.len(), node_count, "expected one device per node");
        let thread_count =
            choose_thread_count(options.thread_count, node_count).min(MAX_THREAD_COUNT);
        let cell_count = if thread_count == 1 { 1 } else { thread_count * CELLS_PER_REGION };
        let hosts = (0..).zip(devices).map(|(node, device)| Host::new(node, device)).collect();
        let workspaces = (0..thread_count).map(|_| Workspace::new(scenario)).collect();
        let mut faults = scenario.faults.clone();
        faults.sort_by_key(|fault| fault.time_us);
        let window_us = compute_min_delay_us(&scenario.settings);
        let mut engine = Self {
            scenario,
            topology: Topology::new(scenario, options.seed),
            caps: DeviceCaps::new(scenario),
            counters: TrafficCounters::new(scenario),
            pool: Pool::new(Cells::new(hosts, cell_count), workspaces),
            placement: Placement::new(node_count),
            faults: faults.into(),
            is_running: vec![true; node_count],
            now_us,
            window_us,
            max_epoch_us: window_us,
            ended_links: Vec::new(),
            outputs: Outputs::new(),
            events: VecDeque::new(),
            parallel_duration: Duration::ZERO,
        };
        engine.topology.set_impairments(options.impairments);
        engine.boot_devices();
        engine
    }

    /// Schedules the first boot of each device, under the faults that started before it.
    fn boot_devices(&mut self) {
        let (now_us, storm_end_us) =
            (self.now_us, self.scenario.settings.duration_us.cast_signed());
        let past_count = self.faults.partition_point(|fault| fault.time_us.cast_signed() < now_us);
        let (freezes, other_faults): (Vec<_>, Vec<_>) = (self.faults.drain(..past_count))
            .filter_map(|fault| clamp_fault(fault, fault.time_us.cast_signed(), storm_end_us))
            .filter(|fault| get_fault_end_us(fault) >= now_us)
            .partition(|fault| matches!(fault.kind, FaultKind::Pause | FaultKind::Suspend));
        other_faults.into_iter().for_each(|fault| self.continue_fault(fault));
        for node in 0..self.is_running.len() as NodeId {
            self.topology.set_node_running(now_us, node, true);
            self.send_message(now_us, node, Message::Action(Action::FirstBoot));
        }
        freezes.into_iter().for_each(|fault| self.continue_fault(fault));
    }

    fn continue_fault(&mut self, mut fault: Fault) {
        if fault.kind.is_power_loss() {
            fault.kind = FaultKind::Reboot;
            self.is_running[fault.node as usize] = false;
        }
        self.interrupt_links(&fault);
        self.send_message(self.now_us, fault.node, Message::Action(Action::ContinueFault(fault)));
    }

    /// Lets the devices run for up to `lag_us` after an event before the driver learns of it, so that
    /// threads meet less often. At first they run to the end of the event's window, as they always
    /// do in a scenario with device caps.
    pub fn set_max_lag_us(&mut self, lag_us: u64) {
        // The topology must learn that a radio was switched before a link can react to it.
        let radio = self.scenario.settings.link;
        let lag_us = lag_us.min(radio.setup_us).min(radio.loss_detect_us).cast_signed();
        let max_count = if DeviceCaps::is_needed(self.scenario) { 1 } else { MAX_WINDOW_COUNT };
        self.max_epoch_us = (lag_us / self.window_us).clamp(1, max_count) * self.window_us;
    }

    /// Returns the time up to which, inclusively, every device has run.
    pub fn get_now_us(&self) -> i64 {
        self.now_us
    }

    /// Returns whether `node` has power now. A paused or suspended node does.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.is_running[node as usize]
    }

    /// Returns the topology, for further contacts and suspends of radios.
    pub fn get_topology(&mut self) -> &mut Topology<'a> {
        &mut self.topology
    }

    /// Returns the frames of the whole run so far.
    pub fn get_frame_counts(&mut self) -> FrameCounts {
        self.merge_counters().frames
    }

    /// See [`Topology::summarize_traffic`].
    pub fn summarize_traffic(&mut self, now_us: i64) -> Traffic {
        let counters = self.merge_counters();
        self.topology.summarize_traffic(counters, now_us)
    }

    /// Counts the traffic and the frames from before [`Self::start_at`].
    pub fn add_earlier_traffic(&mut self, traffic: &Traffic, frame_counts: FrameCounts) {
        self.counters.add_summary(traffic, frame_counts);
    }

    /// Returns the use of real time so far.
    pub fn get_profile(&self) -> Profile {
        let mut profile =
            Profile { parallel_duration: self.parallel_duration, ..Profile::default() };
        for workspace in self.pool.iter_workspaces() {
            profile.thread_count += 1;
            profile.busy_duration += workspace.busy_duration;
            profile.task_count += workspace.task_count;
        }
        profile
    }

    /// Delivers `command` at `time_us`, or now if that has passed. It waits for a paused node, and
    /// is lost if the node has no power then or loses it during the pause.
    pub fn schedule_command(&mut self, time_us: i64, node: NodeId, command: D::Command) {
        self.send_message(time_us, node, Message::Action(Action::Command(command)));
    }

    /// Adds a fault to the scenario's. One that starts after the storm is ignored.
    pub fn schedule_fault(&mut self, fault: Fault) {
        let time_us = fault.time_us.cast_signed().max(self.now_us);
        let storm_end_us = self.scenario.settings.duration_us.cast_signed();
        if let Some(fault) = clamp_fault(fault, time_us, storm_end_us) {
            self.interrupt_links(&fault);
            self.send_message(time_us, fault.node, Message::Action(Action::StartFault(fault)));
        }
    }

    /// Calls `visit` with the device of `node`, in its state at [`Self::get_now_us`].
    pub fn visit_device<T>(&mut self, node: NodeId, visit: impl FnOnce(&mut D) -> T) -> T {
        visit(&mut self.pool.get_cells().lock_host(node).device)
    }

    /// Returns the result of `visit` for each device. It uses as many threads as the engine.
    pub fn visit_devices<T: Send>(&mut self, visit: impl Fn(&mut D) -> T + Sync) -> Vec<T> {
        let (cells, node_count) = (self.pool.get_cells(), self.is_running.len());
        let thread_count = self.pool.iter_workspaces().len();
        // Interleaved, since a scenario may list its busiest nodes together.
        let visit_stripe = |first_index: usize| {
            let nodes = (first_index as NodeId..node_count as NodeId).step_by(thread_count);
            Vec::from_iter(nodes.map(|node| visit(&mut cells.lock_host(node).device))).into_iter()
        };
        let mut stripes = std::thread::scope(|scope| {
            let visit_stripe = &visit_stripe;
            let threads = (1..thread_count).map(|index| scope.spawn(move || visit_stripe(index)));
            let threads = Vec::from_iter(threads);
            let mut stripes = vec![visit_stripe(0)];
            stripes.extend(threads.into_iter().map(|it| it.join().expect("a visit panicked")));
            stripes
        });
        (0..node_count).filter_map(|index| stripes[index % thread_count].next()).collect()
    }

    /// Returns the next event of the epochs so far, in time order.
    pub fn poll_event(&mut self) -> Option<Event<D::Report>> {
        self.events.pop_front()
    }

    /// Runs epochs until one produces an event or everything up to `until_us`, inclusively, has
    /// happened. Returns `false` if there is no event to poll and `until_us` is reached.
    pub fn run_until_event(&mut self, until_us: i64) -> bool {
        while self.events.is_empty() {
            let device_us = self.pool.get_cells().get_next_us();
            let fault_us = self.faults.front().map(|fault| fault.time_us.cast_signed());
            let others_us =
                [self.topology.get_next_deadline(), self.caps.get_next_deadline(), fault_us];
            let start_us =
                others_us.into_iter().flatten().fold(device_us, i64::min).max(self.now_us);
            if start_us > until_us || start_us == i64::MAX {
                self.now_us = self.now_us.max(until_us);
                return false;
            }
            let last_us = start_us - start_us.rem_euclid(self.max_epoch_us) + self.max_epoch_us - 1;
            let epoch =
                Epoch { start_us, end_us: last_us.min(until_us), window_us: self.window_us };
            self.prepare_epoch(epoch);
            let start = Instant::now();
            self.pool.run_epoch(epoch);
            self.parallel_duration += start.elapsed();
            self.now_us = epoch.end_us;
            self.finish_epoch();
        }
        true
    }

    fn send_message(&self, time_us: i64, node: NodeId, message: Message<D::Command>) {
        let envelope = Envelope { time_us: time_us.max(self.now_us), node, message };
        self.pool.get_cells().send_envelope(envelope);
    }

    /// Gives the hosts the faults and the changes of links of `epoch`.
    fn prepare_epoch(&mut self, epoch: Epoch) {
        let is_due = |fault: &mut Fault| fault.time_us.cast_signed() <= epoch.end_us;
        while let Some(fault) = self.faults.pop_front_if(is_due) {
            self.schedule_fault(fault);
        }
        let cells = self.pool.get_cells();
        self.pool.update_scheduler(|it| self.placement.repartition(&self.topology, cells, it));
        while let Some(change) = self.topology.poll_change(epoch.end_us) {
            let link = &change.link;
            if change.is_up {
                self.pool.update_scheduler(|it| self.placement.add_link(link.nodes, cells, it));
            }
            // A host ignores the end of a link that it has lost.
            for node in link.nodes {
                let port_change = if change.is_up {
                    PortChange::Up(Arc::clone(link))
                } else {
                    PortChange::Down(link.id)
                };
                self.send_message(change.time_us, node, Message::ChangePort(port_change));
            }
            if !change.is_up {
                self.ended_links.push((change.time_us, change.link));
            }
        }
        while let Some(link) = self.caps.take_turn(epoch.end_us, &mut self.counters) {
            self.schedule_polls(&link);
        }
    }

    /// Applies the hosts' outputs in an order that does not depend on the threads.
    fn finish_epoch(&mut self) {
        let mut outputs = std::mem::replace(&mut self.outputs, Outputs::new());
        self.pool
            .iter_workspaces()
            .for_each(|mut workspace| outputs.append(&mut workspace.outputs));
        outputs.frames.sort_by_key(|(link, frame)| (frame.time_us, link.nodes[frame.sender_end]));
        for (link, frame) in outputs.frames.drain(..) {
            // The link counts a refused frame, and the sender is not told.
            let _ = self.caps.send_frame(&link, frame, &mut self.counters);
            self.schedule_polls(&link);
        }
        for (time_us, link) in self.ended_links.drain(..) {
            link.lock().close(time_us, &mut self.counters);
            let cells = self.pool.get_cells();
            self.pool.update_scheduler(|it| self.placement.remove_link(link.nodes, cells, it));
        }
        outputs.radio_changes.sort_by_key(|&(time_us, node, _)| (time_us, node));
        for (time_us, node, is_enabled) in outputs.radio_changes.drain(..) {
            self.topology.set_radio_enabled(time_us, node, is_enabled);
        }
        outputs.injected_faults.sort_by_key(|fault| (fault.time_us, fault.node));
        outputs.injected_faults.drain(..).for_each(|fault| self.interrupt_links(&fault));
        outputs.events.sort_by_key(|event| (event.time_us, event.node));
        for event in outputs.events.drain(..) {
            let is_running = &mut self.is_running[event.node as usize];
            match &event.kind {
                EventKind::Fault(fault) => *is_running &= !fault.kind.is_power_loss(),
                EventKind::Restart => *is_running = true,
                EventKind::Report(_) => {}
            }
            self.events.push_back(event);
        }
        self.outputs = outputs;
    }

    fn schedule_polls(&self, link: &Link) {
        for (end, &node) in link.nodes.iter().enumerate() {
            if let Some(time_us) = link.lock().get_next_event_us(end) {
                self.send_message(time_us, node, Message::PollLink(link.id));
            }
        }
    }

    fn interrupt_links(&mut self, fault: &Fault) {
        let start_us = fault.time_us.cast_signed();
        let end_us = get_fault_end_us(fault);
        if fault.kind.is_power_loss() {
            self.topology.interrupt_power(fault.node, start_us, end_us);
        } else if fault.kind == FaultKind::Suspend {
            self.topology.suspend_node(fault.node, start_us, end_us);
        }
    }

    fn merge_counters(&mut self) -> TrafficCounters {
        for link in self.topology.iter_links() {
            link.lock().send_deferred_frames(i64::MAX, &mut self.counters);
        }
        let mut counters = self.counters.clone();
        self.pool.iter_workspaces().for_each(|workspace| counters.merge(&workspace.counters));
        counters
    }
}

/// Returns `fault` as it starts at `time_us` and ends with the storm at the latest, unless it is
/// permanent. Returns `None` if the storm is over.
fn clamp_fault(fault: Fault, time_us: i64, storm_end_us: i64) -> Option<Fault> {
    let remaining_us = u64::try_from(storm_end_us - time_us).ok().filter(|us| *us > 0)?;
    let duration_us = if fault.duration_us == PERMANENT_US {
        PERMANENT_US
    } else {
        fault.duration_us.min(remaining_us)
    };
    Some(Fault { time_us: time_us.unsigned_abs(), duration_us, ..fault })
}

/// Returns when `fault` ends. It lasts at least a microsecond.
fn get_fault_end_us(fault: &Fault) -> i64 {
    (fault.time_us + fault.duration_us.max(1)).cast_signed()
}

fn choose_thread_count(requested_count: usize, node_count: usize) -> usize {
    if requested_count > 0 {
        return requested_count.min(node_count).max(1);
    }
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    (node_count / MIN_NODES_PER_THREAD).clamp(1, core_count)
}
