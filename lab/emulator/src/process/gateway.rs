//! A thread that batches the datagrams of many nodes on one machine.
//!
//! It holds no session state: it concatenates what the nodes send, and splits what the emulator
//! sends by node index. It routes the emulator's probes to its own node-facing socket, so that they
//! wait in the same queues as frames.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_emulator_client::{MAX_DATAGRAM_BYTES, wire};
use rustc_hash::FxHashMap;

use super::peers::{PROBE_NODE, Probe};
use super::socket::{Batch, bind_socket, raise_thread_priority, wait_for_datagram};

/// A gateway that has not heard the emulator for this long announces itself.
const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(100);
/// Each node datagram costs one system call, and each batch from the emulator up to hundreds.
const MAX_NODE_DATAGRAMS_PER_TURN: usize = 256;

/// Beyond this round trip, the nodes' links take the lag for congestion or loss.
const MAX_ROUND_TRIP_US: u64 = 20_000;

/// What a [`Gateway`] shares with its thread.
#[derive(Default)]
struct Flags {
    is_stopped: AtomicBool,
    is_lagging: AtomicBool,
}

/// A running gateway. Dropping it ends the thread.
pub struct Gateway {
    address: SocketAddr,
    flags: Arc<Flags>,
}

impl Gateway {
    /// Starts a gateway on the loopback interface for the emulator at `emulator_address`.
    pub fn start(emulator_address: SocketAddr) -> io::Result<Self> {
        let node_socket = bind_socket((Ipv4Addr::LOCALHOST, 0).into())?;
        let emulator_socket = bind_socket(match emulator_address {
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
        })?;
        emulator_socket.connect(emulator_address)?;
        let address = node_socket.local_addr()?;
        let flags = Arc::<Flags>::default();
        let forwarder = Forwarder {
            node_socket,
            emulator_socket,
            routes: FxHashMap::from_iter([(PROBE_NODE, address)]),
            buffer: vec![0; MAX_DATAGRAM_BYTES],
            batch: Batch::default(),
            flags: flags.clone(),
        };
        std::thread::Builder::new().name("gateway".into()).spawn(|| forwarder.run_loop())?;
        Ok(Self { address, flags })
    }

    /// Returns the address that nodes use in place of the emulator's.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns whether datagrams queue up in this gateway, in the emulator or between them.
    pub fn is_lagging(&self) -> bool {
        self.flags.is_lagging.load(Ordering::Relaxed)
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.flags.is_stopped.store(true, Ordering::Relaxed);
    }
}

/// The gateway's thread. It ignores socket errors, since the sessions retransmit.
struct Forwarder {
    node_socket: UdpSocket,
    emulator_socket: UdpSocket,
    routes: FxHashMap<u32, SocketAddr>,
    buffer: Vec<u8>,
    batch: Batch,
    flags: Arc<Flags>,
}

impl Forwarder {
    fn run_loop(mut self) -> io::Result<()> {
        raise_thread_priority();
        let origin = std::time::Instant::now();
        let get_now = || Instant(0) + origin.elapsed();
        let mut announce_at = get_now();
        while !self.flags.is_stopped.load(Ordering::Relaxed) {
            if self.forward_to_nodes() {
                announce_at = get_now() + ANNOUNCE_INTERVAL;
            } else if announce_at <= get_now() {
                announce_at = get_now() + ANNOUNCE_INTERVAL;
                let announcement = wire::encode_envelope(PROBE_NODE, &Probe::default());
                let _ = self.emulator_socket.send(&announcement);
            }
            if self.forward_to_emulator(get_now()) {
                continue;
            }
            let flush_delay = self.batch.get_flush_delay(get_now());
            if flush_delay.is_zero() {
                let timeout = self.batch.get_next_deadline().unwrap_or(announce_at) - get_now();
                wait_for_datagram([&self.node_socket, &self.emulator_socket], timeout)?;
            } else {
                // Until the next batch is due, node datagrams wait in the socket and wake no thread.
                wait_for_datagram([&self.emulator_socket], flush_delay)?;
            }
        }
        Ok(())
    }

    /// Splits one batch from the emulator, and returns whether there was one.
    fn forward_to_nodes(&mut self) -> bool {
        let Ok(length) = self.emulator_socket.recv(&mut self.buffer) else { return false };
        for envelope in wire::split_envelopes(&self.buffer[..length]).flatten() {
            if envelope.node == PROBE_NODE
                && let Ok(Probe { round_trip_us, .. }) = envelope.decode_body()
            {
                self.flags.is_lagging.store(round_trip_us > MAX_ROUND_TRIP_US, Ordering::Relaxed);
            }
            if let Some(address) = self.routes.get(&envelope.node) {
                let _ = self.node_socket.send_to(envelope.bytes, address);
            }
        }
        true
    }

    /// Batches the nodes' datagrams, and returns whether more may be waiting.
    fn forward_to_emulator(&mut self, now: Instant) -> bool {
        let send = |datagram: &[u8]| drop(self.emulator_socket.send(datagram));
        let mut datagram_count = 0;
        while datagram_count < MAX_NODE_DATAGRAMS_PER_TURN
            && let Ok((length, source)) = self.node_socket.recv_from(&mut self.buffer)
        {
            datagram_count += 1;
            for envelope in wire::split_envelopes(&self.buffer[..length]).flatten() {
                if (envelope.node as usize) < meshpay_scenario::MAX_NODE_COUNT {
                    self.routes.insert(envelope.node, source);
                }
                self.batch.append_envelopes(envelope.bytes, send);
            }
        }
        self.batch.flush_datagram(now, send);
        datagram_count == MAX_NODE_DATAGRAMS_PER_TURN
    }
}
