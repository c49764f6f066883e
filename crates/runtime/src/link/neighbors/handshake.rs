//! The set-up of a link. Nothing that is not signed changes a link that is up.
//!
//! The phones of a crowded network can use up their links on each other. A later one, whose hellos
//! they ignore, asks a few of them for a reserved link, so that the mesh stays connected. A phone
//! at its limit asks the one with the next key, which joins two groups that have both used up theirs.

use std::collections::btree_map::Entry;
use std::net::SocketAddr;

use meshpay_base::{Instant, NodeKind};
use meshpay_protocol::NodeKey;
use rand::seq::IteratorRandom;

use super::{LINK_TIMEOUT, Neighbor, NeighborKey, NeighborTable, SETUP_TIMEOUT, TICK_INTERVAL};
use crate::link::datagram::{Datagram, Hello, Sender, Session, hash_hello};

/// The links of a kiosk.
const MAX_KIOSK_LINK_COUNT: usize = 1024;
/// The links from which on a phone takes only kiosks and listed neighbors, up to twice as many, and
/// the phones that request a reserved link.
const MAX_PHONE_LINK_COUNT: usize = 64;
/// How many of the further links such requests can take.
const RESERVED_LINK_COUNT: usize = 32;
/// The reserved links that a phone below its limit holds or waits for.
const MAX_REQUEST_COUNT: usize = 4;
/// The set-ups that are under way. Beyond half of them, a new one has only the timeout of a link.
const MAX_SETUP_COUNT: usize = 2048;

impl NeighborTable {
    /// `port` is present in a multicast beacon.
    pub(super) fn handle_beacon(
        &mut self,
        now: Instant,
        mut source: SocketAddr,
        sender: Sender,
        port: Option<u16>,
    ) {
        source.set_port(port.unwrap_or(source.port()));
        let is_linked = self
            .neighbors
            .get(&(sender.key, sender.is_internet))
            .is_some_and(|it| it.link.is_some());
        if port.is_some() && is_linked {
            return;
        }
        if let Some((key, _)) = self.admit_sender(now, source, sender, false) {
            self.send_hello(key, source, None, false);
        } else if port.is_some()
            && sender.kind == NodeKind::Phone
            && sender.key != self.identity.key()
        {
            self.handle_refused_beacon(now, source, sender);
        }
    }

    /// Requests a link from `sender` if its key follows this phone's more closely than that of any
    /// neighbor. These links form a ring of all phones that hear each other's beacons.
    fn handle_refused_beacon(&mut self, now: Instant, source: SocketAddr, sender: Sender) {
        let own_key = self.identity.key();
        let get_ring_distance = |key: NodeKey| (key < own_key, key);
        let mut phones = self.neighbors.values().filter(|it| {
            (it.link.is_some() || it.has_open_request(now))
                && !it.sender.is_internet
                && it.sender.kind == NodeKind::Phone
        });
        if phones.all(|it| get_ring_distance(sender.key) < get_ring_distance(it.sender.key))
            && let Some((key, _)) = self.admit_sender(now, source, sender, true)
        {
            self.neighbors.get_mut(&key).expect("the sender is admitted").requested_at = Some(now);
            let request = Datagram::LinkRequest(self.describe_self(false));
            self.datagrams.push_back((source, request.encode()));
        }
    }

    pub(super) fn handle_link_request(&mut self, now: Instant, source: SocketAddr, sender: Sender) {
        if let Some((key, _)) = self.admit_sender(now, source, sender, true) {
            self.send_hello(key, source, None, false);
        }
    }

    /// Requests reserved links from random phones whose set-up has had no answer for a tick.
    pub(super) fn send_link_requests(&mut self, now: Instant) {
        if self.by_link.len() >= MAX_PHONE_LINK_COUNT {
            return;
        }
        let request = Datagram::LinkRequest(self.describe_self(false));
        let sent_count = self.neighbors.values().filter(|it| it.has_open_request(now)).count();
        let unanswered = self.neighbors.values_mut().filter(|it| {
            it.link.is_none()
                && it.requested_at.is_none()
                && !it.sender.is_internet
                && it.sender.kind == NodeKind::Phone
                && now - it.heard_at >= TICK_INTERVAL
        });
        let request_count = MAX_REQUEST_COUNT.saturating_sub(sent_count);
        for neighbor in unanswered.sample(&mut rand::rng(), request_count) {
            neighbor.requested_at = Some(now);
            self.datagrams.push_back((neighbor.address, request.encode()));
        }
    }

