//! When a link is authenticated, and what follows from it.
//!
//! Most contacts carry nothing but their hellos, so a neighbor is challenged only once a route or a
//! delivery depends on its address. While the proof is under way the claim is believed. After a
//! claim has turned out false, no claim is believed for a while, and every neighbor is challenged.
//!
//! Frames have no tag before the proof, so a corrupted one, or one of an earlier session, can fail an
//! honest handshake. A link whose neighbor stays distrusted therefore starts a new session.

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Deadlines, Instant, LinkId, NodeKind};
use meshpay_protocol::NodeKey;
use meshpay_protocol::codec::hash;

use super::context::{Context, Effect};
use crate::Frame;
use crate::handshake::{Authentication, FRAME_TAG_BYTES, LinkKeys, Nonce};
use crate::link::{LinkTable, Received};
use crate::signature::PublicIdentity;
use crate::timer::find_earliest;
use crate::wire::WireError;
use crate::wire::control::LinkMessage;
use crate::wire::frame::{FrameHeader, clear_acknowledgement};
use crate::wire::packet::Packet;

/// How long a claim is believed without its proof, and a proof without tagged frames.
const MIN_PROOF_TIMEOUT: Duration = Duration::from_millis(450);
/// The same in round trips of a radio link, which may lose several of the handshake's frames.
const ROUND_TRIPS_PER_PROOF_TIMEOUT: u32 = 32;
/// How long no claim is believed after a false one.
const STRICT_TIME: Duration = Duration::from_secs(60);
/// How long beyond the proof timeout a neighbor stays distrusted before its link's session restarts.
const MIN_RESTART_DELAY: Duration = Duration::from_secs(4);
/// How often consecutive restarts of one link double that delay.
const MAX_RESTART_BACKOFF_COUNT: u32 = 4;

#[derive(Debug)]
struct Handshake {
    nonce: Nonce,
    /// Present once the neighbor has sent its key.
    keys: Option<Box<LinkKeys>>,
    /// When the neighbor's proof arrived. This node tags its frames from then on.
    proven_at: Option<Instant>,
    /// Whether a tagged frame has arrived. No frame without a tag is accepted after it.
    has_tags: bool,
}

#[derive(Debug)]
pub(super) struct Authenticator {
    handshakes: BTreeMap<LinkId, Handshake>,
    /// When each requested proof is overdue.
    deadlines: Deadlines<LinkId>,
    /// When each link's session restarts, if its neighbor is distrusted then.
    restart_deadlines: Deadlines<LinkId>,
    /// The consecutive restarts of each link that has had one, up to [`MAX_RESTART_BACKOFF_COUNT`].
    restart_counts: BTreeMap<LinkId, u32>,
    strict_until: Instant,
    nonce_seed: [u8; 32],
    nonce_count: u64,
}

impl Authenticator {
    pub fn new(nonce_seed: [u8; 32]) -> Self {
        let (handshakes, deadlines, strict_until) = Default::default();
        let (restart_deadlines, restart_counts) = Default::default();
        Self {
            handshakes,
            deadlines,
            restart_deadlines,
            restart_counts,
            strict_until,
            nonce_seed,
            nonce_count: 0,
        }
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        find_earliest([self.deadlines.get_next(), self.restart_deadlines.get_next()])
    }

    pub fn has_handshake(&self, link: LinkId) -> bool {
        self.handshakes.contains_key(&link)
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.remove_session(link);
        self.restart_counts.remove(&link);
    }

    fn remove_session(&mut self, link: LinkId) {
        self.handshakes.remove(&link);
        self.deadlines.set(link, None);
        self.restart_deadlines.set(link, None);
    }

    fn get_proven_keys(&self, link: LinkId) -> Option<&LinkKeys> {
        self.handshakes.get(&link).filter(|it| it.proven_at.is_some())?.keys.as_deref()
    }

    /// Repeats this node's identity, and classifies each neighbor again, after `config` has changed.
    pub fn renew_identity(&mut self, context: &mut Context) {
        for link in Vec::from_iter(self.handshakes.keys().copied()) {
            self.send_identity(context, link);
            self.update_authentication(context, link);
        }
    }

    /// The key of the neighbor `address`, if it has proven it.
    pub fn get_neighbor_key(&self, links: &LinkTable, address: Address) -> Option<NodeKey> {
        let mut neighbors = links.iter_neighbors().filter(|it| it.address == address);
        neighbors.find_map(|it| Some(self.get_proven_keys(it.link)?.neighbor.key))
    }

