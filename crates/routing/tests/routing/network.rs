//! Routers joined by an ideal mesh, with channels that move balances when a lock gets through.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_protocol::{Amount, FailureReason, FeePolicy, Hop, ReleaseCause};
use meshpay_routing::{
    ChannelInfo, MessageError, Output, PathEstimate, ProbeResult, Radio, Router, RouterConfig,
    RouterOptions, SearchId, SearchRequest,
};

pub const MAX_HOP_COUNT: u8 = 6;
pub const MAX_FEE_CENTS: u64 = 50;
const LINK_DELAY: Duration = Duration::from_millis(20);
const MESSAGE_DELAY: Duration = Duration::from_millis(100);

pub fn get_address(node: usize) -> Address {
    // Reversing the bits keeps the order of addresses unrelated to the order of nodes.
    let [a, b, c, d] = (node as u32).reverse_bits().to_be_bytes();
    Address([a, b, c, d, 0, 0])
}

fn get_node(Address([a, b, c, d, ..]): Address) -> usize {
    u32::from_be_bytes([a, b, c, d]).reverse_bits() as usize
}

/// The conditions that the mesh reports.
#[derive(Default)]
pub struct Mesh {
    pub kinds: Vec<NodeKind>,
    pub has_internet: bool,
    pub is_sleep_common: bool,
    pub congested_nodes: BTreeSet<usize>,
    /// Whether their queues hold only classes that interactive payments pass.
    pub is_congestion_background: bool,
    /// The mesh has no estimate and no report of these nodes.
    pub unknown_nodes: BTreeSet<usize>,
    /// If present, routing messages are lost, and the mesh expects this delay of a carried lock.
    pub carry_delay: Option<Duration>,
    /// Whether routing messages still reach a neighbor while `carry_delay` is present.
    pub has_live_neighbors: bool,
    /// Their peers know that these nodes are unreachable.
    pub flat_nodes: BTreeSet<usize>,
    /// These nodes swallow what they get.
    pub silent_nodes: BTreeSet<usize>,
    pub neighbors: BTreeMap<usize, Vec<usize>>,
    /// The delay between neighbors, if it is not `LINK_DELAY`.
    pub link_delay: Option<Duration>,
    /// The delay between two nodes, the lower first, if it is not `MESSAGE_DELAY`.
    pub delays: BTreeMap<[usize; 2], Duration>,
}

impl Mesh {
    fn are_neighbors(&self, first: usize, second: usize) -> bool {
        let hears =
            |node, other| self.neighbors.get(&node).is_some_and(|nodes| nodes.contains(&other));
        hears(first, second) || hears(second, first)
    }
}

pub struct NodeRadio<'a>(pub &'a Mesh, pub usize);

impl Radio for NodeRadio<'_> {
    fn estimate_path(&self, destination: Address) -> PathEstimate {
        let (mesh, source, target) = (self.0, self.1, get_node(destination));
        let latency = mesh.delays.get(&[source.min(target), source.max(target)]);
        match mesh.has_internet {
            _ if target >= mesh.kinds.len() => PathEstimate::Unknown,
            _ if mesh.flat_nodes.contains(&target) => PathEstimate::Unreachable,
            _ if mesh.unknown_nodes.contains(&target) => PathEstimate::Unknown,
            _ if mesh.carry_delay.is_some() => {
                PathEstimate::Carried { delay: latency.copied().or(mesh.carry_delay).unwrap() }
            }
            false if mesh.are_neighbors(source, target) => {
                PathEstimate::Live { latency: mesh.link_delay.unwrap_or(LINK_DELAY), hop_count: 1 }
            }
            false if latency.is_none() && mesh.kinds[target] == NodeKind::Phone => {
                PathEstimate::Unknown
            }
            true => PathEstimate::Internet,
            false => {
                PathEstimate::Live { latency: *latency.unwrap_or(&MESSAGE_DELAY), hop_count: 5 }
            }
        }
    }

    fn is_congested(&self) -> bool {
        self.0.congested_nodes.contains(&self.1)
    }

    fn is_sleep_common(&self) -> bool {
        self.0.is_sleep_common
    }

    fn is_congested_for(&self, is_interactive: bool) -> bool {
        self.is_congested() && !(is_interactive && self.0.is_congestion_background)
    }

    fn get_neighbors(&self) -> Vec<(Address, NodeKind)> {
        let neighbors = self.0.neighbors.get(&self.1).into_iter().flatten();
        neighbors.map(|&node| (get_address(node), self.0.kinds[node])).collect()
    }
}

