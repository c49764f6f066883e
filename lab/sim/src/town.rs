//! Runs a scenario with real nodes, the real ledger rules and simulated wallet clients.
//!
//! A run has four phases: before the storm, the storm, the drain and the close. It produces history
//! records and traffic counters, and judges nothing.

mod attack;
mod checkpoint;
mod clients;
mod close;
mod crash;
mod disk;
mod disruptions;
mod drain;
mod faulty_backend;
mod ledger_restore;
mod machine;
mod new_channels;
mod power;
mod preparation;
mod refills;
mod replay;
mod reservations;
mod syncs;
mod tasks;
mod till;

use std::collections::{BTreeMap, HashMap, HashSet};

use meshpay_emulator::model::FrameCounts;
use meshpay_emulator::time_queue::TimeQueue;
use meshpay_history::{DeviceActivity, Entry, Record, Time, Traffic};
use meshpay_ledger::provision;
use meshpay_ledger::{Ledger, RecordKey, RequestError};
use meshpay_node::api::Statistics;
use meshpay_node::{NodeConfig, RadioState};
use meshpay_protocol::state::Opening;
use meshpay_protocol::{Identity, NodeKey, ReservationId};
use meshpay_runner::{self as runner, DrainPairs, SAMPLE_INTERVAL_US};
use meshpay_scenario::{NodeId, SECOND_US, Scenario};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;

pub use self::checkpoint::Checkpoint;
use self::clients::Clients;
pub(crate) use self::crash::draw_log_uniform;
pub use self::crash::{CrashCounts, CrashPlan, CrashPoint};
pub use self::disk::DiskOptions;
pub use self::disruptions::{Cancellation, Disruptions, ForcedClose, Misbehavior, SparseSyncs};
pub use self::ledger_restore::LedgerRestore;
use self::machine::{Machine, MachineSetup, Report};
pub use self::refills::RefillRequest;
pub use self::reservations::ReservationRequest;
pub use self::syncs::SyncFault;
use self::tasks::Task;
use self::till::Invoices;
use crate::engine::{Engine, EngineOptions, Event, EventKind, Profile, get_wall_time};

/// The most simulated time between two calls of [`Observer::handle_progress`].
const PROGRESS_INTERVAL_US: i64 = 5 * SECOND_US.cast_signed();

/// How late the clients may see an event of the storm while the ledger is unreachable and no payer
/// waits for an invoice. The times of payments and their replies stay exact.
const MAX_STORM_LAG_US: u64 = SECOND_US;

/// How to run a scenario. The default has the disks and faults that the scenario describes.
#[derive(Clone, Debug, Default)]
pub struct TownOptions {
    /// The seed, which also decides keys and node randomness, and the threads.
    pub engine: EngineOptions,
    /// The configuration of every node; see [`runner::build_node_config`].
    pub config: NodeConfig,
    /// The disk of every node.
    pub disk: DiskOptions,
    /// Crashes aimed at writes and messages, by node id. It may be shorter than the node list.
    pub crash_plans: Vec<CrashPlan>,
    /// The probability, below 1, that what a node sent on a link is replayed later, and again after
    /// each replay.
    pub replay_rate: f64,
    /// Dishonest nodes, nodes that never return, and closes during the storm.
    pub disruptions: Disruptions,
    /// Requests for virtual channels, besides those of the wallets' own policy.
    pub reservation_requests: Vec<ReservationRequest>,
    /// Whether nodes read the monotonic clock, which stands still in a suspend. It is a deliberate
    /// defect, which shows that the checker notices a timeout that ignores a suspend.
    pub ignores_suspend: bool,
    /// Whether each app reports a random charge in the storm, which stays the same. Otherwise none does.
    pub has_random_batteries: bool,
    /// Whether clients repeat finished payments after each restart and after the drain, which must
    /// change nothing.
    pub repeats_finished_payments: bool,
    /// Whether every channel is closed unilaterally instead of cooperatively.
    pub forces_closes: bool,
    /// Whether the run ends with the storm, so that its history cannot be judged.
    pub skips_drain: bool,
    /// The time of the storm between two calls of [`Observer::handle_checkpoint`], rounded up to
    /// whole sampling intervals. A checkpoint holds nothing of crash plans, replays, disruptions
    /// or reservation requests.
    pub checkpoint_interval_us: Option<u64>,
}

/// The stage of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Channel peers and the ledger are reachable over the internet.
    PreStorm,
    /// The scenario's contacts, payments and faults.
    Storm,
    /// Channel peers are in range until nothing changes.
    Drain,
    /// The ledger is back and every channel closes.
    Close,
}