    /// Challenges the new neighbor on `link` at once if it is certain to matter.
    pub fn handle_new_neighbor(&mut self, context: &mut Context, link: LinkId) {
        let Some(neighbor) = context.links.get_neighbor_mut(link) else { return };
        let is_strict = context.now < self.strict_until || self.restart_counts.contains_key(&link);
        if is_strict {
            neighbor.authentication = Authentication::Distrusted;
        }
        if is_strict || !neighbor.is_radio || context.peers.get_key(neighbor.address).is_some() {
            self.challenge_neighbor(context, link);
        }
        if is_strict {
            self.schedule_restart(context, link);
        }
    }

    /// Starts the handshake on `link`, unless it has begun.
    pub fn challenge_neighbor(&mut self, context: &mut Context, link: LinkId) {
        let timeout = get_proof_timeout(context.links);
        if self.handshakes.contains_key(&link) {
            return;
        }
        let Some(neighbor) = context.links.get_neighbor_mut(link) else { return };
        if neighbor.authentication == Authentication::Claimed {
            neighbor.authentication = Authentication::Challenged;
            self.deadlines.set(link, Some(context.now + timeout));
        }
        self.nonce_count += 1;
        let nonce = hash("link-nonce", &(self.nonce_seed, self.nonce_count)).truncate();
        let handshake = Handshake { nonce, keys: None, proven_at: None, has_tags: false };
        self.handshakes.insert(link, handshake);
        self.send_identity(context, link);
    }

    /// Challenges each neighbor that claims to be the destination of `packet`. Returns whether the
    /// packet is to wait for a proof.
    pub fn challenge_destination(&mut self, context: &mut Context, packet: &Packet) -> bool {
        let claimants = context.links.iter_neighbors().filter(|neighbor| {
            Some(neighbor.address) == packet.destination.address
                && !neighbor.authentication.is_proven()
        });
        let links = Vec::from_iter(claimants.map(|neighbor| neighbor.link));
        links.iter().for_each(|link| self.challenge_neighbor(context, *link));
        !links.is_empty()
            && packet.held_since.is_none_or(|since| context.now - since < MIN_PROOF_TIMEOUT)
    }

    fn send_identity(&self, context: &mut Context, link: LinkId) {
        let nonce = self.handshakes[&link].nonce;
        let identity = context.config.get_public_identity();
        context.links.send_message(link, &LinkMessage::Identity { identity, nonce });
    }

    /// Answers the neighbor's key with a proof. A repeat can only replace the credential.
    pub fn handle_identity(
        &mut self,
        context: &mut Context,
        link: LinkId,
        identity: PublicIdentity,
        nonce: Nonce,
    ) {
        let neighbor = context.links.get_neighbor_mut(link);
        if neighbor.is_none_or(|neighbor| neighbor.address != identity.key.to_address()) {
            return self.distrust_neighbor(context, link);
        }
        self.challenge_neighbor(context, link);
        let Some(handshake) = self.handshakes.get_mut(&link) else { return };
        if let Some(keys) = &mut handshake.keys {
            keys.neighbor.credential = identity.credential;
            return self.update_authentication(context, link);
        }
        let Some(keys) =
            LinkKeys::derive((&context.config.identity, handshake.nonce), (identity, nonce))
        else {
            return self.distrust_neighbor(context, link);
        };
        context.links.send_message(link, &LinkMessage::Proof(keys.compute_proof()));
        handshake.keys = Some(Box::new(keys));
    }

    pub fn handle_proof(&mut self, context: &mut Context, link: LinkId, proof: [u8; 8]) {
        match self.handshakes.get_mut(&link) {
            Some(Handshake { keys: Some(keys), proven_at: proven_at @ None, .. })
                if keys.is_valid_proof(proof) =>
            {
                *proven_at = Some(context.now);
                self.deadlines.set(link, None);
                self.update_authentication(context, link);
            }
            _ => self.distrust_neighbor(context, link),
        }
    }

    /// Classifies the neighbor on `link` by its credential, if it has proven its key.
    fn update_authentication(&mut self, context: &mut Context, link: LinkId) {
        let Some(keys) = self.get_proven_keys(link) else { return };
        let Some(neighbor) = context.links.get_neighbor_mut(link) else { return };
        let kind = if neighbor.kiosk.is_some() { NodeKind::Kiosk } else { NodeKind::Phone };
        let (address, old) = (neighbor.address, neighbor.authentication);
        neighbor.authentication = if keys.neighbor.is_certified(context.config.ledger_key, kind) {
            Authentication::Certified
        } else {
            // Each new key would otherwise attract routes until its proof.
            self.strict_until = context.now + STRICT_TIME;
            Authentication::Uncertified
        };
        context.links.has_changed |= neighbor.authentication != old;
        if !old.is_proven() {
            context.effects.push(Effect::NeighborProven(address));
        }
    }

