//! Links over UDP. A neighbor is its key: it may have several addresses, and change them. No I/O.
//!
//! A beacon, to a listed address or to the local network, draws a hello. Each end then signs both
//! ends' sessions, and the link is up while datagrams carry both. An end whose link goes down takes a
//! new session, so both ends see every end of a link, and a link that works in one direction ends.

mod handshake;
mod source_limits;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use meshpay_base::{Instant, LinkId, LinkKind, NodeKind};
use meshpay_protocol::{Credential, Identity, NodeKey};
use rand::seq::SliceRandom;

use self::source_limits::HandshakeLimiter;
use super::datagram::{Datagram, DatagramError, HEADER_BYTES, MTU_BYTES, Sender, Session, VERSION};
use super::log_limit::LogLimit;
use super::udp::DatagramProtocol;
use super::{Certification, LinkDescription, LinkEvent};

/// The period of keep-alives, of beacons to listed addresses and of the check for timeouts.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// The silence that ends a link. Keep-alives do not wait for answers, so this allows any delay.
const LINK_TIMEOUT: Duration = Duration::from_secs(4);
/// How long a set-up waits for the neighbor's proof, and so the longest round trip of a new link.
const SETUP_TIMEOUT: Duration = Duration::from_secs(15);
/// For how long a neighbor's address must be silent before another of its addresses replaces it.
const ADDRESS_TIMEOUT: Duration = Duration::from_millis(1500);
/// The sources of another version that the warnings name.
const MAX_OTHER_VERSION_COUNT: usize = 8;

/// A key, and whether the link to it crosses the internet.
type NeighborKey = (NodeKey, bool);

/// An address that the configuration names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct ListedAddress {
    pub address: SocketAddr,
    pub is_internet: bool,
}

struct Neighbor {
    sender: Sender,
    address: SocketAddr,
    /// When a valid datagram last came from `address`, or the set-up began.
    heard_at: Instant,
    /// For how long after `heard_at` the entry is kept.
    timeout: Duration,
    own_session: Session,
    /// Present while the link is up.
    link: Option<Link>,
    /// The session of the neighbor's previous link, whose delayed hellos must not end this one.
    retired_session: Option<Session>,
    /// The listed addresses at which it has answered.
    listed_addresses: Vec<SocketAddr>,
    /// When this end sent the neighbor a [`Datagram::LinkRequest`].
    requested_at: Option<Instant>,
    /// Whether the neighbor has sent one.
    is_request_received: bool,
}

struct Link {
    id: LinkId,
    peer_session: Session,
    /// Whether the neighbor has shown that it holds this end's proof.
    is_confirmed: bool,
    /// Whether the neighbor's hello held a valid credential.
    is_certified: bool,
}

impl Neighbor {
    /// Notes a valid datagram from `source`.
    fn record_source(&mut self, now: Instant, source: SocketAddr) {
        if source == self.address || now - self.heard_at > ADDRESS_TIMEOUT {
            self.address = source;
            self.heard_at = now;
            self.timeout = LINK_TIMEOUT;
        }
    }

    /// Returns whether this end has requested a link that is up, or may still be granted.
    fn has_open_request(&self, now: Instant) -> bool {
        self.requested_at.is_some_and(|time| self.link.is_some() || now - time < LINK_TIMEOUT)
    }

    fn make_frame(&self, link: &Link, bytes: Vec<u8>) -> (SocketAddr, Vec<u8>) {
        let (session, echo) = (self.own_session, link.peer_session);
        (self.address, Datagram::Frame { session, echo, bytes }.encode())
    }
}

/// The links of one socket, and the set-ups that are under way.
pub(crate) struct NeighborTable {
    identity: Identity,
    kind: NodeKind,
    certification: Certification,
    listed: Vec<ListedAddress>,
    neighbors: BTreeMap<NeighborKey, Neighbor>,
    /// The neighbors whose link is up, by this end's session and by link.
    by_session: HashMap<Session, NeighborKey>,
    by_link: HashMap<LinkId, NeighborKey>,
    next_link_id: u32,
    next_tick: Instant,
    handshake_limiter: HandshakeLimiter,
    /// When a set-up was last refused at the limit of links.
    refused_at: Option<Instant>,
    /// The version of each source that has another one, and when it was last heard.
    other_versions: BTreeMap<SocketAddr, (u8, Instant)>,
    events: VecDeque<LinkEvent>,
    datagrams: VecDeque<(SocketAddr, Vec<u8>)>,
    /// The listed addresses that are due a beacon.
    due_addresses: Vec<ListedAddress>,
    log_limit: LogLimit,
}