/// Receives what a run produces, as it runs.
pub trait Observer {
    /// Takes the next history record. Records come in time order.
    fn handle_record(&mut self, record: Record);

    /// Learns that the run has reached `time_us`.
    fn handle_progress(&mut self, _phase: Phase, _time_us: i64) {}

    /// Takes the state that follows the records so far. The run goes on unchanged.
    fn handle_checkpoint(&mut self, _checkpoint: Checkpoint) {}

    /// Learns where the real time of the finished run has gone.
    fn handle_profile(&mut self, _profile: Profile) {}
}

/// What a run measured besides its history.
#[derive(Clone, Debug, PartialEq)]
pub struct TownResult {
    /// The radio traffic of the storm.
    pub traffic: Traffic,
    /// What each device did in the storm, by node id.
    pub activities: Vec<DeviceActivity>,
    /// The frames of the whole run.
    pub frame_counts: FrameCounts,
    /// The aimed crashes that happened.
    pub crash_counts: CrashCounts,
    /// How many replays were scheduled.
    pub replay_count: u64,
    /// How many syncs had each fault.
    pub sync_fault_counts: BTreeMap<SyncFault, u64>,
    /// Whether the ledger was restored.
    pub has_ledger_recovered: bool,
    /// The nodes with a channel that was still not resumed, countersigned or free of locks when
    /// the drain gave up.
    pub busy_nodes: Vec<NodeId>,
    /// The channels that no cooperative close ended.
    pub forced_close_count: usize,
    /// The ends of those among them that had two cooperative ends and no open lock.
    pub stuck_channels: Vec<[NodeId; 2]>,
}

/// Why a run stopped early.
#[derive(Debug, thiserror::Error)]
pub enum TownError {
    /// The ledger refused the scenario's channels.
    #[error("the ledger cannot open the scenario's channels")]
    Provision(#[from] RequestError),
    /// The state of a checkpoint is not what this version writes.
    #[error("the checkpoint cannot be decoded: {0}")]
    Checkpoint(String),
    /// A node cannot use what it stored.
    #[error("node {node} cannot use its store at {time}: {cause}")]
    Store {
        /// The node.
        node: NodeId,
        /// The true time.
        time: Time,
        /// The store's error.
        cause: String,
    },
}

/// Runs `scenario` from before the storm until every channel is closed.
pub fn run_town(
    scenario: &Scenario,
    options: &TownOptions,
    observer: &mut dyn Observer,
) -> Result<TownResult, TownError> {
    observer.handle_progress(Phase::PreStorm, i64::MIN);
    let mut town = Town::new(scenario, options, observer, None)?;
    town.schedule_reservations(&options.reservation_requests);
    town.run_pre_storm()?;
    finish_town(town, options)
}

/// Continues a run of `scenario` with the same `options` from `checkpoint`. Every device reboots
/// then, and the history says so. `observer` gets only the records after the checkpoint.
pub fn resume_town(
    scenario: &Scenario,
    options: &TownOptions,
    checkpoint: Checkpoint,
    observer: &mut dyn Observer,
) -> Result<TownResult, TownError> {
    let mut town = Town::new(scenario, options, observer, Some(&checkpoint))?;
    town.restore_checkpoint(checkpoint, options.engine.seed)?;
    finish_town(town, options)
}

/// Runs the storm from the present time, and the phases after it.
fn finish_town(mut town: Town<'_>, options: &TownOptions) -> Result<TownResult, TownError> {
    town.install_attackers(options.engine.seed);
    let traffic = town.run_storm(options.checkpoint_interval_us)?;
    let activities = town.list_activities();
    let (mut busy_nodes, mut forced_indices) = (Vec::new(), Vec::new());
    if !options.skips_drain {
        if options.disruptions.has_absence {
            town.run_absence()?;
        }
        busy_nodes = town.run_drain()?;
        if options.disruptions.has_absence {
            // A node that has lost its disk finds its expired locks only in the drain.
            town.record_started_closes();
        }
        if options.repeats_finished_payments {
            town.repeat_finished_payments()?;
        }
        town.read_last_invoice_statuses(options.repeats_finished_payments);
        forced_indices = town.close_channels(options.forces_closes)?;
    }
    let mut crash_counts = CrashCounts::default();
    for node in town.iter_nodes() {
        crash_counts += town.engine.visit_device(node, |machine| machine.get_crash_counts());
    }
    let frame_counts = town.engine.get_frame_counts();
    town.observer.handle_profile(town.engine.get_profile());
    let replay_count = town.replay_count;
    Ok(TownResult {
        traffic,
        activities,
        frame_counts,
        crash_counts,
        replay_count,
        busy_nodes,
        forced_close_count: forced_indices.len(),
        stuck_channels: town.list_stuck_channels(&forced_indices),
        sync_fault_counts: town.sync_fault_counts,
        has_ledger_recovered: town.ledger.get_epoch().is_some(),
    })
}

/// Everything outside the nodes.
struct Town<'a> {
    scenario: &'a Scenario,
    observer: &'a mut dyn Observer,
    engine: Engine<'a, Machine>,
    disruptions: &'a Disruptions,
    /// The ends of the channels that had an open lock after the drain, in both orders.
    locked_channels: HashSet<[NodeId; 2]>,
    phase: Phase,
    keys: Vec<NodeKey>,
    nodes_by_key: HashMap<NodeKey, NodeId>,
    /// Those of the scenario, and then those that nodes have opened by themselves.
    channels: Vec<meshpay_scenario::Channel>,
    /// Whether the phones open and close channels by themselves.
    pools_funds: bool,
    /// Whether every node reaches the ledger, to finish what it has queued in the storm.
    is_flushing_requests: bool,
    /// In the order of `channels`.
    openings: Vec<Opening>,
    ledger: Ledger,
    ledger_restore: Option<ledger_restore::RestoreProgress>,
    /// The only node that reaches the ledger, during an absence with [`Disruptions::sparse_syncs`].
    only_online_node: Option<NodeId>,
    /// What a gateway with [`SyncFault::ReplacedAnswer`] returns.
    last_sealed_answer: Option<meshpay_protocol::ledger::SealedAnswer>,
    /// The ledger's encoded records, as of the last checkpoint.
    ledger_records: BTreeMap<RecordKey, Vec<u8>>,
    /// By node, the bytes of the payment messages that it created before the storm.
    pre_storm_bytes: Vec<u64>,
    clients: Clients,
    invoices: Invoices,
    drain_pairs: DrainPairs,
    /// The reservations that each end was asked to close in the drain.
    drained_reservations: HashSet<(NodeId, ReservationId)>,
    tasks: TimeQueue<i64, Task>,
    /// When a node last reported an event or a client last saw a new status.
    last_change_us: i64,
    random: Xoshiro256PlusPlus,
    has_crash_plan: bool,
    replay_rate: f64,
    replay_count: u64,
    sync_fault_counts: BTreeMap<SyncFault, u64>,
}

