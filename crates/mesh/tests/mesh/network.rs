//! A scripted network of meshes on a virtual clock: 250 kbit/s links with 10 ms of latency.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, LINK_QUEUE_FRAME_COUNT, LinkId, LinkKind, NodeKind};
use meshpay_mesh::interception::Received;
use meshpay_mesh::{Carry, Event, Mesh, MeshConfig, MeshOptions, Message, Priority, PurgeToken};
use meshpay_protocol::{Credential, Identity, NodeKey};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

pub const LEDGER: usize = usize::MAX;
const BYTE_TIME: Duration = Duration::from_micros(32);
const FRAME_OVERHEAD_BYTES: usize = 20;

pub fn get_address(node: usize) -> Address {
    get_identity(node).address()
}

pub fn get_key(node: usize) -> NodeKey {
    get_identity(node).key()
}

pub fn get_identity(node: usize) -> Identity {
    Identity::from_seed(&meshpay_protocol::codec::hash("test-node", &node).0)
}

/// The credential that the ledger has issued to `node`.
pub fn get_credential(node: usize, kind: NodeKind) -> Credential {
    Credential::issue(&get_identity(LEDGER), get_key(node), kind)
}

pub fn create_message(destination: usize, payload: &[u8]) -> Message {
    Message {
        destination: get_address(destination),
        locator: None,
        priority: Priority::Lock,
        is_deferrable: false,
        lifetime: Duration::from_secs(30),
        carry: None,
        topic: None,
        payload: payload.to_vec(),
    }
}

pub fn create_carried_message(destination: usize, payload: &[u8]) -> Message {
    Message {
        carry: Some(Carry::default()),
        lifetime: Duration::from_secs(3600),
        ..create_message(destination, payload)
    }
}

pub struct Link {
    ends: [usize; 2],
    is_open: bool,
    /// Whether frames vanish although neither end has been told.
    pub is_silent: bool,
    pub latency: Duration,
    busy_until: Instant,
    queued_counts: [usize; 2],
    /// When each frame left its queue, its sender, and its payment byte count.
    pub frames: Vec<(Instant, usize, usize)>,
    /// The first frame of each sender.
    pub hellos: BTreeMap<usize, Vec<u8>>,
}

/// A node, a link, and the frame that arrives, or none when a frame leaves the queue.
type LinkEvent = (usize, usize, Option<Vec<u8>>);

pub struct Network {
    pub now: Instant,
    pub meshes: Vec<Mesh>,
    pub links: Vec<Link>,
    pub loss_rate: f64,
    /// The probability that a frame arrives twice, and the most by which each copy is delayed.
    pub duplicate_rate: f64,
    pub max_jitter: Duration,
    pub mtu_bytes: usize,
    /// A node whose links together carry only as much as one.
    pub shared_radio_node: Option<usize>,
    shared_radio_busy_until: Instant,
    /// Whether a frame is reported as drained before it is sent, as on UDP.
    pub is_drained_at_once: bool,
    /// The options of the meshes that are created from now on.
    pub options: MeshOptions,
    pub events: Vec<(Instant, usize, Event)>,
    /// The nodes whose meshes are created without a credential.
    pub uncertified_nodes: Vec<usize>,
    /// The dishonest nodes, and which messages each lets its mesh handle.
    pub filters: BTreeMap<usize, fn(&Received) -> bool>,
    kinds: Vec<NodeKind>,
    /// By time and order of creation.
    schedule: BTreeMap<(Instant, u64), LinkEvent>,
    scheduled_count: u64,
    rng: Xoshiro256PlusPlus,
}

impl Network {
    /// One node per letter of `kinds`: `K` for a kiosk, `P` for a phone.
    pub fn new(kinds: &str) -> Self {
        let get_kind = |letter| if letter == 'K' { NodeKind::Kiosk } else { NodeKind::Phone };
        let mut network = Self {
            now: Instant(0),
            meshes: Vec::new(),
            links: Vec::new(),
            loss_rate: 0.0,
            duplicate_rate: 0.0,
            max_jitter: Duration::ZERO,
            mtu_bytes: 512,
            shared_radio_node: None,
            shared_radio_busy_until: Instant(0),
            is_drained_at_once: false,
            options: MeshOptions::default(),
            events: Vec::new(),
            uncertified_nodes: Vec::new(),
            filters: BTreeMap::new(),
            kinds: kinds.chars().map(get_kind).collect(),
            schedule: BTreeMap::new(),
            scheduled_count: 0,
            rng: Xoshiro256PlusPlus::seed_from_u64(1),
        };
        network.meshes = (0..kinds.len()).map(|node| network.create_mesh(node)).collect();
        network
    }

    pub fn set_seed(&mut self, seed: u64) {
        self.rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    }

