//! A link between two nodes that a test can slow down or cut.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::time::{Duration, Instant};

use crate::support::network::Network;

/// The one-way delay, or `None` while the link is cut.
type Condition = Mutex<Option<Duration>>;

/// The bytes to corrupt in the next frame that holds them.
type Corruption = Arc<Mutex<Option<Vec<u8>>>>;

/// Edits a datagram, and returns whether to forward it.
type Filter = Arc<Mutex<Option<Box<dyn FnMut(&mut Vec<u8>) -> bool + Send>>>>;

/// Forwards datagrams until it is dropped.
pub struct Link(Arc<Condition>, Corruption, [Filter; 2]);

impl Link {
    /// Restarts two neighbors so that their datagrams pass through the returned link.
    pub fn insert(network: &mut Network, indices: [usize; 2]) -> Self {
        let link = Self::insert_without_waiting(network, indices);
        network.wait_until_idle();
        link
    }

    /// As [`insert`](Self::insert), for a network with a reservation, which is never idle.
    pub fn insert_without_waiting(network: &mut Network, indices: [usize; 2]) -> Self {
        let addresses =
            indices.map(|it| network.nodes[it].home.read_config().unwrap().udp_listen.unwrap());
        let sockets = addresses.map(|address| UdpSocket::bind((address.ip(), 0)).unwrap());
        let link = Self(
            Arc::new(Mutex::new(Some(Duration::ZERO))),
            Corruption::default(),
            Default::default(),
        );
        for (own, other) in [(0, 1), (1, 0)] {
            let node = &mut network.nodes[indices[own]];
            node.kill();
            node.edit_config(|config| {
                config.neighbors.retain(|neighbor| *neighbor != addresses[other].into());
                config.neighbors.push(sockets[own].local_addr().unwrap().into());
            });
            node.start();
            let [input, output] = [own, other].map(|it| sockets[it].try_clone().unwrap());
            forward_datagrams(
                input,
                output,
                addresses[other],
                Arc::downgrade(&link.0),
                link.1.clone(),
                link.2[own].clone(),
            );
        }
        link
    }

    /// Restores the link, with `delay` in each direction.
    pub fn set_delay(&self, delay: Duration) {
        *self.0.lock().unwrap() = Some(delay);
    }

    /// Drops every datagram, also those in flight.
    pub fn cut(&self) {
        *self.0.lock().unwrap() = None;
    }

    /// Inverts one bit of `bytes` in the next frame that holds them.
    pub fn corrupt_next_frame(&self, bytes: &[u8]) {
        *self.1.lock().unwrap() = Some(bytes.to_vec());
    }

    /// Applies `filter` to the datagrams that end 0 or 1 of the link sends.
    pub fn set_filter(
        &self,
        end: usize,
        filter: impl FnMut(&mut Vec<u8>) -> bool + Send + 'static,
    ) {
        *self.2[end].lock().unwrap() = Some(Box::new(filter));
    }

    pub fn is_corruption_pending(&self) -> bool {
        self.1.lock().unwrap().is_some()
    }
}

fn corrupt_frame(datagram: &mut [u8], corruption: &Corruption) {
    let [b'M', b'P', _version, 0, frame @ ..] = datagram else { return };
    corruption.lock().unwrap().take_if(|bytes| {
        let index = frame.windows(bytes.len()).position(|window| window == bytes);
        index.inspect(|index| frame[*index] ^= 1).is_some()
    });
}

fn forward_datagrams(
    input: UdpSocket,
    output: UdpSocket,
    destination: SocketAddr,
    condition: Weak<Condition>,
    corruption: Corruption,
    filter: Filter,
) {
    let (sender, receiver) = mpsc::channel();
    let get_delay = |condition: &Weak<Condition>| *condition.upgrade()?.lock().unwrap();
    let input_condition = condition.clone();
    input.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    std::thread::spawn(move || {
        let mut buffer = [0; 1500];
        while input_condition.strong_count() > 0 {
            if let (Ok(length), Some(delay)) =
                (input.recv(&mut buffer), get_delay(&input_condition))
            {
                corrupt_frame(&mut buffer[..length], &corruption);
                let mut datagram = buffer[..length].to_vec();
                if filter.lock().unwrap().as_mut().is_none_or(|filter| filter(&mut datagram)) {
                    sender.send((Instant::now() + delay, datagram)).unwrap();
                }
            }
        }
    });
    std::thread::spawn(move || {
        for (arrival, datagram) in receiver {
            std::thread::sleep(arrival.saturating_duration_since(Instant::now()));
            if get_delay(&condition).is_some() {
                output.send_to(&datagram, destination).ok();
            }
        }
    });
}
