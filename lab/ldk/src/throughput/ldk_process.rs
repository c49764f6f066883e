//! One LDK node as a process. Each connection has a thread, so LDK verifies and signs for several
//! channels in parallel.
//!
//! Monitor updates are appended to a log with group commit, and no message leaves before its
//! update is synced. The channel manager is saved in the background, as LDK prescribes. The log is
//! never read or compacted, which only saves LDK work.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::ensure;
use meshpay_scenario::{FeeSettings, NodeId};
use serde::{Deserialize, Serialize};

use super::{BALANCE_CENTS, RELAY};
use crate::ldk::{Attempt, AttemptId, Hop, Node, NodeSetup, Outcome, derive_node_key, derive_seed};

const MANAGER_SAVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    store_directory: PathBuf,
    node: NodeId,
    pair_count: u32,
    /// The relay ignores it and picks a free port.
    relay_port: u16,
}

/// A line of standard input: pay the next node through the relay.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub short_ids: [u64; 2],
    pub amount_cents: u64,
}

/// A line of standard output.
#[derive(Serialize, Deserialize)]
pub enum Notice {
    Listening {
        port: u16,
    },
    /// All channels are usable. Their ids are listed by peer.
    Ready {
        short_ids: BTreeMap<NodeId, u64>,
    },
    Finished {
        is_saved: bool,
    },
    Claimed {
        amount_cents: u64,
    },
}

/// What the threads share.
struct Shared {
    node: Node,
    event_signal: SyncSender<()>,
    store_signal: SyncSender<()>,
}

impl Shared {
    /// A full channel means that its thread will run anyway.
    fn wake_threads(&self) {
        self.store_signal.try_send(()).ok();
        self.event_signal.try_send(()).ok();
    }
}

fn derive_process_seed(node: NodeId) -> [u8; 32] {
    derive_seed("process", &[node.into()])
}

fn print_notice(notice: &Notice) -> anyhow::Result<()> {
    Ok(writeln!(std::io::stdout(), "{}", serde_json::to_string(notice)?)?)
}

/// Runs until standard input or a connection closes.
pub fn run(args: Args) -> anyhow::Result<()> {
    std::fs::create_dir_all(&args.store_directory)?;
    let sockets = connect_peers(&args)?;
    let derive_key = |&peer: &NodeId| (peer, derive_node_key(&derive_process_seed(peer)));
    let setup = NodeSetup {
        seed: derive_process_seed(args.node),
        peer_keys: sockets.keys().map(derive_key).collect(),
        fees: FeeSettings::default(),
        intercepts_forwards: false,
    };
    let ((event_signal, events), (store_signal, writes)) = (sync_channel(1), sync_channel(1));
    let shared =
        Arc::new(Shared { node: Node::boot(&setup, 0, None)?, event_signal, store_signal });
    for (&peer, socket) in &sockets {
        socket.set_nodelay(true)?;
        shared.node.open_connection(peer, args.node == RELAY)?;
        let socket = socket.try_clone()?;
        spawn_thread(&shared, move |shared| read_socket(shared, peer, socket));
    }
    let log = File::create(args.store_directory.join("monitors.log"))?;
    spawn_thread(&shared, move |shared| sync_monitors(shared, log, &writes));
    spawn_thread(&shared, move |shared| save_manager(shared, &args.store_directory));
    spawn_thread(&shared, move |shared| send_orders(shared, args.node));

    let run_until = |is_done: &dyn Fn(&Node) -> bool| {
        while !is_done(&shared.node) {
            events.recv()?;
            process_events(&shared, &sockets)?;
        }
        anyhow::Ok(())
    };
    shared.wake_threads();
    run_until(&|node| sockets.keys().all(|peer| node.is_connected(*peer)))?;
    for &peer in sockets.keys().filter(|_| args.node == RELAY) {
        shared.node.open_channel(peer, BALANCE_CENTS, BALANCE_CENTS)?;
    }
    shared.wake_threads();
    run_until(&|node| node.list_short_ids().len() == sockets.len())?;
    print_notice(&Notice::Ready { short_ids: shared.node.list_short_ids() })?;
    run_until(&|_| false)
}