enum Event {
    Timeout,
    Message(usize, Vec<u8>),
    /// With its payer, and the index of the receiver in its route.
    Probe(usize, usize, ProbeResult),
    ProbeEnded(ProbeResult),
    AttemptEnded(SearchId, Vec<Address>, Option<(usize, ReleaseCause)>),
}

/// The course of one payment.
#[derive(Debug, Default)]
pub struct Payment {
    amount_cents: u64,
    started_at: Instant,
    /// The accepted route from the first hop to the payee, or why there is none.
    pub result: Option<Result<Vec<usize>, FailureReason>>,
    pub duration: Duration,
    pub attempt_count: usize,
    pub probe_count: usize,
    pub first_attempt_delay: Option<Duration>,
    /// The route and the cents of each part, if the payment is split.
    pub parts: Vec<(Vec<usize>, u64)>,
    /// What the newest attempt offered the relays.
    pub fee_cents: u64,
    /// The messages before the first lock, without those between radio neighbors.
    pub discovery_message_count: usize,
}

pub struct Network {
    pub mesh: Mesh,
    pub routers: Vec<Router>,
    pub balances: Vec<BTreeMap<usize, u64>>,
    /// A change takes effect at once, and is advertised from the next boot.
    pub fees: BTreeMap<usize, FeePolicy>,
    pub max_open_attempt_count: usize,
    pub stored_tables: BTreeMap<usize, Vec<u8>>,
    pub attempted_idle_searches: BTreeSet<SearchId>,
    pub now: Instant,
    pub gossip_byte_count: usize,
    /// How often the timer of each router has fired.
    pub timeout_counts: BTreeMap<usize, usize>,
    pub max_known_channel_count: usize,
    options: RouterOptions,
    events: BTreeMap<(Instant, u64), (usize, Event)>,
    event_count: u64,
    timers: Vec<Option<Instant>>,
    payment: Payment,
    search: SearchId,
}

impl Network {
    /// `channels` holds both ends and the balance of each.
    pub fn new(
        kinds: Vec<NodeKind>,
        channels: &[([usize; 2], [u64; 2])],
        options: RouterOptions,
    ) -> Self {
        let mut network = Self {
            routers: Vec::new(),
            balances: vec![BTreeMap::new(); kinds.len()],
            timers: vec![None; kinds.len()],
            mesh: Mesh { kinds, ..Mesh::default() },
            fees: BTreeMap::new(),
            max_open_attempt_count: 8,
            stored_tables: BTreeMap::new(),
            attempted_idle_searches: BTreeSet::new(),
            now: Instant(0),
            gossip_byte_count: 0,
            timeout_counts: BTreeMap::new(),
            max_known_channel_count: 0,
            options,
            events: BTreeMap::new(),
            event_count: 0,
            payment: Payment::default(),
            search: SearchId(0),
        };
        network.routers =
            (0..network.timers.len()).map(|node| network.create_router(node)).collect();
        for &(ends, balances) in channels {
            network.set_channel(ends, balances);
        }
        network
    }

    fn create_router(&self, node: usize) -> Router {
        let config = RouterConfig {
            address: get_address(node),
            kind: self.mesh.kinds[node],
            fees: self.fees.get(&node).copied().unwrap_or_default(),
            max_hop_count: MAX_HOP_COUNT,
            options: self.options.clone(),
        };
        let mut seed = [0; 32];
        seed[..6].copy_from_slice(&config.address.0);
        Router::new(config, seed, self.now)
    }

    pub fn set_channel(&mut self, [first, second]: [usize; 2], balances: [u64; 2]) {
        self.balances[first].insert(second, balances[0]);
        self.balances[second].insert(first, balances[1]);
        self.report_channel(first, second);
        self.report_channel(second, first);
    }

    pub fn close_channel(&mut self, [first, second]: [usize; 2]) {
        for (node, peer) in [(first, second), (second, first)] {
            self.balances[node].remove(&peer);
            self.routers[node].remove_channel(self.now, get_address(peer));
            self.drain_outputs(node);
        }
    }

    fn report_channel(&mut self, node: usize, peer: usize) {
        let channel = ChannelInfo {
            peer: get_address(peer),
            peer_kind: self.mesh.kinds[peer],
            outbound: Amount(self.balances[node][&peer]),
            inbound: Amount(self.balances[peer][&node]),
            locked: Amount(0),
            offered_lock_count: 0,
            is_usable: true,
            is_resuming: false,
            is_pending: false,
        };
        self.routers[node].update_channel(self.now, channel);
        self.drain_outputs(node);
    }