    pub fn create_mesh(&mut self, node: usize) -> Mesh {
        let (kind, is_certified) = (self.kinds[node], !self.uncertified_nodes.contains(&node));
        let config = MeshConfig {
            ledger_key: Some(get_key(LEDGER)),
            credential: is_certified.then(|| get_credential(node, kind)),
            options: self.options.clone(),
            ..MeshConfig::new(get_identity(node), kind)
        };
        Mesh::new(config, self.rng.random(), self.now)
    }

    /// Opens a radio link, and returns its index, which is also its id at both ends.
    pub fn connect(&mut self, a: usize, b: usize) -> usize {
        self.connect_by(LinkKind::Radio, a, b)
    }

    pub fn connect_path(&mut self, nodes: &[usize]) -> Vec<usize> {
        nodes.windows(2).map(|pair| self.connect(pair[0], pair[1])).collect()
    }

    pub fn connect_by(&mut self, kind: LinkKind, a: usize, b: usize) -> usize {
        let link = self.links.len();
        self.links.push(Link {
            ends: [a, b],
            is_open: true,
            is_silent: false,
            latency: Duration::from_millis(10),
            busy_until: self.now,
            queued_counts: [0; 2],
            frames: Vec::new(),
            hellos: BTreeMap::new(),
        });
        for node in [a, b] {
            self.meshes[node].handle_link_up(self.now, LinkId(link as u32), kind, self.mtu_bytes);
            self.drain_outputs(node);
        }
        link
    }

    pub fn disconnect(&mut self, link: usize) {
        self.links[link].is_open = false;
        for node in self.links[link].ends {
            self.meshes[node].handle_link_down(self.now, LinkId(link as u32));
            self.drain_outputs(node);
        }
    }

    /// Restarts `node` with no state, and gives it new links to the same neighbors.
    pub fn reboot(&mut self, node: usize) {
        let links = (0..self.links.len())
            .filter(|i| self.links[*i].is_open && self.links[*i].ends.contains(&node));
        let links: Vec<usize> = links.collect();
        links.iter().for_each(|link| self.disconnect(*link));
        self.meshes[node] = self.create_mesh(node);
        for link in links {
            self.connect(self.links[link].ends[0], self.links[link].ends[1]);
        }
    }

    /// Restarts `nodes` at once, each with the map that it has last stored.
    pub fn reboot_with_maps(&mut self, nodes: &[usize]) {
        let has_end = |link: &Link| link.is_open && link.ends.iter().any(|it| nodes.contains(it));
        let links = Vec::from_iter((0..self.links.len()).filter(|it| has_end(&self.links[*it])));
        // No end hears of another's shutdown, so the stored maps still have these links.
        links.iter().for_each(|link| self.links[*link].is_open = false);
        for &node in nodes {
            self.meshes[node] = self.create_mesh(node);
            let bytes = self.events.iter().rev().find_map(|event| match event {
                (_, source, Event::StoreMap(bytes)) if *source == node => Some(bytes),
                _ => None,
            });
            self.meshes[node].restore_map(self.now, bytes.expect("a stored map")).unwrap();
        }
        for link in links {
            self.disconnect(link);
            self.connect(self.links[link].ends[0], self.links[link].ends[1]);
        }
    }

    /// Restarts `node` so fast that no link ends, as on UDP. Frames of its last boot may still arrive.
    pub fn reboot_unnoticed(&mut self, node: usize) {
        self.meshes[node] = self.create_mesh(node);
        self.schedule.retain(|_, event| event.0 != node || event.2.is_some());
        for (index, link) in self.links.iter_mut().enumerate() {
            if link.is_open && link.ends.contains(&node) {
                link.queued_counts[usize::from(link.ends[1] == node)] = 0;
                self.meshes[node].handle_link_up(
                    self.now,
                    LinkId(index as u32),
                    LinkKind::Radio,
                    self.mtu_bytes,
                );
            }
        }
        self.drain_outputs(node);
    }

    pub fn send(&mut self, node: usize, message: Message) {
        self.send_from(node, None, message);
    }

    pub fn send_from(&mut self, node: usize, alias: Option<meshpay_mesh::Alias>, message: Message) {
        self.meshes[node].send_from(self.now, alias, message);
        self.drain_outputs(node);
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        loop {
            let timers = self.meshes.iter().enumerate();
            let timer =
                timers.filter_map(|(node, mesh)| Some((mesh.get_next_deadline()?, node))).min();
            let limit = timer.map_or(end, |timer| timer.0.min(end));
            if let Some(entry) = self.schedule.first_entry().filter(|entry| entry.key().0 <= limit)
            {
                let ((time, _), (node, link, frame)) = entry.remove_entry();
                self.now = time;
                self.handle_link_event(node, link, frame);
            } else if let Some((time, node)) = timer.filter(|timer| timer.0 <= end) {
                self.now = self.now.max(time);
                self.meshes[node].handle_timeout(self.now);
                self.drain_outputs(node);
                let deadline = self.meshes[node].get_next_deadline();
                assert!(deadline.is_none_or(|at| at > self.now), "node {node} left a timer due");
            } else {
                self.now = end;
                return;
            }
        }
    }