/// Ends the process when `body` returns.
fn spawn_thread(
    shared: &Arc<Shared>,
    body: impl FnOnce(&Shared) -> anyhow::Result<()> + Send + 'static,
) {
    let shared = Arc::clone(shared);
    std::thread::spawn(move || {
        let result = body(&shared).inspect_err(|error| eprintln!("LDK node: {error:#}"));
        std::process::exit(result.is_err().into());
    });
}

fn connect_peers(args: &Args) -> anyhow::Result<BTreeMap<NodeId, TcpStream>> {
    if args.node != RELAY {
        let mut socket = TcpStream::connect((Ipv4Addr::LOCALHOST, args.relay_port))?;
        socket.write_all(&args.node.to_le_bytes())?;
        return Ok(BTreeMap::from([(RELAY, socket)]));
    }
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    print_notice(&Notice::Listening { port: listener.local_addr()?.port() })?;
    let accept_peer = |_| {
        let (mut socket, mut id_bytes) = (listener.accept()?.0, [0; 4]);
        socket.read_exact(&mut id_bytes)?;
        Ok((NodeId::from_le_bytes(id_bytes), socket))
    };
    (0..2 * args.pair_count).map(accept_peer).collect()
}

fn process_events(shared: &Shared, sockets: &BTreeMap<NodeId, TcpStream>) -> anyhow::Result<()> {
    let outcomes = shared.node.process_events(|_| true)?;
    shared.store_signal.try_send(()).ok();
    let output = shared.node.take_socket_output();
    ensure!(output.closed_peers.is_empty(), "LDK disconnected nodes {:?}", output.closed_peers);
    for (peer, bytes) in output.bytes {
        (&sockets[&peer]).write_all(&bytes)?;
    }
    outcomes.into_iter().try_for_each(|outcome| match outcome {
        Outcome::Sent(_) => print_notice(&Notice::Finished { is_saved: true }),
        Outcome::Failed(_) => print_notice(&Notice::Finished { is_saved: false }),
        Outcome::Claimed { amount_cents, .. } => print_notice(&Notice::Claimed { amount_cents }),
        Outcome::Refused { .. } => Ok(()),
    })
}

fn read_socket(shared: &Shared, peer: NodeId, mut socket: TcpStream) -> anyhow::Result<()> {
    let mut buffer = vec![0; 256 * 1024];
    while let Ok(byte_count @ 1..) = socket.read(&mut buffer) {
        shared.node.handle_bytes(peer, &buffer[..byte_count]);
        shared.wake_threads();
    }
    Ok(())
}

fn sync_monitors(shared: &Shared, mut log: File, signals: &Receiver<()>) -> anyhow::Result<()> {
    for batch in signals.iter().filter_map(|()| shared.node.take_writes()) {
        log.write_all(&batch.bytes)?;
        log.sync_data()?;
        shared.node.complete_writes(&batch)?;
        shared.wake_threads();
    }
    Ok(())
}

fn save_manager(shared: &Shared, directory: &Path) -> anyhow::Result<()> {
    loop {
        std::thread::sleep(MANAGER_SAVE_INTERVAL);
        let Some(bytes) = shared.node.encode_changed_manager() else { continue };
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(&bytes)?;
        file.as_file().sync_data()?;
        file.persist(directory.join("manager"))?;
    }
}

fn send_orders(shared: &Shared, payer: NodeId) -> anyhow::Result<()> {
    let keys = [RELAY, payer + 1].map(|node| derive_node_key(&derive_process_seed(node)));
    for (payment_index, line) in (0..).zip(std::io::stdin().lines()) {
        let Order { short_ids, amount_cents } = serde_json::from_str(&line?)?;
        let hops = [(0, 0), (1, amount_cents)].map(|(index, kept_cents)| Hop {
            key: keys[index],
            short_id: short_ids[index],
            kept_cents,
        });
        let id = AttemptId { payment_index, attempt_index: 0 };
        shared.node.start_attempt(&Attempt {
            id,
            hops: &hops,
            invoice: None,
            may_be_carried: false,
        })?;
        shared.wake_threads();
    }
    Ok(())
}
