//! The emulator process: applies the link model to UDP sessions in real time. One thread runs the
//! model, one reads the socket, and several run the sessions' streams.
//!
//! A node may talk to the emulator directly. In a cluster, [`Gateway`] threads on the nodes'
//! machines make the per-node system calls and exchange batches with the emulator.

mod gateway;
mod hub;
mod lag;
mod peers;
mod send_time;
mod session;
mod shard;
mod socket;
#[cfg(test)]
mod tests;

use std::hash::BuildHasher;
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender, TryRecvError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use meshpay_base::Instant;
use meshpay_emulator_client::MAX_DATAGRAM_BYTES;
use meshpay_history::Traffic;
use meshpay_scenario::{NodeId, Scenario};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

pub use self::gateway::Gateway;
use self::hub::Hub;
pub use self::hub::compute_join_interval_us;
pub use self::lag::{LATE_FRAME_LAG_US, LagWindow};
use self::shard::{Instruction, Report, Shard};

/// The longest that a command waits.
const MAX_SLEEP: Duration = Duration::from_millis(20);
/// The least time between two turns of the hub, each of which may wake every shard.
const MIN_TURN_INTERVAL: Duration = Duration::from_micros(500);
const SHARD_COUNT: usize = 4;
/// The inputs that wait for a shard, and the most that it handles before it sends.
const MAX_SHARD_INPUT_COUNT: usize = 256;

/// An instruction from whoever runs the emulator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "command", rename_all = "snake_case")]
pub enum Command {
    /// Sets time 0, in microseconds since the Unix epoch. No link exists before this command.
    Start { storm_start_unix_us: i64 },
    /// Ends the links of a node that was killed outside the scenario's faults.
    PowerOff { node: NodeId },
    /// Gives each pair a contact that never ends.
    AddContacts { pairs: Vec<(NodeId, NodeId)> },
    /// Ends the emulator.
    Stop,
}

/// What the emulator measured.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    /// The link model's counters.
    pub traffic: Traffic,
    /// How well the emulator kept up.
    pub performance: Performance,
    /// When nodes were cut off from the emulator.
    pub outages: Vec<Outage>,
}

/// How closely the emulator followed the link model during the storm.
///
/// A frame's lag is the time from when the model delivers it until the emulator sends it, plus the
/// round trip of the next probe through the receiver's gateway.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Performance {
    /// The frames that were delivered.
    pub frame_count: u64,
    /// The most frames that were delivered in one second.
    pub peak_frames_per_s: u64,
    /// The median lag.
    pub lag_p50_us: u64,
    /// The 99th percentile of the lag.
    pub lag_p99_us: u64,
    /// The largest lag.
    pub lag_max_us: u64,
    /// The 99th percentile of the lag without the probe's round trip: the model thread's part.
    pub model_lag_p99_us: u64,
    /// When the frames were late: one entry for each 10 s from time 0.
    pub lag_windows: Vec<LagWindow>,
    /// How often a node did not acknowledge in time: it was paused, dead or overloaded, or a
    /// datagram was lost.
    pub retransmission_count: u64,
    /// Frames dropped because 64 KiB were already waiting for their receiver.
    pub overflow_frame_count: u64,
}

/// An interval in which a node had no links because its gateway had stopped answering.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outage {
    /// The node, which need not have been running.
    pub node: NodeId,
    /// When the gateway was last heard, from the start of the storm.
    pub start_us: i64,
    /// When the node had a session through an answering gateway again.
    pub end_us: i64,
}

/// Returns the system time in microseconds since the Unix epoch.
pub fn get_unix_us() -> i64 {
    let elapsed = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
    i64::try_from(elapsed.as_micros()).unwrap_or(i64::MAX)
}

/// The emulator's socket.
pub struct Emulator {
    socket: UdpSocket,
    origin: std::time::Instant,
}

enum ShardInput {
    Datagram(SocketAddr, Vec<u8>),
    Instructions(Vec<Instruction>),
}

fn get_shard_index(address: SocketAddr) -> usize {
    FxBuildHasher.hash_one(address.port()) as usize % SHARD_COUNT
}