impl<'a> Town<'a> {
    fn new(
        scenario: &'a Scenario,
        options: &'a TownOptions,
        observer: &'a mut dyn Observer,
        checkpoint: Option<&Checkpoint>,
    ) -> Result<Self, TownError> {
        let seed = options.engine.seed;
        let layout = runner::build_town(scenario, seed);
        let mut ledger =
            Ledger::restore(Identity::from_seed(&provision::derive_ledger_seed(seed)), []);
        ledger.start_run(seed);
        ledger.set_experiments(options.config.experiments.clone());
        let mut empty_ledger = ledger.clone();
        let opening_us = -(scenario.settings.pre_storm_us + SECOND_US).cast_signed();
        let channel_lists = layout.provision(&mut ledger, get_wall_time(opening_us))?;
        for deposit in runner::list_account_deposits(scenario, &layout) {
            ledger.deposit(deposit)?;
            // The operator's books return these to a ledger that has lost them.
            empty_ledger.deposit(deposit)?;
        }
        let openings = layout.channels.iter().map(|plan| layout.build_opening(plan)).collect();
        let keys: Vec<_> = layout.nodes.iter().map(|(identity, _)| identity.key()).collect();
        let mut machines: Vec<_> = (layout.nodes.into_iter().zip(channel_lists).enumerate())
            .map(|(node, ((identity, kind), channel_list))| {
                let config = options.disruptions.find_config(node as NodeId);
                Machine::new(MachineSetup {
                    config: NodeConfig { kind, ..config.unwrap_or(&options.config).clone() },
                    ignores_suspend: options.ignores_suspend,
                    has_random_battery: options.has_random_batteries,
                    identity,
                    channel_list,
                    seed: meshpay_protocol::codec::hash("simulated-machine", &(seed, node as u64))
                        .0,
                    fsync_us: scenario.settings.disk.fsync_us,
                    disk: options.disk,
                    restores_from_phrase: options.disruptions.restores_from_phrase,
                    records_frames: options.replay_rate > 0.0,
                    crash_plan: options.crash_plans.get(node).copied().unwrap_or_default(),
                })
            })
            .collect();
        for fault in scenario.faults.iter().copied().chain(options.disruptions.iter_restores()) {
            machines[fault.node as usize].expect_fault(&fault);
        }
        let engine = match checkpoint {
            Some(checkpoint) => {
                checkpoint.restore_machines(&mut machines)?;
                Engine::start_at(scenario, options.engine, machines, checkpoint.time_us)
            }
            None => Engine::new(scenario, options.engine, machines),
        };
        Ok(Self {
            scenario,
            observer,
            engine,
            disruptions: &options.disruptions,
            locked_channels: HashSet::new(),
            phase: Phase::PreStorm,
            nodes_by_key: keys.iter().copied().zip(0..).collect(),
            keys,
            channels: scenario.channels.clone(),
            pools_funds: options.config.refills.pool_funds,
            is_flushing_requests: false,
            openings,
            ledger_restore: options
                .disruptions
                .ledger_restore
                .map(|plan| ledger_restore::RestoreProgress::new(plan, empty_ledger)),
            ledger,
            only_online_node: None,
            last_sealed_answer: None,
            ledger_records: BTreeMap::new(),
            pre_storm_bytes: Vec::new(),
            clients: Clients::new(scenario, options.repeats_finished_payments),
            invoices: Invoices::default(),
            drain_pairs: DrainPairs::default(),
            drained_reservations: HashSet::new(),
            tasks: TimeQueue::default(),
            last_change_us: 0,
            random: Xoshiro256PlusPlus::seed_from_u64(!seed),
            has_crash_plan: !options.crash_plans.is_empty(),
            replay_rate: options.replay_rate,
            replay_count: 0,
            sync_fault_counts: BTreeMap::new(),
        })
    }

