//! A discrete-event engine: devices, the link model and faults on a virtual clock.
//!
//! Time advances in windows no longer than the shortest frame delay, so nothing that a device does
//! in a window can reach another device within it. Devices therefore run a window in parallel.
//! Their frames and reports are then sorted by time and node, which makes a run independent of the
//! number of threads. Times are microseconds from the start of the storm, negative before it.

mod device;
mod host;
mod pool;
mod shard;

use std::collections::VecDeque;

use meshpay_emulator::model::{Impairments, LinkEvent, LinkModel};
use meshpay_scenario::{Fault, FaultKind, MAX_TIME_US, NodeId, SECOND_US, Scenario};

pub use self::device::{Context, Device, Event, EventKind, Input, get_wall_time};
use self::host::{Action, Host, Outputs};
use self::pool::Pool;
use self::shard::Shard;

/// The duration of a fault that outlasts the storm and the run. No scenario file can hold it.
pub const PERMANENT_US: u64 = 10 * MAX_TIME_US;

/// More shards than threads let an idle thread take work from a busy one.
const SHARDS_PER_THREAD: usize = 4;

/// The automatic thread count gives each thread at least this many nodes.
const MIN_NODES_PER_THREAD: usize = 350;

/// Beyond this many, threads mostly wait for the slowest node of each window.
const MAX_AUTOMATIC_THREAD_COUNT: usize = 12;

/// A window with fewer link events is not worth waking another thread for.
const MIN_PARALLEL_EVENT_COUNT: usize = 8;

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

/// A running simulation.
pub struct Engine<'a, D: Device> {
    model: LinkModel<'a>,
    pool: Pool<D>,
    shards: Vec<ShardView<D::Command>>,
    is_running: Vec<bool>,
    now_us: i64,
    outputs: Outputs<D::Report>,
    events: VecDeque<Event<D::Report>>,
}

