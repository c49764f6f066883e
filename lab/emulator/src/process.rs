//! The emulator process: one thread that applies the link model to UDP sessions in real time.
//!
//! A node may talk to the emulator directly. In a cluster, [`Gateway`] threads on the nodes'
//! machines make the per-node system calls and exchange batches with the emulator.

mod gateway;
mod hub;
mod lag;
mod peers;
mod session;
mod socket;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use meshpay_base::Instant;
use meshpay_emulator_client::MAX_DATAGRAM_BYTES;
use meshpay_history::Traffic;
use meshpay_scenario::{NodeId, Scenario};
use serde::{Deserialize, Serialize};

pub use self::gateway::Gateway;
use self::hub::Hub;
pub use self::lag::{LATE_FRAME_LAG_US, LagWindow};

/// The longest that a command waits.
const MAX_SLEEP: Duration = Duration::from_millis(20);
/// The datagrams that are read before due events are served again.
const MAX_DATAGRAMS_PER_TURN: usize = 32;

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
}

impl Emulator {
    /// Listens on `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Ok(Self { socket: socket::bind_socket(address)? })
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
        socket::raise_thread_priority();
        let mut hub = Hub::new(scenario, seed);
        let origin = std::time::Instant::now();
        let get_now = || Instant(0) + origin.elapsed();
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
        loop {
            match commands.try_recv() {
                Ok(Command::Start { storm_start_unix_us }) => {
                    hub.start_clock(get_now(), get_unix_us().saturating_sub(storm_start_unix_us));
                }
                Ok(Command::PowerOff { node }) => hub.end_session(get_now(), node),
                Ok(Command::AddContacts { pairs }) => hub.add_contacts(get_now(), &pairs),
                Ok(Command::Stop) | Err(TryRecvError::Disconnected) => {
                    return Ok(hub.into_summary(get_now()));
                }
                Err(TryRecvError::Empty) => {}
            }
            for _ in 0..MAX_DATAGRAMS_PER_TURN {
                let Ok((length, source)) = self.socket.recv_from(&mut buffer) else { break };
                hub.handle_datagram(get_now(), source, &buffer[..length]);
            }
            hub.handle_timeout(get_now());
            // The sessions retransmit what a failed send loses.
            hub.flush_datagrams(get_now(), |to, datagram| drop(self.socket.send_to(datagram, to)));
            let timeout = hub.get_next_deadline().map_or(MAX_SLEEP, |at| at - get_now());
            socket::wait_for_datagram([&self.socket], timeout.min(MAX_SLEEP))?;
        }
    }
}