    fn start_phase(&mut self, phase: Phase) {
        self.phase = phase;
        self.observer.handle_progress(phase, self.engine.get_now_us());
    }

    fn run_pre_storm(&mut self) -> Result<(), TownError> {
        let attackers = self.scenario.list_dishonest_nodes();
        for node in self.iter_nodes() {
            let key = self.keys[node as usize];
            let is_dishonest =
                self.disruptions.dishonest_nodes.contains_key(&node) || attackers.contains(&node);
            self.push_record(runner::build_identity_entry(node, key, is_dishonest));
        }
        self.schedule_preparation();
        self.schedule_address_requests();
        self.schedule_payments();
        self.schedule_disruptions();
        self.run_until(-1)?;
        self.pre_storm_bytes = self.list_originated_bytes();
        Ok(())
    }

    fn run_storm(&mut self, checkpoint_interval_us: Option<u64>) -> Result<Traffic, TownError> {
        self.start_phase(Phase::Storm);
        let duration_us = self.scenario.settings.duration_us;
        let first_us = self.engine.get_now_us().max(0).unsigned_abs() + SAMPLE_INTERVAL_US;
        let sample_times = (first_us..duration_us).step_by(SAMPLE_INTERVAL_US as usize);
        let checkpoint_interval_us =
            checkpoint_interval_us.map(|us| us.max(1).next_multiple_of(SAMPLE_INTERVAL_US));
        for time_us in sample_times.chain([duration_us]) {
            self.run_until(time_us.cast_signed() - 1)?;
            self.sample_nodes();
            if time_us < duration_us && checkpoint_interval_us.is_some_and(|us| time_us % us == 0) {
                let checkpoint = self.take_checkpoint();
                self.observer.handle_checkpoint(checkpoint);
            }
        }
        let mut traffic = self.engine.summarize_traffic(duration_us.cast_signed());
        let byte_counts = self.list_originated_bytes().into_iter().zip(&self.pre_storm_bytes);
        for (node, (end_bytes, start_bytes)) in traffic.nodes.iter_mut().zip(byte_counts) {
            node.originated_payment_bytes = end_bytes - start_bytes;
        }
        self.run_until(duration_us.cast_signed())?;
        Ok(traffic)
    }

    fn run_for(&mut self, duration_us: u64) -> Result<(), TownError> {
        self.run_until(self.engine.get_now_us() + duration_us.cast_signed())
    }