    fn distrust_neighbor(&mut self, context: &mut Context, link: LinkId) {
        let Some(neighbor) = context.links.get_neighbor_mut(link) else { return };
        neighbor.authentication = Authentication::Distrusted;
        let address = neighbor.address;
        (context.links.has_changed, self.strict_until) = (true, context.now + STRICT_TIME);
        context.statistics.unproven_neighbor_count += 1;
        context.effects.push(Effect::NeighborDistrusted(address));
        if self.restart_deadlines.get(link).is_none() {
            self.schedule_restart(context, link);
        }
    }

    fn schedule_restart(&mut self, context: &Context, link: LinkId) {
        let restart_count = self.restart_counts.get(&link).copied().unwrap_or(0);
        let delay = get_proof_timeout(context.links) + MIN_RESTART_DELAY * (1 << restart_count);
        self.restart_deadlines.set(link, Some(context.now + delay));
    }

    /// Starts a new session on `link` if its neighbor is still distrusted.
    fn restart_failed_session(&mut self, context: &mut Context, link: LinkId) {
        let restart_count = self.restart_counts.remove(&link).unwrap_or(0);
        let neighbor = context.links.get_neighbor_mut(link);
        if neighbor.is_some_and(|it| it.authentication == Authentication::Distrusted) {
            self.restart_counts.insert(link, MAX_RESTART_BACKOFF_COUNT.min(restart_count + 1));
            self.remove_session(link);
            context.links.start_new_session(link);
        }
    }

    pub fn handle_timeout(&mut self, context: &mut Context) {
        while let Some(link) = self.deadlines.pop_due(context.now) {
            // A link that has stalled shows only that the neighbor is out of range.
            let strict_until = self.strict_until;
            let is_usable = context.links.iter_neighbors().any(|neighbor| neighbor.link == link);
            self.distrust_neighbor(context, link);
            if !is_usable {
                self.strict_until = strict_until;
            }
        }
        while let Some(link) = self.restart_deadlines.pop_due(context.now) {
            // A new session would repeat the frames that are only late.
            if context.links.is_overloaded(context.now, link) {
                self.schedule_restart(context, link);
            } else {
                self.restart_failed_session(context, link);
            }
        }
    }

    /// Passes the frame `bytes` to its link without the tag, unless it needs one and has none.
    pub fn receive_frame(
        &mut self,
        context: &mut Context,
        link: LinkId,
        bytes: &[u8],
        output: &mut Vec<Received>,
    ) {
        let Some(handshake) = self.handshakes.get_mut(&link) else {
            return context.links.handle_frame(context.now, link, bytes, output);
        };
        if let Some(body) = handshake.keys.as_ref().and_then(|keys| keys.strip_tag(bytes)) {
            if !std::mem::replace(&mut handshake.has_tags, true) {
                self.update_authentication(context, link);
            }
            context.links.handle_frame(context.now, link, body, output);
        } else if !handshake.has_tags {
            let timeout = get_proof_timeout(context.links);
            if handshake.proven_at.is_some_and(|at| context.now - at > timeout) {
                self.distrust_neighbor(context, link);
                // The frame may only be late, and a tagged acknowledgement shows that.
                context.links.send_probe(link);
            }
            context.links.handle_frame(context.now, link, bytes, output);
        } else if let Ok((FrameHeader { session: Some(session), sequence: Some(0), .. }, _)) =
            FrameHeader::decode(bytes)
            && let Ok(hello) = clear_acknowledgement(bytes)
        {
            // A neighbor that has restarted has no keys. Its hello ends the authenticated session.
            if !context.links.discard_repeated_hello(context.now, link, session) {
                context.links.handle_frame(context.now, link, &hello, output);
            }
        } else {
            context.statistics.record_error(WireError::Unauthenticated);
        }
        if context.links.get_neighbor_mut(link).is_none() {
            self.remove_session(link);
        }
    }

    pub fn tag_frame(&self, mut frame: Frame) -> Frame {
        if let Some(keys) = self.get_proven_keys(frame.link) {
            keys.append_tag(&mut frame.bytes);
            if frame.payment_byte_count > 0 {
                frame.payment_byte_count += FRAME_TAG_BYTES;
            }
        }
        frame
    }
}

fn get_proof_timeout(links: &LinkTable) -> Duration {
    MIN_PROOF_TIMEOUT.max(links.get_radio_rtt().unwrap_or_default() * ROUND_TRIPS_PER_PROOF_TIMEOUT)
}