impl NeighborTable {
    pub fn new(identity: Identity, kind: NodeKind, now: Instant) -> Self {
        Self {
            identity,
            kind,
            certification: (None, None),
            listed: Vec::new(),
            neighbors: BTreeMap::new(),
            by_session: HashMap::new(),
            by_link: HashMap::new(),
            next_link_id: 0,
            next_tick: now,
            handshake_limiter: HandshakeLimiter::default(),
            refused_at: None,
            other_versions: BTreeMap::new(),
            events: VecDeque::new(),
            datagrams: VecDeque::new(),
            due_addresses: Vec::new(),
            log_limit: LogLimit::default(),
        }
    }

    /// Replaces the listed addresses. A link that was made at one of the removed ones ends, unless
    /// the neighbor sets it up again by itself.
    pub(super) fn set_listed_addresses(&mut self, now: Instant, listed: Vec<ListedAddress>) {
        let is_removed = |address: &SocketAddr| listed.iter().all(|it| it.address != *address);
        let removed =
            self.neighbors.iter().filter(|(_, it)| it.listed_addresses.iter().any(is_removed));
        for key in Vec::from_iter(removed.map(|(key, _)| *key)) {
            self.remove_neighbor(now, key);
        }
        (self.listed, self.next_tick) = (listed, now);
    }

    /// Ends every link, and tells its neighbor, which would otherwise use it until its timeout.
    pub(super) fn end_all_links(&mut self, now: Instant) {
        for key in Vec::from_iter(self.neighbors.keys().copied()) {
            let Neighbor { address, own_session, link, .. } = &self.neighbors[&key];
            if let Some(link) = link {
                let reset = Datagram::Reset { session: *own_session, echo: link.peer_session };
                self.datagrams.push_back((*address, reset.encode()));
            }
            self.remove_neighbor(now, key);
        }
    }

    /// The beacon for the local network. It names the `port` of the links.
    pub(super) fn make_multicast_beacon(&self, port: u16) -> Vec<u8> {
        Datagram::Beacon { sender: self.describe_self(false), port: Some(port) }.encode()
    }

    /// The listed addresses at which no link was made.
    pub(super) fn iter_silent_addresses(&self) -> impl Iterator<Item = ListedAddress> {
        let linked = self.neighbors.values().filter(|neighbor| neighbor.link.is_some());
        let answering = Vec::from_iter(linked.flat_map(|it| &it.listed_addresses).copied());
        self.listed.iter().copied().filter(move |listed| !answering.contains(&listed.address))
    }

    pub(super) fn count_links(&self) -> usize {
        self.by_link.len()
    }

    pub(super) fn has_link(&self) -> bool {
        !self.by_link.is_empty()
    }

    fn describe_self(&self, is_internet: bool) -> Sender {
        let (_, credential) = self.certification;
        Sender { key: self.identity.key(), kind: self.kind, is_internet, credential }
    }

    pub(super) fn set_certification(&mut self, certification: Certification) {
        self.certification = certification;
    }

    /// Returns whether this node's ledger has signed the credential of `sender`.
    fn verify_credential(&self, sender: &Sender) -> bool {
        let (ledger_key, _) = self.certification;
        ledger_key.zip(sender.credential).is_some_and(|(ledger_key, credential)| {
            let digest = Credential::hash_subject(sender.key, credential.kind);
            ledger_key.verify(&digest, &credential.signature)
        })
    }

