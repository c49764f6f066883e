//! Connects the router, which chooses each payment's attempts, with the engine, which makes them.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_mesh::{Locator, Mesh, Priority};
use meshpay_protocol::limits::MAX_PARALLEL_ATTEMPT_COUNT;
use meshpay_protocol::{
    Amount, ChannelPhase, ChannelView, FailureReason, Hop, NodeKey, Payment, PaymentId,
    PaymentStatus, ReleaseCause, ReservationId,
};
use meshpay_routing::{
    ChannelInfo, MessageKind, Output, PathEstimate, ProbeRequest, Quote, QuoteOptions, Radio,
    Router, SearchId, SearchRequest, TrafficClass,
};

use crate::api::io::RequestId;
use crate::control::{ControlMessage, Disclosure, OutgoingControlMessage};

/// The router's view of the mesh at one instant.
pub(crate) struct MeshRadio<'a> {
    pub mesh: &'a Mesh,
    pub now: Instant,
}

impl MeshRadio<'_> {
    fn convert_estimate(
        &self,
        destination: Address,
        estimate: meshpay_mesh::PathEstimate,
    ) -> PathEstimate {
        let carried = || {
            let delay = self.mesh.estimate_carry_delay(self.now, destination, None)?;
            Some(PathEstimate::Carried { delay })
        };
        match estimate {
            meshpay_mesh::PathEstimate::Live { hop_count: 0, .. } => PathEstimate::Internet,
            meshpay_mesh::PathEstimate::Live { latency, hop_count } => PathEstimate::Live {
                latency,
                hop_count: u8::try_from(hop_count).unwrap_or(u8::MAX),
            },
            meshpay_mesh::PathEstimate::Unknown => PathEstimate::Unknown,
            meshpay_mesh::PathEstimate::Unreachable => {
                carried().unwrap_or(PathEstimate::Unreachable)
            }
        }
    }
}

impl Radio for MeshRadio<'_> {
    fn estimate_path(&self, destination: Address) -> PathEstimate {
        self.convert_estimate(destination, self.mesh.estimate_path(self.now, destination, None))
    }

    fn estimate_paths(&self, destinations: &[Address]) -> Vec<PathEstimate> {
        let estimates = destinations.iter().zip(self.mesh.estimate_paths(self.now, destinations));
        estimates.map(|(&destination, it)| self.convert_estimate(destination, it)).collect()
    }

    fn is_congested(&self) -> bool {
        self.mesh.is_congested(self.now)
    }

    fn get_contact_age(&self, destination: Address) -> Option<std::time::Duration> {
        self.mesh.get_contact_age(self.now, destination)
    }

    fn filter_nearby_kiosks(&self, kiosks: &mut dyn Iterator<Item = Address>) -> Vec<Address> {
        let nearby = self.mesh.list_nearby_kiosks();
        kiosks
            .filter(|&kiosk| nearby.contains(&Locator::from_kiosk(kiosk)))
            .take(nearby.len())
            .collect()
    }

    fn get_neighbors(&self) -> Vec<(Address, NodeKind)> {
        self.mesh.iter_neighbors().collect()
    }
}

/// What a route is needed for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SearchSubject {
    Payment(PaymentId),
    Reservation(ReservationId),
    Quote(RequestId),
}

/// The parameters of a search.
#[derive(Debug)]
pub(crate) struct RouteRequest {
    pub payee: NodeKey,
    pub hints: Vec<u8>,
    pub amount: Amount,
    pub max_fee: Amount,
    pub deadline: Instant,
    pub is_invoice: bool,
}

/// What the pathfinder asks of the node.
pub(crate) enum RouterAction {
    Attempt(SearchSubject, Vec<Hop>),
    Part(PaymentId, Vec<Hop>, Amount),
    Quote(RequestId, Quote),
    GiveUp(SearchSubject, FailureReason),
    Probe(ProbeRequest),
    Send(OutgoingControlMessage),
    /// With the relays whose keys go with it.
    Answer(OutgoingControlMessage, Vec<Address>),
    /// The table has these relays from this node.
    LearnRelays(Address, Vec<Address>),
    /// A search may need the channel with `peer`.
    ExpediteResume {
        peer: Address,
        is_urgent: bool,
    },
    AnnounceLocation,
    StoreTable(Vec<u8>),
}

impl RouterAction {
    /// The hops for which the step builds an onion.
    pub fn get_route(&self) -> &[Hop] {
        match self {
            Self::Attempt(_, route) | Self::Part(_, route, _) => route,
            Self::Probe(request) => &request.route,
            _ => &[],
        }
    }
}