    pub fn reboot_node(&mut self, node: usize) {
        self.routers[node] = self.create_router(node);
        if let Some(bytes) = self.stored_tables.get(&node) {
            self.routers[node].restore_table(bytes).unwrap();
        }
        for peer in self.balances[node].clone().into_keys() {
            self.report_channel(node, peer);
            self.routers[peer].handle_peer_restarted(self.now, get_address(node));
            self.drain_outputs(peer);
        }
    }

    /// Ends every live path. Each node without a neighbor gets one, which can carry its locks.
    pub fn fragment_mesh(&mut self, carry_delay: Duration) {
        self.mesh.carry_delay = Some(carry_delay);
        let node_count = self.routers.len();
        for node in 0..node_count {
            self.mesh.neighbors.entry(node).or_insert_with(|| vec![(node + 1) % node_count]);
        }
    }

    /// Runs for one minute with the internet up.
    pub fn run_before_storm(&mut self) {
        self.mesh.has_internet = true;
        self.run_for(Duration::from_secs(60));
        self.mesh.has_internet = false;
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.events.first_key_value().is_some_and(|(&(time, _), _)| time <= end) {
            self.handle_next_event();
        }
        self.now = end;
    }

    pub fn get_hints(&self, node: usize, amount_cents: Option<u64>) -> Vec<u8> {
        self.routers[node].get_hints(self.now, 160, amount_cents, &NodeRadio(&self.mesh, node))
    }

    /// Pays an invoice with a timeout of 30 s.
    pub fn pay_invoice(&mut self, payer: usize, payee: usize, amount_cents: u64) -> Payment {
        let hints = self.get_hints(payee, Some(amount_cents));
        self.run_payment([payer, payee], &hints, amount_cents, Duration::from_secs(30), true)
    }

    /// Pays 100 cents to the payee's current address.
    pub fn pay_address(&mut self, payer: usize, payee: usize, timeout_s: u64) -> Payment {
        let hints = self.get_hints(payee, None);
        self.run_payment([payer, payee], &hints, 100, Duration::from_secs(timeout_s), false)
    }

    pub fn run_payment(
        &mut self,
        [payer, payee]: [usize; 2],
        hints: &[u8],
        amount_cents: u64,
        timeout: Duration,
        is_invoice: bool,
    ) -> Payment {
        self.search.0 += 1;
        self.payment = Payment { amount_cents, started_at: self.now, ..Payment::default() };
        let (now, radio) = (self.now, NodeRadio(&self.mesh, payer));
        let payee = get_address(payee);
        self.routers[payer].start_search(
            now,
            self.search,
            SearchRequest {
                payee,
                hints,
                amount: Amount(amount_cents),
                max_fee: Amount(MAX_FEE_CENTS),
                max_open_attempt_count: self.max_open_attempt_count,
                uses_reservations: true,
                deadline: now + timeout,
                is_invoice,
            },
            &radio,
        );
        self.drain_outputs(payer);
        while self.payment.result.is_none() {
            self.handle_next_event();
            assert!(self.now <= now + timeout, "the search outlived its timeout of {timeout:?}");
        }
        self.payment.duration = self.now - self.payment.started_at;
        self.search.0 += 1;
        let payment = std::mem::take(&mut self.payment);
        // The probes that are still in flight must not count toward the next payment.
        self.run_for(MESSAGE_DELAY * MAX_HOP_COUNT.into());
        payment
    }

    /// Starts a search that nothing drives to its end.
    pub fn start_idle_search(&mut self, payer: usize, payee: usize) {
        self.start_long_search(payer, payee, Duration::from_secs(600));
    }

    /// As [`Self::start_idle_search`], with `timeout`.
    pub fn start_long_search(&mut self, payer: usize, payee: usize, timeout: Duration) {
        self.search.0 += 1;
        let (hints, radio) = (self.get_hints(payee, None), NodeRadio(&self.mesh, payer));
        let (now, deadline) = (self.now, self.now + timeout);
        self.routers[payer].start_search(
            now,
            self.search,
            SearchRequest {
                payee: get_address(payee),
                hints: &hints,
                amount: Amount(1),
                max_fee: Amount(MAX_FEE_CENTS),
                max_open_attempt_count: self.max_open_attempt_count,
                uses_reservations: true,
                deadline,
                is_invoice: false,
            },
            &radio,
        );
        self.search.0 += 1;
        self.drain_outputs(payer);
    }