    fn handle_frame(
        &mut self,
        now: Instant,
        source: SocketAddr,
        sessions: [Session; 2],
        bytes: Vec<u8>,
    ) {
        let neighbor =
            self.by_session.get(&sessions[1]).and_then(|key| self.neighbors.get_mut(key));
        let Some(neighbor) = neighbor else {
            if bytes.is_empty() && self.handshake_limiter.admit_datagram(now, source, false, false)
            {
                let reset = Datagram::Reset { session: sessions[1], echo: sessions[0] };
                self.datagrams.push_back((source, reset.encode()));
            }
            return;
        };
        let Some(link) = neighbor.link.as_mut().filter(|link| link.peer_session == sessions[0])
        else {
            return;
        };
        link.is_confirmed = true;
        if !bytes.is_empty() {
            self.events.push_back(LinkEvent::Frame { link: link.id, bytes });
        }
        neighbor.record_source(now, source);
    }

    /// Ends the link with `sessions` at once, so that a neighbor that has restarted gets a new one.
    fn handle_reset(&mut self, now: Instant, sessions: [Session; 2]) {
        let Some(&key) = self.by_session.get(&sessions[1]) else { return };
        if self.neighbors[&key].link.as_ref().is_some_and(|link| link.peer_session == sessions[0]) {
            self.remove_neighbor(now, key);
            self.next_tick = now;
        }
    }

    fn start_link(&mut self, now: Instant, key: NeighborKey, peer_session: Session) {
        let id = LinkId(self.next_link_id);
        self.next_link_id = self.next_link_id.wrapping_add(1);
        let is_certified = self.verify_credential(&self.neighbors[&key].sender);
        let neighbor = self.neighbors.get_mut(&key).expect("the set-up is under way");
        neighbor.link = Some(Link { id, peer_session, is_confirmed: false, is_certified });
        self.by_session.insert(neighbor.own_session, key);
        self.by_link.insert(id, key);
        let kind = if key.1 { LinkKind::Internet } else { LinkKind::Radio };
        self.events.push_back(LinkEvent::LinkUp { link: id, kind, mtu_bytes: MTU_BYTES });
        self.log_change(now, key, "link up");
    }

    fn end_link(&mut self, now: Instant, key: NeighborKey) {
        let Some(neighbor) = self.neighbors.get_mut(&key) else { return };
        let Some(link) = neighbor.link.take() else { return };
        neighbor.retired_session = Some(link.peer_session);
        self.by_session.remove(&neighbor.own_session);
        self.by_link.remove(&link.id);
        self.events.push_back(LinkEvent::LinkDown { link: link.id });
        self.log_change(now, key, "link down");
    }

    fn remove_neighbor(&mut self, now: Instant, key: NeighborKey) {
        self.end_link(now, key);
        self.neighbors.remove(&key);
    }

    fn log_change(&mut self, now: Instant, key: NeighborKey, message: &str) {
        let (neighbor, address) = (key.0.to_address(), self.neighbors[&key].address);
        self.log_limit.log(now, |suppressed_count| {
            tracing::info!(%neighbor, %address, suppressed_count, "{message}");
        });
    }

    fn record_other_version(&mut self, now: Instant, source: SocketAddr, version: u8) {
        let is_new = !self.other_versions.contains_key(&source);
        if is_new && self.other_versions.len() >= MAX_OTHER_VERSION_COUNT {
            return;
        }
        self.other_versions.insert(source, (version, now));
        if is_new {
            self.log_limit.log(now, |suppressed_count| {
                let message = "no link: the neighbor runs another protocol version";
                tracing::warn!(neighbor = %source, version, own_version = VERSION, suppressed_count, "{message}");
            });
        }
    }
}

impl DatagramProtocol for NeighborTable {
    /// One more than the largest valid datagram, so that a truncated one is rejected.
    const MAX_DATAGRAM_BYTES: usize = HEADER_BYTES + MTU_BYTES + 1;