    /// When `payload` first reached `node`.
    pub fn find_delivery(&self, node: usize, payload: &[u8]) -> Option<Instant> {
        self.iter_deliveries(node).find(|delivery| delivery.1 == payload).map(|delivery| delivery.0)
    }

    pub fn iter_deliveries(&self, node: usize) -> impl Iterator<Item = (Instant, &[u8])> {
        self.events.iter().filter_map(move |(time, receiver, event)| match event {
            Event::Delivered { payload, .. } if *receiver == node => Some((*time, &payload[..])),
            _ => None,
        })
    }

    /// Whether a new message from `source` reaches `destination` within `limit_ms`.
    pub fn is_delivered(&mut self, source: usize, destination: usize, limit_ms: u64) -> bool {
        let payload: [u8; 8] = self.rng.random();
        self.send(source, create_message(destination, &payload));
        self.run_for_ms(limit_ms);
        self.find_delivery(destination, &payload).is_some()
    }

    pub fn count_frames(&self) -> usize {
        self.links.iter().map(|link| link.frames.len()).sum()
    }

    fn handle_link_event(&mut self, node: usize, index: usize, frame: Option<Vec<u8>>) {
        let (link, id) = (&mut self.links[index], LinkId(index as u32));
        match frame {
            _ if !link.is_open => {}
            Some(bytes) if self.filters.contains_key(&node) => {
                let messages = self.meshes[node].intercept_frame(self.now, id, &bytes);
                for message in messages.into_iter().filter(self.filters[&node]) {
                    self.meshes[node].resume_message(self.now, id, message);
                }
            }
            Some(bytes) => self.meshes[node].handle_frame(self.now, id, &bytes),
            None => {
                link.queued_counts[usize::from(link.ends[1] == node)] -= 1;
                self.meshes[node].handle_link_drained(self.now, id, 1);
            }
        }
        self.drain_outputs(node);
    }

    pub fn drain_outputs(&mut self, node: usize) {
        while let Some(event) = self.meshes[node].poll_event() {
            if let Event::Delivered { source, payload, arrival, .. } = &event {
                let token = PurgeToken::from_payload(payload);
                self.meshes[node].confirm_delivery(self.now, *arrival, *source, Some(token));
            }
            self.events.push((self.now, node, event));
        }
        while let Some(frame) = self.meshes[node].poll_frame(self.now) {
            let index = frame.link.0 as usize;
            let link = &mut self.links[index];
            let side = usize::from(link.ends[1] == node);
            link.queued_counts[side] += 1;
            assert!(link.queued_counts[side] <= LINK_QUEUE_FRAME_COUNT, "link {index} overflowed");
            assert!(frame.bytes.len() <= self.mtu_bytes, "a frame exceeds the MTU");
            let duration = BYTE_TIME * (frame.bytes.len() + FRAME_OVERHEAD_BYTES) as u32;
            link.busy_until = link.busy_until.max(self.now) + duration;
            if self.shared_radio_node.is_some_and(|node| link.ends.contains(&node)) {
                link.busy_until = self.shared_radio_busy_until.max(self.now) + duration;
                self.shared_radio_busy_until = link.busy_until;
            }
            link.frames.push((link.busy_until, node, frame.payment_byte_count));
            link.hellos.entry(node).or_insert_with(|| frame.bytes.clone());
            self.scheduled_count += 3;
            let drained_at = if self.is_drained_at_once { self.now } else { link.busy_until };
            self.schedule.insert((drained_at, self.scheduled_count), (node, index, None));
            if !link.is_silent && !self.rng.random_bool(self.loss_rate) {
                let is_duplicated =
                    self.duplicate_rate > 0.0 && self.rng.random_bool(self.duplicate_rate);
                for copy in 0..=u64::from(is_duplicated) {
                    let jitter = match self.max_jitter {
                        Duration::ZERO => Duration::ZERO,
                        max => max.mul_f64(self.rng.random::<f64>().powi(4)),
                    };
                    let key =
                        (link.busy_until + link.latency + jitter, self.scheduled_count + 1 + copy);
                    self.schedule
                        .insert(key, (link.ends[1 - side], index, Some(frame.bytes.clone())));
                }
            }
        }
    }
}
