//! A UDP proxy on each link, which loses, duplicates, reorders, cuts and partitions.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::net::UdpSocket;

/// The probability of each of loss, duplication and delay.
const FAULT_PROBABILITY: f64 = 0.02;
const MAX_DELAY_MS: u64 = 300;
/// The probability that a datagram starts a cut of its link, in its direction only.
const CUT_PROBABILITY: f64 = 0.0001;
const MAX_CUT_MS: u64 = 6_000;

/// One end of a link.
#[derive(Clone)]
pub struct Port {
    /// The socket that the node lists as its neighbor.
    pub proxy: Arc<UdpSocket>,
    pub node_address: SocketAddr,
    pub is_partitioned: Arc<AtomicBool>,
}

/// Forwards the datagrams of `source` to `destination`, forever.
pub async fn forward_datagrams(source: Port, destination: Port, seed: u64) {
    let (mut rng, mut buffer) = (StdRng::seed_from_u64(seed), [0; 2048]);
    let mut cut_end = Instant::now();
    loop {
        let Ok(length) = source.proxy.recv(&mut buffer).await else { continue };
        let is_partitioned =
            [&source, &destination].iter().any(|it| it.is_partitioned.load(Ordering::Relaxed));
        if rng.random_bool(CUT_PROBABILITY) {
            cut_end = Instant::now() + Duration::from_millis(rng.random_range(1..MAX_CUT_MS));
        }
        if is_partitioned || Instant::now() < cut_end || rng.random_bool(FAULT_PROBABILITY) {
            continue;
        }
        let is_delayed = rng.random_bool(FAULT_PROBABILITY);
        if is_delayed || rng.random_bool(FAULT_PROBABILITY) {
            let (port, datagram) = (destination.clone(), buffer[..length].to_vec());
            let delay = Duration::from_millis(rng.random_range(1..MAX_DELAY_MS));
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                port.proxy.send_to(&datagram, port.node_address).await.ok();
            });
        }
        if !is_delayed {
            destination.proxy.send_to(&buffer[..length], destination.node_address).await.ok();
        }
    }
}