    /// Runs the nodes and the clients up to and including `until_us`.
    fn run_until(&mut self, until_us: i64) -> Result<(), TownError> {
        loop {
            let now_us = self.engine.get_now_us();
            let mut stop_us = until_us.min(now_us + PROGRESS_INTERVAL_US);
            while let Some((_, task)) = self.tasks.pop_until(now_us) {
                self.run_task(task);
                // A reply that needs no commit then costs no simulated time.
                stop_us = now_us;
            }
            stop_us = stop_us.min(self.tasks.peek_key().unwrap_or(i64::MAX));
            self.engine.set_max_lag_us(self.choose_lag_us());
            if self.engine.run_until_event(stop_us) {
                while let Some(event) = self.engine.poll_event() {
                    self.handle_event(event)?;
                }
            } else if stop_us == until_us
                && self.tasks.peek_key().is_none_or(|due_us| due_us > until_us)
            {
                return Ok(());
            }
            self.observer.handle_progress(self.phase, self.engine.get_now_us());
        }
    }

    /// Returns how long the nodes may run on after an event that the clients or the ledger react to.
    fn choose_lag_us(&self) -> u64 {
        if self.has_crash_plan || self.clients.has_preparation() {
            0
        } else if self.phase == Phase::Storm
            && self.disruptions.ledger_return_us.is_none()
            && !self.is_uplink_near()
        {
            MAX_STORM_LAG_US
        } else {
            syncs::LEDGER_ROUND_TRIP_US.unsigned_abs()
        }
    }

    fn handle_event(&mut self, event: Event<Report>) -> Result<(), TownError> {
        let Event { time_us, node, kind } = event;
        match kind {
            EventKind::Fault(fault) => {
                self.push_record_at(time_us, runner::build_fault_entry(&fault));
                if fault.kind.is_power_loss() {
                    self.handle_power_loss(time_us, node);
                }
            }
            EventKind::Restart => {
                self.push_record_at(time_us, Entry::Restart { node });
                self.tasks.push(time_us, Task::Reconnect { node });
            }
            EventKind::Report(Report::History(event)) => {
                self.last_change_us = time_us;
                self.clients.track_attempts(&event);
                self.push_record_at(time_us, Entry::Node { node, event: *event });
            }
            EventKind::Report(Report::Reply { id, result }) => {
                self.handle_reply(time_us, node, id, *result)
            }
            EventKind::Report(Report::Received(receipt)) => self.handle_receipt(time_us, &receipt),
            EventKind::Report(Report::InvoiceChanged(id)) => self.read_invoice(node, id),
            EventKind::Report(Report::Reservation(view)) => {
                if self.phase == Phase::Drain {
                    self.close_reservation(node, &view, None);
                }
            }
            EventKind::Report(Report::SyncRequest(sync_request)) => {
                self.handle_sync_request(time_us, node, sync_request)
            }
            EventKind::Report(Report::ForwardedRequest(id, request)) => {
                self.handle_forwarded_request(time_us, node, id, &request)
            }
            EventKind::Report(Report::Recording(recording)) => {
                self.schedule_replays(node, &recording)
            }
            EventKind::Report(Report::Radio(state)) => {
                self.push_record_at(time_us, Entry::Radio { node, is_on: state == RadioState::On });
            }
            EventKind::Report(Report::StoreFailed(cause)) => {
                return Err(TownError::Store { node, time: Time(time_us), cause });
            }
        }
        Ok(())
    }

    fn sample_nodes(&mut self) {
        for (node, statistics) in (0..).zip(self.list_statistics()) {
            let Some(statistics) = statistics else { continue };
            let routing_state_bytes = statistics.mesh_state_bytes + statistics.routing_state_bytes;
            self.push_record(Entry::Sample {
                node,
                routing_state_bytes: routing_state_bytes as u64,
                known_channel_count: statistics.known_channel_count as u64,
                resolve_wait_frame_count: Some(statistics.resolve_wait_frame_count),
                channel_state_bytes: Some(statistics.max_channel_bytes as u64),
                memory_bytes: None,
            });
        }
    }

    fn list_activities(&mut self) -> Vec<DeviceActivity> {
        let time_us = self.engine.get_now_us();
        let get_activity = |machine: &mut Machine| machine.get_activity(time_us);
        self.iter_nodes().map(|node| self.engine.visit_device(node, get_activity)).collect()
    }

    fn list_originated_bytes(&mut self) -> Vec<u64> {
        self.engine.visit_devices(|machine| machine.get_originated_bytes())
    }

    fn list_statistics(&mut self) -> Vec<Option<Statistics>> {
        self.engine.visit_devices(|machine| machine.get_statistics())
    }

    fn iter_nodes(&self) -> std::ops::Range<NodeId> {
        0..self.keys.len() as NodeId
    }

    fn push_record(&mut self, entry: Entry) {
        self.push_record_at(self.engine.get_now_us(), entry);
    }

    fn push_record_at(&mut self, time_us: i64, entry: Entry) {
        self.observer.handle_record(Record { time: Time(time_us), entry });
    }
}