    fn handle_datagram(&mut self, now: Instant, source: SocketAddr, bytes: &[u8]) {
        match Datagram::decode(bytes) {
            Ok(Datagram::Frame { session, echo, bytes }) => {
                self.handle_frame(now, source, [session, echo], bytes)
            }
            Ok(Datagram::Beacon { sender, port }) => self.handle_beacon(now, source, sender, port),
            Ok(Datagram::Reset { session, echo }) => self.handle_reset(now, [session, echo]),
            Ok(Datagram::Hello(hello)) => self.handle_hello(now, source, hello),
            Ok(Datagram::LinkRequest(sender)) => self.handle_link_request(now, source, sender),
            Err(DatagramError::OtherVersion(version)) => {
                self.record_other_version(now, source, version)
            }
            Err(DatagramError::Malformed) => {
                if tracing::enabled!(tracing::Level::DEBUG) {
                    self.log_limit.log(now, |suppressed_count| {
                        tracing::debug!(%source, suppressed_count, "discarded a malformed datagram");
                    });
                }
            }
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        if now < self.next_tick {
            return;
        }
        self.next_tick = now + TICK_INTERVAL;
        self.handshake_limiter.remove_unused_shares(now);
        self.other_versions.retain(|_, (_, heard_at)| now - *heard_at < LINK_TIMEOUT);
        self.refused_at.take_if(|refused_at| now - *refused_at > 3 * LINK_TIMEOUT);
        for key in Vec::from_iter(self.neighbors.keys().copied()) {
            let neighbor = &self.neighbors[&key];
            match &neighbor.link {
                _ if now - neighbor.heard_at >= neighbor.timeout => self.remove_neighbor(now, key),
                Some(link) if link.is_confirmed => {
                    self.datagrams.push_back(neighbor.make_frame(link, Vec::new()))
                }
                Some(link) => {
                    self.send_hello(key, neighbor.address, Some(link.peer_session), false)
                }
                None => {}
            }
        }
        self.due_addresses = self.iter_silent_addresses().collect();
        // The socket may take only the first beacons, which must not always be the same.
        self.due_addresses.shuffle(&mut rand::rng());
        self.send_link_requests(now);
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        let is_idle = self.neighbors.is_empty()
            && self.listed.is_empty()
            && self.other_versions.is_empty()
            && self.handshake_limiter.is_idle();
        (!is_idle).then_some(self.next_tick)
    }

    fn poll_event(&mut self) -> Option<LinkEvent> {
        self.events.pop_front()
    }

    fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, _payment_byte_count: usize) {
        let Some(neighbor) = self.by_link.get(&link).map(|key| &self.neighbors[key]) else {
            return;
        };
        self.datagrams.extend(neighbor.link.as_ref().map(|link| neighbor.make_frame(link, bytes)));
        self.events.push_back(LinkEvent::Drained { link, frame_count: 1 });
    }

    fn poll_datagram(&mut self, _now: Instant) -> Option<(SocketAddr, Vec<u8>)> {
        self.datagrams.pop_front()
    }

    fn poll_beacon(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        let ListedAddress { address, is_internet } = self.due_addresses.pop()?;
        let beacon = Datagram::Beacon { sender: self.describe_self(is_internet), port: None };
        Some((address, beacon.encode()))
    }

    fn restart_session(&mut self, now: Instant) {
        let (listed, certification) = (std::mem::take(&mut self.listed), self.certification);
        *self = Self { listed, certification, ..Self::new(self.identity.clone(), self.kind, now) };
    }

    fn list_links(&self) -> Vec<LinkDescription> {
        let linked = self.neighbors.values().filter(|neighbor| neighbor.link.is_some());
        let describe = |Neighbor { sender, address, .. }: &Neighbor| LinkDescription {
            key: sender.key,
            kind: sender.kind,
            address: address.to_string(),
            is_internet: sender.is_internet,
        };
        linked.map(describe).collect()
    }

    fn list_warnings(&self) -> Vec<String> {
        let other_versions = self.other_versions.iter().map(|(address, (version, _))| {
            let older = if *version < VERSION { "that device" } else { "this device" };
            format!(
                "The neighbor {address} runs protocol version {version} and this device version \
                 {VERSION}, so they have no link. Upgrade meshpay on {older}."
            )
        });
        let refusal = self.refused_at.map(|_| {
            format!(
                "Some devices get no link, because this one already has {}.",
                self.by_link.len()
            )
        });
        other_versions.chain(refusal).collect()
    }
}