pub(crate) struct Pathfinder {
    pub router: Router,
    subjects: BTreeMap<SearchId, SearchSubject>,
    /// With the payee.
    search_ids: BTreeMap<SearchSubject, (SearchId, Address)>,
    /// With the payee's hints.
    payee_keys: BTreeMap<(Address, SearchId), (NodeKey, Vec<u8>)>,
    search_count: u64,
    /// The arguments of each [`RouterAction::ExpediteResume`] that is due.
    needed_resumes: Vec<(Address, bool)>,
}

impl Pathfinder {
    pub fn new(router: Router) -> Self {
        Self {
            router,
            subjects: BTreeMap::new(),
            search_ids: BTreeMap::new(),
            payee_keys: BTreeMap::new(),
            search_count: 0,
            needed_resumes: Vec::new(),
        }
    }

    /// The key of `payee`, if a search for it is running.
    pub fn find_payee_key(&self, payee: Address) -> Option<NodeKey> {
        let mut keys = self.payee_keys.range((payee, SearchId(0))..=(payee, SearchId(u64::MAX)));
        keys.next().map(|(_, (key, _))| *key)
    }

    /// The nodes whose keys the payee of `route` may be asked for: all that its hints name, and the
    /// last relay. A selection or order that depends on the other hops would reveal them.
    pub fn list_requestable_nodes(&self, now: Instant, route: &[Hop]) -> BTreeSet<Address> {
        let [.., last_relay, payee] = route else { return BTreeSet::new() };
        let searches =
            self.payee_keys.range((payee.node, SearchId(0))..=(payee.node, SearchId(u64::MAX)));
        let hinted = searches.flat_map(|(_, (_, hints))| self.router.list_hinted_nodes(now, hints));
        hinted.chain([last_relay.node]).filter(|node| *node != payee.node).collect()
    }

    pub fn update_channel(&mut self, now: Instant, peer: Address, channel: &ChannelView) {
        if matches!(channel.phase, ChannelPhase::Disputed { .. } | ChannelPhase::Closed { .. }) {
            return self.router.remove_channel(now, peer);
        }
        let info = ChannelInfo {
            is_pending: channel.is_pending,
            peer,
            peer_kind: channel.peer_kind,
            outbound: channel.own_balance,
            inbound: channel.peer_balance,
            locked: channel.locks.iter().map(|lock| lock.amount).sum(),
            is_usable: channel.phase == ChannelPhase::Open,
            is_resuming: channel.phase == ChannelPhase::Resuming,
        };
        self.router.update_channel(now, info);
    }

    pub fn start_search(
        &mut self,
        radio: &MeshRadio<'_>,
        subject: SearchSubject,
        request: &RouteRequest,
    ) {
        self.start_search_with(radio, subject, request, QuoteOptions::default());
    }

    /// As [`Self::start_search`], with the `options` of a quote.
    pub fn start_search_with(
        &mut self,
        radio: &MeshRadio<'_>,
        subject: SearchSubject,
        request: &RouteRequest,
        options: QuoteOptions,
    ) {
        let (payee_key, payee) = (request.payee, request.payee.to_address());
        let hints = request.hints.clone();
        let request = SearchRequest {
            payee,
            hints: &request.hints,
            amount: request.amount,
            max_fee: request.max_fee,
            // Every funding lock that arrives stays, so none is hedged.
            max_open_attempt_count: match subject {
                SearchSubject::Payment(_) => MAX_PARALLEL_ATTEMPT_COUNT,
                SearchSubject::Reservation(_) | SearchSubject::Quote(..) => 1,
            },
            deadline: request.deadline,
            is_invoice: request.is_invoice,
        };
        let resuming_peers = self.router.list_resuming_peers(payee).into_iter();
        self.needed_resumes.extend(resuming_peers.map(|peer| (peer, request.is_invoice)));
        self.search_count += 1;
        let search_id = SearchId(self.search_count);
        match subject {
            SearchSubject::Quote(_) => {
                self.router.start_quote(radio.now, search_id, request, options, radio)
            }
            _ => self.router.start_search(radio.now, search_id, request, radio),
        }
        self.search_ids.insert(subject, (search_id, payee));
        self.payee_keys.insert((payee, search_id), (payee_key, hints));
        self.subjects.insert(search_id, subject);
    }

    /// Makes the running quote `id` count the money that is `released` on each hop.
    pub fn raise_quote_release(
        &mut self,
        radio: &MeshRadio<'_>,
        id: RequestId,
        released: &BTreeMap<[Address; 2], Amount>,
    ) {
        if let Some(&(search_id, _)) = self.search_ids.get(&SearchSubject::Quote(id)) {
            self.router.raise_quote_release(radio.now, search_id, released, radio);
        }
    }

