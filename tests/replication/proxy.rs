//! The network between the replicas. A cut link holds its bytes back, and delivers them late.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

/// The marker, the version and the initiator's replica id.
const PREAMBLE_BYTES: usize = 10;
pub const OPERATOR_ID: u64 = 0;

/// The replicas on the minority's side of a partition.
#[derive(Default)]
pub struct Partition {
    pub indexes: BTreeSet<usize>,
    pub ids: BTreeSet<u64>,
    /// The connections that are cut besides, by the initiator's id and the target's index.
    pub links: BTreeSet<(u64, usize)>,
    /// A slow link: each connection to the replica with this index stalls after so many further bytes.
    pub byte_limit: Option<(usize, usize)>,
    /// Whether a connection has reached `byte_limit`.
    pub has_stalled: bool,
    /// The delays of a new connection and of each read in either direction, by the initiator's id and the target's index.
    pub delays: BTreeMap<(u64, usize), (Duration, Duration)>,
}

/// Forwards the connections at `address` to the replica with `index`, which listens at `target`.
pub fn start_proxy(
    address: SocketAddr,
    target: SocketAddr,
    index: usize,
    partition: Arc<Mutex<Partition>>,
) {
    let listener = TcpListener::bind(address).unwrap();
    thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let partition = partition.clone();
            thread::spawn(move || forward_connection(stream, target, index, partition));
        }
    });
}

fn forward_connection(
    mut source: TcpStream,
    target: SocketAddr,
    index: usize,
    partition: Arc<Mutex<Partition>>,
) -> io::Result<()> {
    let mut preamble = [0; PREAMBLE_BYTES];
    source.read_exact(&mut preamble)?;
    let source_id = u64::from_be_bytes(preamble[2..].try_into().unwrap());
    let delays = partition.lock().unwrap().delays.get(&(source_id, index)).copied();
    let (connection_delay, read_delay) = delays.unwrap_or_default();
    thread::sleep(connection_delay);
    let mut total_bytes = 0;
    let wait_for_link = move |byte_count: usize| {
        total_bytes += byte_count * usize::from(partition.lock().unwrap().byte_limit.is_some());
        let is_cut = |it: &mut Partition| {
            let is_stalled =
                it.byte_limit.is_some_and(|(target, limit)| target == index && total_bytes > limit);
            it.has_stalled |= is_stalled;
            is_stalled
                || it.links.contains(&(source_id, index))
                || source_id != OPERATOR_ID
                    && it.ids.contains(&source_id) != it.indexes.contains(&index)
        };
        thread::sleep(read_delay);
        while is_cut(&mut partition.lock().unwrap()) {
            thread::sleep(Duration::from_millis(20));
        }
    };
    let mut target = TcpStream::connect(target)?;
    target.write_all(&preamble)?;
    let (replies, wait_for_reverse_link) =
        ((target.try_clone()?, source.try_clone()?), wait_for_link.clone());
    thread::spawn(move || copy_stream(replies.0, replies.1, wait_for_reverse_link));
    copy_stream(source, target, wait_for_link)
}

fn copy_stream(
    mut source: TcpStream,
    mut target: TcpStream,
    mut wait_for_link: impl FnMut(usize),
) -> io::Result<()> {
    target.set_nodelay(true)?;
    let mut buffer = vec![0; 1 << 16];
    loop {
        let byte_count = source.read(&mut buffer).unwrap_or(0);
        wait_for_link(byte_count);
        if byte_count == 0 {
            return target.shutdown(Shutdown::Write);
        }
        target.write_all(&buffer[..byte_count])?;
    }
}
