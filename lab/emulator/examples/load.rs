//! Measures the emulator's lag under a synthetic load, with one socket per node.
//!
//! `cargo run --release -p meshpay-emulator --example load -- NODES FRAMES_PER_S GATEWAYS`
//!
//! The nodes form pairs. Each link's rate is set so that one 100-byte frame after another adds up
//! to `FRAMES_PER_S`. With 0 gateways the nodes send to the emulator directly.

use std::error::Error;
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::time::Duration;

use meshpay_base::Instant;
use meshpay_emulator::process::{Command, Emulator, Gateway, get_unix_us};
use meshpay_emulator_client::{Client, Event, MAX_DATAGRAM_BYTES};
use meshpay_scenario::{Contact, Contacts, Node, NodeKind, SECOND_US, Scenario, Settings};

const DURATION_US: u64 = 10 * SECOND_US;
const FRAME_BYTES: usize = 100;
const NODE_THREAD_COUNT: u32 = 4;

fn build_scenario(node_count: u32, frames_per_s: u64) -> Scenario {
    let mut settings = Settings::new("load", DURATION_US);
    let frame_bits = (FRAME_BYTES as u64 + u64::from(settings.link.frame_overhead_bytes)) * 8;
    let link_count = u64::from(node_count / 2);
    settings.link.rate_bps = (frames_per_s * frame_bits).div_ceil(link_count);
    // The links start one after another, so that their frames are not in phase.
    let contacts = (0..node_count / 2).map(|index| Contact {
        start_us: 1 + u64::from(index) * SECOND_US / link_count,
        end_us: DURATION_US,
        node_a: 2 * index,
        node_b: 2 * index + 1,
    });
    let nodes = vec![Node::new(NodeKind::Phone); node_count as usize];
    Scenario { contacts: Contacts::Stored(contacts.collect()), ..Scenario::new(settings, nodes) }
}

/// Polls the sockets of `nodes` in turn. Each node sends a frame whenever its last one has drained.
fn drive_nodes(nodes: &[(u32, SocketAddr)], duration: Duration) -> std::io::Result<()> {
    let start = std::time::Instant::now();
    let mut clients = Vec::new();
    for &(node, address) in nodes {
        let socket = UdpSocket::bind("127.0.0.1:0")?;
        socket.connect(address)?;
        socket.set_nonblocking(true)?;
        clients.push((socket, Client::new(node, 1, Instant(0))));
    }
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    while start.elapsed() < duration {
        for (socket, client) in &mut clients {
            let now = Instant(0) + start.elapsed();
            while let Ok(length) = socket.recv(&mut buffer) {
                client.handle_datagram(now, &buffer[..length]).map_err(std::io::Error::other)?;
            }
            client.handle_timeout(now);
            while let Some(event) = client.poll_event() {
                if let Event::LinkUp { link, .. } | Event::Drained { link, .. } = event {
                    client.send_frame(link, vec![0; FRAME_BYTES], 0);
                }
            }
            while let Some(datagram) = client.poll_datagram(now) {
                socket.send(&datagram)?;
            }
        }
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<u32> =
        std::env::args().skip(1).map(|it| it.parse()).collect::<Result<_, _>>()?;
    let [node_count @ (2..), frames_per_s @ (1..), gateway_count] = arguments[..] else {
        return Err("expected NODES (at least 2), FRAMES_PER_S (at least 1) and GATEWAYS".into());
    };
    let scenario = build_scenario(node_count, frames_per_s.into());
    let emulator = Emulator::bind("127.0.0.1:0".parse()?)?;
    let address = emulator.get_address()?;
    let gateways: Vec<_> =
        (0..gateway_count).map(|_| Gateway::start(address)).collect::<Result<_, _>>()?;
    let addresses =
        gateways.iter().map(Gateway::get_address).cycle().chain(std::iter::repeat(address));
    let nodes: Vec<_> = (0..node_count).zip(addresses).collect();
    let (sender, commands) = mpsc::channel();
    sender.send(Command::Start { storm_start_unix_us: get_unix_us() + SECOND_US as i64 })?;
    let summary = std::thread::scope(|scope| {
        for part in nodes.chunks(node_count.div_ceil(NODE_THREAD_COUNT) as usize) {
            // The emulator stops when the last thread has dropped its sender.
            let sender = sender.clone();
            scope.spawn(move || {
                let duration = Duration::from_micros(DURATION_US + SECOND_US);
                drive_nodes(part, duration).expect("the nodes' sockets work");
                drop(sender);
            });
        }
        drop(sender);
        emulator.serve_nodes(&scenario, 1, &commands)
    })?;
    println!("{:?}", summary.performance);
    Ok(())
}