    pub(super) fn handle_hello(&mut self, now: Instant, source: SocketAddr, hello: Hello) {
        let Some((key, replaced)) = self.admit_sender(now, source, hello.sender, false) else {
            return;
        };
        let (neighbor, own_key) = (&self.neighbors[&key], self.identity.key());
        if neighbor.retired_session == Some(hello.session) {
            return;
        }
        let is_proven = hello.proof.is_some_and(|(echo, signature)| {
            let digest = hash_hello(&hello.sender, &own_key, [hello.session, echo]);
            echo == neighbor.own_session && hello.sender.key.verify(&digest, &signature)
        });
        if is_proven {
            if let Some(replaced) = replaced {
                self.remove_neighbor(now, replaced);
            }
            self.accept_proof(now, source, key, &hello);
        }
        if !(is_proven && hello.is_confirmed) {
            self.send_hello(key, source, Some(hello.session), is_proven);
        }
    }

    fn accept_proof(&mut self, now: Instant, source: SocketAddr, key: NeighborKey, hello: &Hello) {
        let peer_session = self.neighbors[&key].link.as_ref().map(|link| link.peer_session);
        let is_new = peer_session != Some(hello.session);
        if is_new {
            self.end_link(now, key);
        }
        let is_listed = self.listed.iter().any(|listed| listed.address == source);
        let neighbor = self.neighbors.get_mut(&key).expect("the sender is admitted");
        if is_listed && !neighbor.listed_addresses.contains(&source) {
            neighbor.listed_addresses.push(source);
        }
        if is_new {
            // The first frame follows the proof by a round trip, which the set-up has just measured.
            neighbor.timeout = LINK_TIMEOUT + (now - neighbor.heard_at);
            (neighbor.sender, neighbor.address, neighbor.heard_at) = (hello.sender, source, now);
            self.start_link(now, key, hello.session);
        }
        let link = self.neighbors.get_mut(&key).and_then(|neighbor| neighbor.link.as_mut());
        link.expect("the link is up").is_confirmed |= hello.is_confirmed;
    }

    /// Returns the entry of `sender`, which is added if the limits allow it, and the link that its
    /// proof would replace.
    fn admit_sender(
        &mut self,
        now: Instant,
        source: SocketAddr,
        sender: Sender,
        is_request: bool,
    ) -> Option<(NeighborKey, Option<NeighborKey>)> {
        let is_listed = self.listed.iter().any(|listed| listed.address == source);
        let key = (sender.key, sender.is_internet);
        let setup_count = self.neighbors.len() - self.by_link.len();
        let is_share_required =
            setup_count >= MAX_SETUP_COUNT / 2 && !self.neighbors.contains_key(&key);
        if sender.key == self.identity.key()
            || !self.handshake_limiter.admit_datagram(now, source, is_listed, is_share_required)
        {
            return None;
        }
        let is_request_received =
            is_request || self.neighbors.get(&key).is_some_and(|it| it.is_request_received);
        let max_count = match self.kind {
            NodeKind::Kiosk => MAX_KIOSK_LINK_COUNT,
            _ if is_listed || sender.kind == NodeKind::Kiosk => 2 * MAX_PHONE_LINK_COUNT,
            _ if is_request_received => MAX_PHONE_LINK_COUNT + RESERVED_LINK_COUNT,
            _ => MAX_PHONE_LINK_COUNT,
        };
        let is_linked = self.neighbors.get(&key).is_some_and(|neighbor| neighbor.link.is_some());
        let mut replaced = None;
        if !is_linked && self.by_link.len() >= max_count {
            self.refused_at = Some(now);
            replaced = Some(self.find_replaceable_link(source, &sender, max_count)?);
        }
        if let Entry::Vacant(entry) = self.neighbors.entry(key) {
            if setup_count >= MAX_SETUP_COUNT && !is_listed {
                return None;
            }
            let neighbor = Neighbor {
                sender,
                address: source,
                heard_at: now,
                timeout: if is_share_required && !is_listed { LINK_TIMEOUT } else { SETUP_TIMEOUT },
                own_session: rand::random(),
                link: None,
                retired_session: None,
                listed_addresses: Vec::new(),
                requested_at: None,
                is_request_received: false,
            };
            entry.insert(neighbor);
        }
        self.neighbors.get_mut(&key)?.is_request_received = is_request_received;
        Some((key, replaced))
    }

    /// Sends this end's session, with the proof for the neighbor's session `echo` if that is known.
    pub(super) fn send_hello(
        &mut self,
        key: NeighborKey,
        address: SocketAddr,
        echo: Option<Session>,
        is_confirmed: bool,
    ) {
        let (sender, session) = (self.describe_self(key.1), self.neighbors[&key].own_session);
        let proof = echo
            .map(|echo| (echo, self.identity.sign(&hash_hello(&sender, &key.0, [session, echo]))));
        let hello = Hello { sender, session, proof, is_confirmed };
        self.datagrams.push_back((address, Datagram::Hello(hello).encode()));
    }
}