impl Emulator {
    /// Listens on `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Ok(Self { socket: socket::bind_socket(address)?, origin: std::time::Instant::now() })
    }

    /// Returns the address that nodes and gateways send to.
    pub fn get_address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Serves the nodes of `scenario` until [`Command::Stop`] arrives or `commands` closes.
    pub fn serve_nodes(
        &self,
        scenario: &Scenario,
        seed: u64,
        commands: &Receiver<Command>,
    ) -> io::Result<Summary> {
        // The threads below inherit it.
        socket::raise_thread_priority();
        let is_stopped = &AtomicBool::new(false);
        std::thread::scope(|scope| {
            let (report_sender, reports) = mpsc::channel();
            let spawn_shard = |_| {
                let (sender, inputs) = mpsc::sync_channel(MAX_SHARD_INPUT_COUNT);
                let report_sender = report_sender.clone();
                (sender, scope.spawn(move || self.run_shard(&inputs, &report_sender)))
            };
            let (shards, threads): (Vec<_>, Vec<_>) = (0..SHARD_COUNT).map(spawn_shard).unzip();
            let senders = shards.clone();
            let reader = scope.spawn(move || self.read_datagrams(&senders, is_stopped));
            let run_hub = || self.run_hub(Hub::new(scenario, seed), commands, &reports, shards);
            let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(run_hub));
            is_stopped.store(true, Ordering::Relaxed);
            let mut summary = result.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            for thread in threads {
                let shard = thread.join().expect("a shard does not panic");
                summary.performance.retransmission_count += shard.retransmission_count;
                summary.performance.overflow_frame_count += shard.overflow_frame_count;
            }
            reader.join().expect("the reader does not panic").map(|()| summary)
        })
    }

    fn get_now(&self) -> Instant {
        Instant(0) + self.origin.elapsed()
    }

    fn run_hub(
        &self,
        mut hub: Hub,
        commands: &Receiver<Command>,
        reports: &Receiver<Vec<Report>>,
        shards: Vec<SyncSender<ShardInput>>,
    ) -> Summary {
        loop {
            let timeout = MAX_SLEEP.min(hub.get_next_deadline() - self.get_now());
            let first_list = reports.recv_timeout(timeout).into_iter();
            let lists: Vec<_> = first_list.chain(reports.try_iter()).collect();
            let now = self.get_now();
            match commands.try_recv() {
                Ok(Command::Start { storm_start_unix_us }) => {
                    hub.start_clock(now, get_unix_us().saturating_sub(storm_start_unix_us));
                }
                Ok(Command::PowerOff { node }) => hub.end_session(now, node),
                Ok(Command::AddContacts { pairs }) => hub.add_contacts(now, &pairs),
                Ok(Command::Stop) | Err(TryRecvError::Disconnected) => {
                    return hub.into_summary(now);
                }
                Err(TryRecvError::Empty) => {}
            }
            lists.into_iter().flatten().for_each(|report| hub.handle_report(now, report));
            hub.handle_timeout(self.get_now());
            let mut lists: [_; SHARD_COUNT] =
                std::array::from_fn(|_| Vec::with_capacity(hub.instructions.len()));
            for (address, instruction) in hub.instructions.drain(..) {
                lists[get_shard_index(address)].push(instruction);
            }
            for (shard, list) in shards.iter().zip(lists).filter(|(_, list)| !list.is_empty()) {
                shard.send(ShardInput::Instructions(list)).expect("a shard outlives its senders");
            }
            std::thread::sleep(now + MIN_TURN_INTERVAL - self.get_now());
        }
    }

    fn read_datagrams(
        &self,
        shards: &[SyncSender<ShardInput>],
        is_stopped: &AtomicBool,
    ) -> io::Result<()> {
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
        while !is_stopped.load(Ordering::Relaxed) {
            match self.socket.recv_from(&mut buffer) {
                Ok((length, source)) => shards[get_shard_index(source)]
                    .send(ShardInput::Datagram(source, buffer[..length].to_vec()))
                    .expect("a shard outlives its senders"),
                Err(_) => socket::wait_for_datagram([&self.socket], MAX_SLEEP)?,
            }
        }
        Ok(())
    }

    /// Returns the shard once `inputs` has closed.
    fn run_shard(&self, inputs: &Receiver<ShardInput>, reports: &Sender<Vec<Report>>) -> Shard {
        let mut shard = Shard::default();
        loop {
            let timeout = shard.get_next_deadline().map_or(Duration::MAX, |at| at - self.get_now());
            let first_input = match inputs.recv_timeout(timeout) {
                Err(RecvTimeoutError::Disconnected) => return shard,
                result => result.into_iter(),
            };
            for input in first_input.chain(inputs.try_iter()).take(MAX_SHARD_INPUT_COUNT) {
                let now = self.get_now();
                match input {
                    ShardInput::Datagram(source, bytes) => {
                        shard.handle_datagram(now, source, &bytes)
                    }
                    ShardInput::Instructions(list) => {
                        list.into_iter().for_each(|it| shard.handle_instruction(now, it))
                    }
                }
            }
            // The sessions retransmit what a failed send loses.
            shard.flush_datagrams(self.get_now(), |to, datagram| {
                drop(self.socket.send_to(datagram, to))
            });
            if !shard.reports.is_empty() {
                // The hub stops first.
                let _ = reports.send(std::mem::take(&mut shard.reports));
            }
        }
    }
}