    /// The fewest hops from `source` to each node.
    pub fn compute_hop_counts(&self, source: usize) -> BTreeMap<usize, usize> {
        let mut hop_counts = BTreeMap::from([(source, 0)]);
        let mut queue = VecDeque::from([(source, 0)]);
        while let Some((node, hop_count)) = queue.pop_front() {
            for &peer in self.balances[node].keys() {
                hop_counts.entry(peer).or_insert_with(|| {
                    queue.push_back((peer, hop_count + 1));
                    hop_count + 1
                });
            }
        }
        hop_counts
    }

    fn schedule_event(&mut self, time: Instant, node: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (node, event));
    }

    fn handle_next_event(&mut self) {
        let ((now, _), (node, event)) = self.events.pop_first().expect("a router has a timer");
        self.now = now;
        let (router, radio) = (&mut self.routers[node], NodeRadio(&self.mesh, node));
        match event {
            Event::Timeout if self.timers[node] == Some(now) => {
                self.timers[node] = None;
                *self.timeout_counts.entry(node).or_default() += 1;
                router.handle_timeout(now, &radio);
                assert!(router.get_next_deadline().is_none_or(|deadline| deadline > now));
            }
            Event::Message(source, payload) => {
                let result = router.handle_message(now, get_address(source), &payload, &radio);
                assert!(!matches!(result, Err(MessageError::Malformed(_))), "{result:?}");
            }
            Event::Probe(payer, index, result) => self.forward_probe(node, payer, index, result),
            Event::ProbeEnded(result) => router.handle_probe_result(now, &result, &radio),
            Event::AttemptEnded(search, route, Some((index, cause))) => {
                router.handle_attempt_failed(now, search, &route, index, cause, &radio);
            }
            Event::AttemptEnded(search, route, None) if search == self.search => {
                router.finish_search(now, search, Some(&route));
                self.settle_route(node, route.into_iter().map(get_node).collect());
            }
            Event::Timeout | Event::AttemptEnded(..) => return,
        }
        self.drain_outputs(node);
    }

    fn settle_route(&mut self, payer: usize, route: Vec<usize>) {
        let amount_cents = self.payment.amount_cents;
        for (&from, &to) in std::iter::once(&payer).chain(&route).zip(&route) {
            let balances =
                [self.balances[from][&to] - amount_cents, self.balances[to][&from] + amount_cents];
            self.set_channel([from, to], balances);
        }
        self.payment.result = Some(Ok(route));
    }

    fn is_deaf(&self, node: usize) -> bool {
        self.mesh.flat_nodes.contains(&node) || self.mesh.silent_nodes.contains(&node)
    }

    fn send_event(&mut self, [node, target]: [usize; 2], is_gossip: bool, event: Event) {
        let is_adjacent = self.mesh.are_neighbors(node, target);
        self.payment.discovery_message_count +=
            usize::from(!is_gossip && !is_adjacent && self.payment.attempt_count == 0);
        let has_path =
            self.mesh.carry_delay.is_none() || (is_adjacent && self.mesh.has_live_neighbors);
        if has_path && !self.is_deaf(node) && !self.is_deaf(target) {
            let delay = if is_adjacent {
                self.mesh.link_delay.unwrap_or(LINK_DELAY)
            } else {
                MESSAGE_DELAY
            };
            self.schedule_event(self.now + delay, target, event);
        }
    }

    /// Does for a probe at `node` what a real node does, without the onion.
    fn forward_probe(&mut self, node: usize, payer: usize, index: usize, mut result: ProbeResult) {
        let route = &result.request.route;
        let previous = index.checked_sub(1).map_or(get_address(payer), |index| route[index].node);
        if !self.routers[node].admit_probe(self.now, previous, false) {
            return;
        }
        if let Some(next) = route.get(index + 1).map(|hop| hop.node) {
            let radio = NodeRadio(&self.mesh, node);
            match self.routers[node].check_probe(next, result.request.terms, &radio) {
                Ok(report) => {
                    result.reports.push(report);
                    return self.send_event(
                        [node, get_node(next)],
                        false,
                        Event::Probe(payer, index + 1, result),
                    );
                }
                Err(cause) => result.failed_hop = Some((index + 1, cause)),
            }
        }
        self.send_event([node, payer], false, Event::ProbeEnded(result));
    }

    fn drain_outputs(&mut self, node: usize) {
        while let Some(output) = self.routers[node].poll_output() {
            match output {
                Output::Reclaim { .. } | Output::TestPath { .. } => {
                    unreachable!("no node has a reservation")
                }
                Output::Send { destination, class, payload, .. } => {
                    let is_gossip = class == meshpay_routing::TrafficClass::Gossip;
                    self.gossip_byte_count += if is_gossip { payload.len() } else { 0 };
                    self.send_event(
                        [node, get_node(destination)],
                        is_gossip,
                        Event::Message(node, payload),
                    );
                }
                Output::Probe(request) => {
                    self.payment.probe_count += 1;
                    let target = get_node(request.route[0].node);
                    let result = ProbeResult {
                        request,
                        failed_hop: None,
                        is_hop_asleep: false,
                        reports: Vec::new(),
                    };
                    self.send_event([node, target], false, Event::Probe(node, 0, result));
                }
                Output::Attempt { search, route } if search == self.search => {
                    self.send_lock(node, search, route)
                }
                Output::Part { route, amount, .. } => self.add_part(node, &route, amount),
                Output::Attempt { search, .. } => {
                    self.attempted_idle_searches.insert(search);
                }
                Output::Quote { .. } => {}
                Output::AnnounceLocation { .. } | Output::LearnRelays { .. } => {}
                Output::StoreTable(bytes) => {
                    self.stored_tables.insert(node, bytes);
                }
                Output::GiveUp { reason, .. } => self.payment.result = Some(Err(reason)),
            }
        }
        let router = &self.routers[node];
        self.max_known_channel_count =
            self.max_known_channel_count.max(router.get_known_channel_count());
        if let Some(deadline) =
            router.get_next_deadline().filter(|&at| self.timers[node] != Some(at))
        {
            self.timers[node] = Some(deadline);
            self.schedule_event(deadline, node, Event::Timeout);
        }
    }

    /// Moves the funds of a part at once, and ends the payment once its parts add up.
    fn add_part(&mut self, payer: usize, hops: &[Hop], amount: Amount) {
        let route = Vec::from_iter(hops.iter().map(|hop| get_node(hop.node)));
        let mut cents = amount.0 + hops.iter().map(|hop| hop.fee.0).sum::<u64>();
        self.payment.fee_cents += cents - amount.0;
        for ((&from, &to), hop) in std::iter::once(&payer).chain(&route).zip(&route).zip(hops) {
            cents -= hop.fee.0;
            let rest = self.balances[from][&to].checked_sub(cents).expect("the part fits the hop");
            self.set_channel([from, to], [rest, self.balances[to][&from] + cents]);
        }
        self.payment.parts.push((route.clone(), amount.0));
        if self.payment.parts.iter().map(|part| part.1).sum::<u64>() == self.payment.amount_cents {
            self.routers[payer].finish_search(self.now, self.search, None);
            self.payment.result = Some(Ok(route));
        }
    }

    fn send_lock(&mut self, payer: usize, search: SearchId, hops: Vec<Hop>) {
        let route: Vec<Address> = hops.iter().map(|hop| hop.node).collect();
        self.payment.fee_cents = hops.iter().map(|hop| hop.fee.0).sum();
        assert!((1..=MAX_HOP_COUNT.into()).contains(&route.len()), "route {route:?}");
        self.payment.attempt_count += 1;
        self.payment.first_attempt_delay.get_or_insert(self.now - self.payment.started_at);
        let (mut from, mut failure) = (payer, None);
        for (index, to) in route.iter().copied().map(get_node).enumerate() {
            let policy = self.fees.get(&from).copied().filter(|_| index > 0).unwrap_or_default();
            let later_fees = hops[index + 1..].iter().map(|hop| hop.fee);
            let forwarded = later_fees.chain([Amount(self.payment.amount_cents)]).sum();
            let cause = match self.balances[from].get(&to) {
                _ if hops[index].fee != policy.compute_fee(forwarded) => {
                    Some(ReleaseCause::Fee(policy))
                }
                None => Some(ReleaseCause::UnknownPeer),
                Some(&cents) if cents < self.payment.amount_cents => {
                    Some(ReleaseCause::NoLiquidity)
                }
                _ if self.mesh.flat_nodes.contains(&to) => Some(ReleaseCause::Unreachable),
                _ if self.mesh.silent_nodes.contains(&to) => return,
                _ => None,
            };
            failure = cause.map(|cause| (index, cause));
            if failure.is_some() {
                break;
            }
            from = to;
        }
        let flight_count = failure.map_or(route.len() + 1, |(index, _)| 2 * index);
        let time = self.now + MESSAGE_DELAY * flight_count as u32;
        self.schedule_event(time, payer, Event::AttemptEnded(search, route, failure));
    }
}
