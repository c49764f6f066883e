//! The network between the replicas. A cut link holds its bytes back, and delivers them late.

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

/// The marker, the version and the initiator's replica id.
const PREAMBLE_BYTES: usize = 10;
const OPERATOR_ID: u64 = 0;

/// The replicas on the minority's side of a partition.
#[derive(Default)]
pub struct Partition {
    pub indexes: BTreeSet<usize>,
    pub ids: BTreeSet<u64>,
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
    let wait_for_link = move || {
        let is_cut = |it: &Partition| {
            source_id != OPERATOR_ID && it.ids.contains(&source_id) != it.indexes.contains(&index)
        };
        while is_cut(&partition.lock().unwrap()) {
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
    wait_for_link: impl Fn(),
) -> io::Result<()> {
    target.set_nodelay(true)?;
    let mut buffer = vec![0; 1 << 16];
    loop {
        let byte_count = source.read(&mut buffer).unwrap_or(0);
        wait_for_link();
        if byte_count == 0 {
            return target.shutdown(Shutdown::Write);
        }
        target.write_all(&buffer[..byte_count])?;
    }
}