/// What the main thread knows of a shard between windows.
struct ShardView<C> {
    next_us: i64,
    link_events: Vec<LinkEvent>,
    actions: Vec<(i64, NodeId, Action<C>)>,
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
        assert_eq!(devices.len(), scenario.nodes.len(), "expected one device per node");
        let now_us = -scenario.settings.pre_storm_us.max(SECOND_US).cast_signed();
        let mut model = LinkModel::new(scenario, options.seed);
        model.set_impairments(options.impairments);
        let thread_count = choose_thread_count(options.thread_count, devices.len());
        let shard_count = if thread_count == 1 { 1 } else { thread_count * SHARDS_PER_THREAD };
        let storm_end_us = scenario.settings.duration_us.cast_signed();
        let mut shards: Vec<_> =
            (0..shard_count).map(|_| Shard::new(shard_count, storm_end_us)).collect();
        for (node, device) in (0..).zip(devices) {
            model.set_node_running(now_us, node, true);
            shards[node as usize % shard_count].add_host(now_us, Host::new(node, device));
        }
        let create_view =
            |_| ShardView { next_us: now_us, link_events: Vec::new(), actions: Vec::new() };
        let mut engine = Self {
            model,
            pool: Pool::new(shards, thread_count),
            shards: (0..shard_count).map(create_view).collect(),
            is_running: vec![true; scenario.nodes.len()],
            now_us,
            outputs: Outputs::default(),
            events: VecDeque::new(),
        };
        for &fault in &scenario.faults {
            engine.schedule_fault(fault);
        }
        engine
    }

    /// Returns the time up to which, inclusively, every device has run.
    pub fn get_now_us(&self) -> i64 {
        self.now_us
    }

    /// Returns whether `node` has power now. A paused or suspended node does.
    pub fn is_running(&self, node: NodeId) -> bool {
        self.is_running[node as usize]
    }

    /// Returns the link model, for drain contacts and traffic counters.
    pub fn get_link_model(&mut self) -> &mut LinkModel<'a> {
        &mut self.model
    }

    /// Delivers `command` at `time_us`, or now if that has passed. It waits for a paused node, and
    /// is lost if the node has no power then or loses it during the pause.
    pub fn schedule_command(&mut self, time_us: i64, node: NodeId, command: D::Command) {
        self.schedule_action(time_us, node, Action::Command(command));
    }

    /// Adds a fault to the scenario's. One that starts after the storm is ignored.
    pub fn schedule_fault(&mut self, fault: Fault) {
        self.schedule_action(fault.time_us.cast_signed(), fault.node, Action::StartFault(fault));
    }

    /// Calls `visit` with the device of `node`, in its state at [`Self::get_now_us`].
    pub fn visit_device<T>(&mut self, node: NodeId, visit: impl FnOnce(&mut D) -> T) -> T {
        visit(self.pool.lock_shard(node as usize % self.shards.len()).get_device(node))
    }

    /// Returns the next event of the windows so far, in time order.
    pub fn poll_event(&mut self) -> Option<Event<D::Report>> {
        self.events.pop_front()
    }

    /// Runs windows until one produces an event or everything up to `until_us`, inclusively, has
    /// happened. Returns `false` if there is no event to poll and `until_us` is reached.
    pub fn run_until_event(&mut self, until_us: i64) -> bool {
        while self.events.is_empty() {
            let device_us = self.shards.iter().map(|shard| shard.next_us).min();
            let next_us = device_us.into_iter().chain(self.model.get_next_deadline()).min();
            let start_us = next_us.unwrap_or(i64::MAX).max(self.now_us);
            if start_us > until_us || start_us == i64::MAX {
                self.now_us = self.now_us.max(until_us);
                return false;
            }
            self.run_window(start_us, until_us.min(start_us + self.model.get_min_delay_us() - 1));
        }
        true
    }

    fn schedule_action(&mut self, time_us: i64, node: NodeId, action: Action<D::Command>) {
        let time_us = time_us.max(self.now_us);
        let index = node as usize % self.shards.len();
        let shard = &mut self.shards[index];
        shard.next_us = shard.next_us.min(time_us);
        shard.actions.push((time_us, node, action));
    }

    fn run_window(&mut self, start_us: i64, end_us: i64) {
        let shard_count = self.shards.len();
        let mut event_count = 0;
        while let Some(mut event) = self.model.poll_event(end_us) {
            // A queue can drain within the window in which it was filled.
            event.time_us = event.time_us.max(start_us);
            let shard = &mut self.shards[event.node as usize % shard_count];
            shard.next_us = shard.next_us.min(event.time_us);
            shard.link_events.push(event);
            event_count += 1;
        }
        for (index, view) in self.shards.iter_mut().enumerate() {
            if view.next_us <= end_us {
                event_count += view.actions.len();
                self.pool.submit_shard(index, |shard| {
                    shard.start_window(end_us, &mut view.link_events, &mut view.actions);
                });
            }
        }
        self.pool.run_shards(event_count >= MIN_PARALLEL_EVENT_COUNT);
        for (index, view) in self.shards.iter_mut().enumerate() {
            if view.next_us <= end_us {
                view.next_us = self.pool.lock_shard(index).finish_window(&mut self.outputs);
            }
        }
        self.now_us = end_us;
        self.apply_outputs();
    }

    fn apply_outputs(&mut self) {
        self.outputs.frames.sort_by_key(|frame| (frame.time_us, frame.node));
        for frame in self.outputs.frames.drain(..) {
            // The model counts a refused frame, and the sender is not told.
            let (time_us, payment_bytes) = (frame.time_us, frame.payment_byte_count as usize);
            let _ =
                self.model.send_frame(time_us, frame.node, frame.link, frame.bytes, payment_bytes);
        }
        self.outputs.radio_changes.sort_by_key(|&(time_us, node, _)| (time_us, node));
        for (time_us, node, is_enabled) in self.outputs.radio_changes.drain(..) {
            self.model.set_radio_enabled(time_us, node, is_enabled);
        }
        self.outputs.events.sort_by_key(|event| (event.time_us, event.node));
        for event in self.outputs.events.drain(..) {
            let is_running = match &event.kind {
                EventKind::Fault(fault) if fault.kind.is_power_loss() => Some(false),
                EventKind::Fault(fault) if fault.kind == FaultKind::Suspend => {
                    let end_us = fault.get_interval().end_us.cast_signed();
                    self.model.suspend_node(event.node, event.time_us, end_us);
                    None
                }
                EventKind::Restart => Some(true),
                _ => None,
            };
            if let Some(is_running) = is_running {
                self.is_running[event.node as usize] = is_running;
                self.model.set_node_running(event.time_us, event.node, is_running);
            }
            self.events.push_back(event);
        }
    }
}

fn choose_thread_count(requested_count: usize, node_count: usize) -> usize {
    if requested_count > 0 {
        return requested_count.min(node_count).max(1);
    }
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    (node_count / MIN_NODES_PER_THREAD).clamp(1, core_count.min(MAX_AUTOMATIC_THREAD_COUNT))
}