    /// Whether the search of the payment `id` knows no channels of its payee that could receive it.
    pub fn lacks_inbound(&self, id: PaymentId) -> bool {
        let search = self.search_ids.get(&SearchSubject::Payment(id));
        search.is_some_and(|(search_id, _)| self.router.lacks_inbound(*search_id))
    }

    /// Ends the search of `payment` if it is decided.
    pub fn handle_status(&mut self, now: Instant, payment: &Payment) {
        let route = match &payment.status {
            PaymentStatus::Pending => return,
            PaymentStatus::Committed { path, .. } => Some(&path.nodes[..]),
            _ => None,
        };
        self.finish_search(now, SearchSubject::Payment(payment.order.id), route);
    }

    /// Ends the search of `subject`, if it has one. `route` is the one that succeeded.
    pub fn finish_search(
        &mut self,
        now: Instant,
        subject: SearchSubject,
        route: Option<&[Address]>,
    ) {
        if let Some((search_id, payee)) = self.search_ids.remove(&subject) {
            self.payee_keys.remove(&(payee, search_id));
            self.subjects.remove(&search_id);
            self.router.finish_search(now, search_id, route);
        }
    }

    /// Tells the router of a released attempt.
    pub fn handle_attempt_failed(
        &mut self,
        radio: &MeshRadio<'_>,
        subject: SearchSubject,
        (route, hop_index): (&[Address], usize),
        cause: ReleaseCause,
    ) {
        if let Some(&(search_id, _)) = self.search_ids.get(&subject) {
            self.router.handle_attempt_failed(radio.now, search_id, route, hop_index, cause, radio);
        }
    }

    /// Tells the router of a released part, with its route and amount.
    pub fn handle_part_failed(
        &mut self,
        radio: &MeshRadio<'_>,
        id: PaymentId,
        part: (&[Address], Amount),
        failure: (usize, ReleaseCause),
    ) {
        if let Some(&(search_id, _)) = self.search_ids.get(&SearchSubject::Payment(id)) {
            self.router.handle_part_failed(radio.now, search_id, part, failure, radio);
        }
    }

    pub fn poll_step(&mut self, now: Instant) -> Option<RouterAction> {
        if let Some((peer, is_urgent)) = self.needed_resumes.pop() {
            return Some(RouterAction::ExpediteResume { peer, is_urgent });
        }
        loop {
            let step = match self.router.poll_output()? {
                Output::Attempt { search, route } => {
                    self.subjects.get(&search).map(|&subject| RouterAction::Attempt(subject, route))
                }
                Output::Part { search, route, amount } => match self.subjects.get(&search) {
                    Some(&SearchSubject::Payment(id)) => {
                        Some(RouterAction::Part(id, route, amount))
                    }
                    _ => None,
                },
                Output::Quote { search, quote } => match self.subjects.get(&search) {
                    Some(&subject @ SearchSubject::Quote(id)) => {
                        self.finish_search(now, subject, None);
                        Some(RouterAction::Quote(id, quote))
                    }
                    _ => None,
                },
                Output::GiveUp { search, reason } => {
                    self.subjects.get(&search).map(|&subject| RouterAction::GiveUp(subject, reason))
                }
                Output::StoreTable(bytes) => Some(RouterAction::StoreTable(bytes)),
                Output::AnnounceLocation => Some(RouterAction::AnnounceLocation),
                Output::Probe(request) => Some(RouterAction::Probe(request)),
                Output::LearnRelays { source, relays } => {
                    Some(RouterAction::LearnRelays(source, relays))
                }
                Output::Send { destination, is_to_kiosk, class, kind, payload } => {
                    let priority = match class {
                        TrafficClass::Blocking => Priority::Lock,
                        TrafficClass::Interactive => Priority::Discovery,
                        TrafficClass::Background => Priority::Background,
                        TrafficClass::Gossip => Priority::Upkeep,
                    };
                    let control = ControlMessage::Routing(payload, Vec::new());
                    let address_control_message = |disclosure| OutgoingControlMessage {
                        locator: is_to_kiosk.then(|| Locator::from_kiosk(destination)),
                        ..OutgoingControlMessage::new(destination, priority, disclosure, control)
                    };
                    Some(match kind {
                        MessageKind::Table => {
                            RouterAction::Send(address_control_message(Disclosure::Public))
                        }
                        MessageKind::Query => {
                            RouterAction::Send(address_control_message(Disclosure::Anonymous))
                        }
                        MessageKind::Answer(relays) => {
                            RouterAction::Answer(address_control_message(Disclosure::Reply), relays)
                        }
                    })
                }
            };
            if step.is_some() {
                return step;
            }
        }
    }
}
