//! All links of a node, and what is known about the neighbor on each.

use std::collections::VecDeque;
use std::time::Duration;

use meshpay_base::{Address, Instant, LinkId, LinkKind, NodeKind, Rate, TokenBucket};

use super::estimator::RadioEstimator;
use super::pacer::Tier;
use super::precedence::Pause;
use super::quota::Aggregate;
use super::{Flow, Link, Received, SessionError};
use crate::congestion::{CONGESTED_QUEUE_DELAY, QueueDelay, is_urgent_class};
use crate::handshake::Authentication;
use crate::id::{KioskId, ShortId};
use crate::solicitation::Lease;
use crate::wire::control::{Advertisement, LinkMessage, Offer};
use crate::wire::frame::Stream;
use crate::wire::packet::{Endpoint, Packet};
use crate::{Frame, Priority};

/// The registrations, queries and replies that one neighbor may send: 100 a second.
const REQUEST_RATE: Rate =
    Rate { token_interval: Duration::from_millis(10), burst_token_count: 400 };

/// A link is idle below this backlog, which keeps it busy until the next acknowledgement.
const MAX_IDLE_BACKLOG_BYTES: usize = 1024;

/// The node at the other end of a link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Neighbor {
    pub link: LinkId,
    pub address: Address,
    /// Present if the neighbor is a kiosk.
    pub kiosk: Option<KioskId>,
    pub is_radio: bool,
    pub authentication: Authentication,
    /// The neighbor's latest advertisement.
    pub advertisement: Advertisement,
    /// Whether a registration came from this neighbor since this node's path last changed.
    pub is_child: bool,
    /// Whether the neighbor takes only the bundles that are for itself.
    pub is_leaf: bool,
    /// Limits the new offers of this neighbor.
    pub offer_bucket: TokenBucket,
    /// The neighbor's lease on this node's advertisements.
    pub lease: Lease,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum LinkChange {
    /// `is_new` unless the link has recovered from a stall.
    Usable { neighbor: Neighbor, is_new: bool },
    /// The link ended, stalled or began a new session.
    Unusable(LinkId),
}

#[derive(Debug)]
struct Slot {
    id: LinkId,
    kind: LinkKind,
    radio_index: usize,
    /// Absent until the neighbor's hello arrives.
    neighbor: Option<Neighbor>,
    /// A copy of the sender's flag, as of the last [`LinkTable::update_slot`].
    is_stalled: bool,
    /// Whether neither end has had anything to send, so that no hello is queued yet.
    is_silent: bool,
    /// The lease that the neighbor was last asked for.
    requested_lease: Lease,
    sent_advertisement: Advertisement,
    /// The offers of the last [`LinkMessage::Borders`] in each direction.
    sent_borders: Vec<Offer>,
    received_borders: Vec<Offer>,
    request_bucket: TokenBucket,
    link: Box<Link>,
}

impl Slot {
    /// Returns the neighbor if the link is usable and its address is believed.
    fn get_usable_neighbor(&self) -> Option<&Neighbor> {
        let neighbor = self.neighbor.as_ref().filter(|_| !self.is_stalled);
        neighbor.filter(|neighbor| neighbor.authentication != Authentication::Distrusted)
    }
}

#[derive(Debug)]
pub(crate) struct LinkTable {
    pub hello: LinkMessage,
    slots: Vec<Slot>,
    /// The id of each slot, apart from it so that a search reads one cache line.
    ids: Vec<LinkId>,
    /// What was measured of each radio. Links of one kind and MTU are taken to share a radio.
    radios: Vec<((LinkKind, usize), RadioEstimator)>,
    /// The last pause of each of `radios`.
    radio_pauses: Vec<Pause>,
    /// The links that had a direct backlog when they were last polled.
    direct_links: Vec<LinkId>,
    /// The links that may have a frame to send, or a deadline other than the one in `deadlines`.
    dirty_links: Vec<LinkId>,
    /// The deadline of each link that has one. Most links have none, so this saves a scan of `slots`.
    deadlines: Vec<(LinkId, Instant)>,
    /// Packets that lost their link and need another route.
    pub orphans: Vec<Packet>,
    /// The links that became usable or unusable, in order.
    pub changes: VecDeque<LinkChange>,
    /// Whether the usable neighbors or their advertisements changed. The owner resets it.
    pub has_changed: bool,
    /// The mean queueing delay of this node's links, and of authentic packets from its channel peers.
    pub queue_delay: QueueDelay,
    /// The same for the classes of counter payments.
    pub urgent_delay: QueueDelay,
    /// The mean of what the headers of all received packets claim.
    claimed_delay: QueueDelay,
    /// The packets that the queues have dropped. The owner resets it.
    pub drop_count: u64,
    pub stall_count: u64,
    /// See [`MeshStatistics`](crate::MeshStatistics).
    pub max_resolve_wait_frame_count: u32,
}

impl LinkTable {
    pub fn new(address: Address, kind: NodeKind) -> Self {
        Self {
            hello: LinkMessage::Hello { address, kind, is_leaf: false },
            slots: Vec::new(),
            ids: Vec::new(),
            radios: Vec::new(),
            radio_pauses: Vec::new(),
            direct_links: Vec::new(),
            dirty_links: Vec::new(),
            deadlines: Vec::new(),
            orphans: Vec::new(),
            changes: VecDeque::new(),
            has_changed: false,
            queue_delay: QueueDelay::default(),
            urgent_delay: QueueDelay::default(),
            claimed_delay: QueueDelay::default(),
            drop_count: 0,
            stall_count: 0,
            max_resolve_wait_frame_count: 0,
        }
    }

    /// Adds a link, on which nothing is sent until one of its ends has a message.
    pub fn open(&mut self, id: LinkId, kind: LinkKind, mtu_bytes: usize, session: u16) {
        self.close(id);
        let key = (kind, mtu_bytes.min(super::MAX_MTU_BYTES));
        let radio_index =
            self.radios.iter().position(|radio| radio.0 == key).unwrap_or_else(|| {
                self.radios.push((key, RadioEstimator::default()));
                self.radio_pauses.push(Pause::default());
                self.radios.len() - 1
            });
        // The round trips of Internet links have nothing in common.
        let rtt = if kind == LinkKind::Radio {
            self.radios[radio_index].1.rtt
        } else {
            Default::default()
        };
        self.ids.push(id);
        self.slots.push(Slot {
            id,
            kind,
            radio_index,
            neighbor: None,
            is_stalled: false,
            is_silent: true,
            requested_lease: Lease::default(),
            sent_advertisement: Advertisement::default(),
            sent_borders: Vec::new(),
            received_borders: Vec::new(),
            request_bucket: TokenBucket::default(),
            link: Box::new(Link {
                pause: self.radio_pauses[radio_index],
                ..Link::new(mtu_bytes, session, rtt)
            }),
        });
        self.has_changed |= kind == LinkKind::Radio;
    }

    /// Queues the hello of link `id`, unless it has one. Any other message does that too.
    pub fn send_hello(&mut self, id: LinkId) {
        if let Some(index) = self.find_index(id)
            && std::mem::take(&mut self.slots[index].is_silent)
        {
            self.slots[index].link.scheduler.push_link_message(&self.hello, true);
            self.mark_dirty(id);
        }
    }

    /// Removes the link, and returns the address of its neighbor.
    pub fn close(&mut self, id: LinkId) -> Option<Address> {
        let index = self.find_index(id)?;
        self.ids.swap_remove(index);
        self.deadlines.retain(|entry| entry.0 != id);
        self.direct_links.retain(|other| *other != id);
        let mut slot = self.slots.swap_remove(index);
        slot.link.take_packets(&mut self.orphans);
        self.has_changed |= !slot.is_stalled;
        self.changes.push_back(LinkChange::Unusable(id));
        if self.slots.capacity() > 4 * self.slots.len() + 8 {
            self.slots.shrink_to_fit();
            self.ids.shrink_to_fit();
        }
        Some(slot.neighbor?.address)
    }

    /// Appends the messages that the frame `bytes` completes to `output`.
    pub fn handle_frame(
        &mut self,
        now: Instant,
        id: LinkId,
        bytes: &[u8],
        output: &mut Vec<Received>,
    ) {
        let Some(index) = self.find_index(id) else { return };
        if self.slots[index].is_silent {
            self.slots[index].link.sender.is_answering = true;
            self.send_hello(id);
        }
        let slot = &mut self.slots[index];
        let radio = &mut self.radios[slot.radio_index].1;
        let session = slot.link.session;
        match slot.link.handle_frame(now, bytes, radio, output) {
            Ok(()) => {
                if !output.is_empty() {
                    self.request_pause(now, index);
                }
                self.update_slot(index)
            }
            // The session number stays, so that the neighbor does not restart again.
            Err(SessionError::Restarted) => {
                self.restart_session(index, session);
                self.handle_frame(now, id, bytes, output);
            }
            Err(SessionError::Diverged) => self.start_new_session(id),
        }
    }

    /// Returns whether an untagged hello has the neighbor's current `session`, and so must not be
    /// read. It is late or forged, or the neighbor has lost its keys and repeats it until the
    /// session restarts.
    pub fn discard_repeated_hello(&mut self, now: Instant, id: LinkId, session: u16) -> bool {
        let slot = self.find_slot(id).filter(|it| it.link.neighbor_session == Some(session));
        let Some(slot) = slot else { return false };
        if slot.link.record_divergence(now) {
            self.start_new_session(id);
        } else {
            // The tagged answer of a neighbor that has its keys ends the divergence.
            self.send_probe(id);
        }
        true
    }

    /// Starts link `id` again under a new session number, which makes the neighbor restart too.
    pub fn start_new_session(&mut self, id: LinkId) {
        if let Some(index) = self.find_index(id) {
            self.restart_session(index, self.slots[index].link.session.wrapping_add(1));
        }
    }

    /// Starts the link again from the hello.
    fn restart_session(&mut self, index: usize, session: u16) {
        let Slot { id, kind, ref mut link, .. } = self.slots[index];
        let (mtu_bytes, mut pacer) = (link.mtu_bytes, std::mem::take(&mut link.pacer));
        pacer.clear_sequences();
        self.open(id, kind, mtu_bytes, session);
        self.send_hello(id);
        if let Some(slot) = self.find_slot(id) {
            slot.link.pacer = pacer;
        }
    }

    pub fn handle_drained(&mut self, now: Instant, id: LinkId, frame_count: usize) {
        if let Some(index) = self.find_index(id) {
            let slot = &mut self.slots[index];
            let radio_index = slot.radio_index;
            let is_late =
                slot.link.handle_drained(now, frame_count, &mut self.radios[radio_index].1);
            if is_late && slot.kind == LinkKind::Radio {
                self.pause_radio(now, radio_index);
            }
            self.mark_dirty(id);
        }
    }

    /// Pauses all links of the radio at `radio_index`, since an exchange on one of them is late.
    fn pause_radio(&mut self, now: Instant, radio_index: usize) {
        if !self.radio_pauses[radio_index].is_renewable(now) {
            return;
        }
        let ((_, mtu_bytes), radio) = &self.radios[radio_index];
        let is_shared = |slot: &Slot| slot.radio_index == radio_index;
        let link_count = self.slots.iter().filter(|it| is_shared(it) && !it.is_silent).count();
        let pause = Pause::for_radio(now, radio.compute_airtime(link_count * mtu_bytes));
        self.radio_pauses[radio_index] = pause;
        for slot in self.slots.iter_mut().filter(|it| is_shared(it)) {
            slot.link.pause.extend(pause);
        }
    }

    /// Asks the neighbor at `index`, which has just sent a message, to join a pause of its link's radio.
    fn request_pause(&mut self, now: Instant, index: usize) {
        let Slot { radio_index, ref mut link, .. } = self.slots[index];
        let pause = self.radio_pauses[radio_index];
        if pause.is_active(now) && link.requested_pause.is_renewable(now) {
            link.requested_pause = Pause::from_request(now, pause.get_duration());
            let duration_ms = pause.get_duration().as_millis() as u16;
            link.scheduler.push_link_message(&LinkMessage::Pause { duration_ms }, false);
        }
    }

    /// Pauses link `id` for `duration`, as its neighbor has requested.
    pub fn handle_pause(&mut self, now: Instant, id: LinkId, duration: Duration) {
        if let Some(slot) = self.find_slot(id) {
            slot.link.pause.extend(Pause::from_request(now, duration));
        }
    }

    /// Returns whether a direct message on link `id` has yet to leave, or its answer may wait for a paused radio.
    pub fn is_exchange_delayed(&self, now: Instant, id: LinkId) -> bool {
        let link = self.find_index(id).map(|index| &self.slots[index].link);
        link.is_some_and(|link| link.has_direct_frame() || link.is_overloaded(now))
    }

    /// Whether any link has a lock or a resolution in its queues or in its window.
    pub fn has_unacknowledged_payment_traffic(&self) -> bool {
        self.slots.iter().any(|slot| {
            slot.link.scheduler.has_payment_backlog() || slot.link.sender.has_payment_frame()
        })
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(position) = self.deadlines.iter().position(|entry| entry.1 <= now) {
            let (id, _) = self.deadlines.swap_remove(position);
            if let Some(index) = self.find_index(id) {
                let slot = &mut self.slots[index];
                let timeout_limit = self.radios[slot.radio_index].1.get_timeout_limit();
                slot.link.sender.handle_timeout(now, timeout_limit);
                if slot.link.sender.ack_deadline.take_if(|at| *at <= now).is_some() {
                    self.send_probe(id);
                }
                self.update_slot(index);
            }
        }
    }

    /// Reacts to a link that stalled or recovered.
    fn update_slot(&mut self, index: usize) {
        self.mark_dirty(self.ids[index]);
        let slot = &mut self.slots[index];
        if slot.is_stalled == slot.link.sender.is_stalled {
            return;
        }
        slot.is_stalled = slot.link.sender.is_stalled;
        self.has_changed = true;
        if slot.is_stalled {
            self.stall_count += 1;
            self.changes.push_back(LinkChange::Unusable(slot.id));
            slot.link.take_packets(&mut self.orphans);
        } else {
            self.changes.extend(
                slot.neighbor.map(|neighbor| LinkChange::Usable { neighbor, is_new: false }),
            );
        }
    }

    /// Exact once [`Self::poll_frame`] has returned `None`.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.deadlines.iter().map(|entry| entry.1).min()
    }

    pub fn poll_frame(&mut self, now: Instant) -> Option<Frame> {
        while let Some(&id) = self.dirty_links.last() {
            if let Some(index) = self.find_index(id) {
                let Slot { radio_index, ref mut link, .. } = self.slots[index];
                self.direct_links.retain(|other| *other != id);
                let tier = link.select_tier(!self.direct_links.is_empty());
                if let Some(frame) = link.poll_frame(now, id, tier, &self.radios[radio_index].1) {
                    self.max_resolve_wait_frame_count =
                        self.max_resolve_wait_frame_count.max(link.max_resolve_wait_frame_count);
                    return Some(frame);
                }
                self.deadlines.retain(|entry| entry.0 != id);
                self.deadlines.extend(link.get_next_deadline(now, tier).map(|at| (id, at)));
                self.direct_links.extend((tier == Tier::Direct).then_some(id));
                self.drop_count += u64::from(std::mem::take(&mut link.scheduler.drop_count));
            }
            self.dirty_links.pop();
        }
        None
    }

    /// Names the neighbor on link `id`. A second hello on one link is ignored.
    pub fn handle_hello(&mut self, id: LinkId, address: Address, kind: NodeKind, is_leaf: bool) {
        let is_kiosk = matches!(self.hello, LinkMessage::Hello { kind: NodeKind::Kiosk, .. });
        let Some(slot) = self.find_slot(id).filter(|slot| slot.neighbor.is_none()) else { return };
        slot.link.scheduler.defers_upkeep_acks = is_kiosk && kind == NodeKind::Kiosk;
        let neighbor = *slot.neighbor.insert(Neighbor {
            link: id,
            address,
            kiosk: (kind == NodeKind::Kiosk).then(|| address.into()),
            is_radio: slot.kind == LinkKind::Radio,
            advertisement: Advertisement::default(),
            authentication: Authentication::Claimed,
            is_child: false,
            is_leaf,
            offer_bucket: TokenBucket::default(),
            lease: Lease::default(),
        });
        self.changes.push_back(LinkChange::Usable { neighbor, is_new: true });
        self.has_changed = true;
    }

    /// Tells the present and future neighbors whether this node is a leaf.
    pub fn set_leaf(&mut self, is_leaf: bool) {
        if let LinkMessage::Hello { is_leaf: flag, .. } = &mut self.hello {
            *flag = is_leaf;
        }
        let hello = self.hello.clone();
        self.ids.clone().into_iter().for_each(|id| self.send_message(id, &hello));
        self.has_changed = true;
    }

    /// Records what a hello on link `id` says, and reports a change like the end of a stall.
    pub fn set_neighbor_leaf(&mut self, id: LinkId, is_leaf: bool) {
        if let Some(neighbor) = self.get_neighbor_mut(id).filter(|it| it.is_leaf != is_leaf) {
            neighbor.is_leaf = is_leaf;
            let neighbor = *neighbor;
            self.changes.push_back(LinkChange::Usable { neighbor, is_new: false });
        }
    }

    /// The neighbor on link `id`, even if the link is stalled.
    pub fn get_neighbor_mut(&mut self, id: LinkId) -> Option<&mut Neighbor> {
        self.find_slot(id)?.neighbor.as_mut()
    }

    /// The neighbors whose links are usable, and whose addresses are believed.
    pub fn iter_neighbors(&self) -> impl Iterator<Item = &Neighbor> {
        self.slots.iter().filter_map(Slot::get_usable_neighbor)
    }

    pub fn iter_radio_neighbors(&self) -> impl Iterator<Item = &Neighbor> {
        self.iter_neighbors().filter(|neighbor| neighbor.is_radio)
    }

    /// Iterates over the radio links whose neighbors are unknown because no hello has arrived yet.
    pub fn iter_anonymous_links(&self) -> impl Iterator<Item = LinkId> {
        let slots = self.slots.iter().filter(|it| it.kind == LinkKind::Radio && !it.is_stalled);
        slots.filter(|slot| slot.neighbor.is_none()).map(|slot| slot.id)
    }

    /// Whether a radio link is usable, or may be once its ends have exchanged their hellos.
    pub fn has_radio_link(&self) -> bool {
        self.iter_radio_neighbors().next().is_some() || self.iter_anonymous_links().next().is_some()
    }

    pub fn find_radio_link(&self, address: Address) -> Option<LinkId> {
        self.iter_radio_neighbors().find(|neighbor| neighbor.address == address).map(|n| n.link)
    }

    /// An Internet link carries only the packets of its two ends.
    pub fn find_direct_link(&self, destination: Endpoint, is_source: bool) -> Option<LinkId> {
        let neighbors = self.iter_neighbors().filter(|neighbor| match destination.address {
            Some(address) => neighbor.address == address && (neighbor.is_radio || is_source),
            None => neighbor.kiosk == destination.kiosk && neighbor.is_radio,
        });
        let proven = neighbors.filter(|neighbor| neighbor.authentication.is_proven());
        proven.min_by_key(|neighbor| neighbor.is_radio).map(|neighbor| neighbor.link)
    }

    /// Whether recent packets met congestion. The mean includes the packets of idle paths.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.queue_delay.get(now) >= CONGESTED_QUEUE_DELAY / 2
    }

    /// Whether the neighbor on link `id` is within [`REQUEST_RATE`].
    pub fn admit_request(&mut self, now: Instant, id: LinkId) -> bool {
        self.find_slot(id).is_some_and(|slot| slot.request_bucket.try_consume(now, REQUEST_RATE, 1))
    }

    pub fn send_message(&mut self, id: LinkId, message: &LinkMessage) {
        self.queue_message(id, message, true);
    }

    /// Without `needs_ack`, a loss of `message` is repaired only when link `id` carries more frames.
    pub fn queue_message(&mut self, id: LinkId, message: &LinkMessage, needs_ack: bool) {
        self.send_hello(id);
        if let Some(slot) = self.find_slot(id) {
            slot.link.scheduler.push_link_message(message, needs_ack);
            self.mark_dirty(id);
        }
    }

    /// Tests link `id`, unless a frame is already testing it.
    pub fn send_probe(&mut self, id: LinkId) {
        if self.find_slot(id).is_some_and(|slot| slot.link.sender.is_idle()) {
            self.send_message(id, &LinkMessage::Probe);
        }
    }

    /// Queues `packet` on link `id`.
    pub fn send_packet(&mut self, now: Instant, id: LinkId, flow: Flow, packet: Packet) {
        if let Some(index) = self.find_index(id) {
            let slot = &mut self.slots[index];
            slot.link.push_packet(now, flow, packet, &self.radios[slot.radio_index].1);
            self.mark_dirty(id);
        }
    }

    /// Sends the start of `packet` on link `id`, ahead of the packet itself.
    pub fn send_prefix(&mut self, now: Instant, id: LinkId, packet: &Packet) {
        if let Some(slot) = self.find_slot(id) {
            slot.link.push_prefix(now, packet);
            self.mark_dirty(id);
        }
    }

    /// Counts `packet`, which has arrived on link `id`, and raises its label.
    pub fn label_received_packet(&mut self, now: Instant, id: LinkId, packet: &mut Packet) {
        if let Some(index) = self.find_index(id) {
            let Slot { radio_index, ref mut link, .. } = self.slots[index];
            link.quotas.label_packet(now, Aggregate::Received, packet, &self.radios[radio_index].1);
        }
    }

    /// Notes the congestion that `packet` has met, and adds that of the way back over link `id`.
    pub fn record_arrival(&mut self, now: Instant, id: LinkId, packet: &mut Packet) {
        if let Some(slot) = self.find_slot(id) {
            let (scheduler, is_excess) = (&slot.link.scheduler, packet.is_excess());
            let delay = scheduler.get_queue_delay(now, is_excess);
            let urgent_delay = scheduler.get_urgent_delay(now);
            let is_urgent = is_urgent_class(packet.priority) && !is_excess;
            packet.progress.mark_queue_delay(if is_urgent { urgent_delay } else { delay });
            if !is_excess && urgent_delay > self.urgent_delay.get(now) {
                self.urgent_delay.add_sample(now, urgent_delay);
            }
            if !packet.is_excess() && delay > self.queue_delay.get(now) {
                self.queue_delay.add_sample(now, delay);
            }
        }
        if !packet.is_excess() {
            self.claimed_delay.add_sample(now, packet.progress.get_queue_delay());
        }
    }

    /// Whether link `id` and the radios at its ends have time left for optional traffic.
    pub fn is_idle(&self, now: Instant, id: LinkId, is_excess: bool) -> bool {
        self.find_index(id).is_some_and(|index| {
            let link @ Link { scheduler, pacer, .. } = &*self.slots[index].link;
            scheduler.count_bytes_ahead(Stream::new(Priority::Bundle, is_excess))
                < MAX_IDLE_BACKLOG_BYTES
                && scheduler.get_queue_delay(now, is_excess) < CONGESTED_QUEUE_DELAY
                && pacer.find_pause_end(now, Tier::Bulk).is_none()
                && !link.is_overloaded(now)
        })
    }

    /// Returns whether the frames of link `id` wait for a radio that is overloaded.
    pub fn is_overloaded(&self, now: Instant, id: LinkId) -> bool {
        self.find_index(id).is_some_and(|it| self.slots[it].link.is_overloaded(now))
    }

    /// Iterates over the radio neighbors whose links are not overloaded.
    pub fn iter_responsive_neighbors(&self, now: Instant) -> impl Iterator<Item = &Neighbor> {
        let slots = self.slots.iter().filter(move |it| !it.link.is_overloaded(now));
        slots.filter_map(Slot::get_usable_neighbor).filter(|neighbor| neighbor.is_radio)
    }

    /// The bytes that `packet` would wait for on link `id`.
    pub fn count_bytes_ahead(&self, id: LinkId, packet: &Packet) -> usize {
        let stream = Stream::new(packet.priority, packet.is_excess());
        self.find_index(id)
            .map_or(0, |index| self.slots[index].link.scheduler.count_bytes_ahead(stream))
    }

    pub fn remove_superseded(&mut self, newer: &Packet) {
        self.slots.iter_mut().for_each(|slot| slot.link.scheduler.remove_superseded(newer));
    }

    /// Asks the phones on all radio links for `lease`, unless they were asked for as much.
    pub fn solicit_neighbors(&mut self, now: Instant, lease: Lease) {
        let message = LinkMessage::Solicit { lease_s: lease.to_seconds(now), scope: lease.scope };
        for index in 0..self.slots.len() {
            let slot = &mut self.slots[index];
            if slot.kind == LinkKind::Radio
                && slot.neighbor.is_none_or(|neighbor| neighbor.kiosk.is_none())
                && lease.replaces(now, slot.requested_lease)
            {
                slot.requested_lease = lease;
                self.send_message(self.ids[index], &message);
            }
        }
    }

    /// Sends each usable radio link the result of `build`, unless the neighbor already has it. Without
    /// `is_for_all`, a phone that holds no lease gets only the retraction of an outdated one.
    /// Returns whether an advertisement was replaced.
    pub fn update_advertisements(
        &mut self,
        now: Instant,
        is_for_all: bool,
        build: impl Fn(LinkId) -> Advertisement,
    ) -> bool {
        let mut has_sent = false;
        let is_usable =
            |it: &&mut Slot| it.kind == LinkKind::Radio && !it.is_stalled && !it.is_silent;
        for slot in self.slots.iter_mut().filter(is_usable) {
            let mut advertisement = build(slot.id);
            let is_solicited = is_for_all
                || slot.neighbor.is_some_and(|it| it.kiosk.is_some() || it.lease.end > now);
            if !is_solicited && advertisement != slot.sent_advertisement {
                advertisement = Advertisement::default();
            }
            let kiosk = slot.neighbor.filter(|neighbor| neighbor.kiosk.is_some());
            if let Some(offer) = kiosk.and_then(|kiosk| kiosk.advertisement.offers[0]) {
                advertisement.remove_component(offer.component);
                slot.sent_advertisement.remove_component(offer.component);
            }
            let message = LinkMessage::Advertisement(advertisement);
            // A neighbor that misses such a retraction learns of it when it uses the route.
            let needs_ack = is_solicited || slot.neighbor.is_some_and(|it| it.is_child);
            if advertisement != slot.sent_advertisement
                && slot.link.scheduler.push_link_message(&message, needs_ack)
            {
                slot.sent_advertisement = advertisement;
                self.dirty_links.push(slot.id);
                has_sent |= slot.neighbor.is_some();
            }
        }
        has_sent
    }

    /// Sends `offers` on `uplink`, and withdraws those of any other link, unless the neighbor already
    /// knows. Returns whether a message was queued.
    pub fn update_borders(&mut self, uplink: Option<LinkId>, offers: &[Offer]) -> bool {
        let mut has_sent = false;
        for slot in self.slots.iter_mut().filter(|slot| !slot.is_stalled) {
            let offers = if Some(slot.id) == uplink { offers } else { &[] };
            if offers != slot.sent_borders
                && slot
                    .link
                    .scheduler
                    .push_link_message(&LinkMessage::Borders(offers.to_vec()), true)
            {
                slot.sent_borders = offers.to_vec();
                self.dirty_links.push(slot.id);
                has_sent = true;
            }
        }
        has_sent
    }

    /// Returns the neighbor on link `id`, and the borders that it has reported.
    pub fn get_borders_mut(&mut self, id: LinkId) -> Option<(&mut Neighbor, &mut Vec<Offer>)> {
        let slot = self.find_slot(id)?;
        Some((slot.neighbor.as_mut()?, &mut slot.received_borders))
    }

    /// Iterates over the borders that the usable neighbors have reported.
    pub fn iter_borders(&self) -> impl Iterator<Item = (&Neighbor, Offer)> {
        self.slots.iter().flat_map(|slot| {
            slot.received_borders.iter().filter_map(|it| Some((slot.get_usable_neighbor()?, *it)))
        })
    }

    /// Drops the received offers that are of no use to a kiosk of `component`. The neighbors drop
    /// the same offers from their record of what they sent.
    pub fn remove_offers(&mut self, component: ShortId) {
        let neighbors = self.slots.iter_mut().filter_map(|slot| slot.neighbor.as_mut());
        neighbors.for_each(|neighbor| neighbor.advertisement.remove_component(component));
    }

    /// Tells the neighbors that registered through this node to register again.
    pub fn notify_children(&mut self) {
        self.notify_matching_children(|_| true);
    }

    /// The same for those on any link but `id`.
    pub fn notify_children_except(&mut self, id: LinkId) {
        self.notify_matching_children(|slot| slot.id != id);
    }

    /// The same for the child `address`, if its link is stalled. It gets the message once that recovers.
    pub fn notify_stalled_child(&mut self, address: Address) {
        self.notify_matching_children(|slot| {
            slot.is_stalled && slot.neighbor.is_some_and(|it| it.address == address)
        });
    }

    fn notify_matching_children(&mut self, is_match: impl Fn(&Slot) -> bool) {
        for slot in self.slots.iter_mut().filter(|slot| is_match(slot)) {
            if slot.neighbor.as_mut().is_some_and(|neighbor| std::mem::take(&mut neighbor.is_child))
            {
                slot.link.scheduler.push_link_message(&LinkMessage::PathChanged, true);
                self.dirty_links.push(slot.id);
            }
        }
    }

    /// The measured round-trip time of a link of the slowest radio.
    pub fn get_radio_rtt(&self) -> Option<Duration> {
        let radios = self.radios.iter().filter(|radio| radio.0.0 == LinkKind::Radio);
        radios.filter_map(|radio| radio.1.rtt.get_mean()).max()
    }

    /// The time that `size_bytes` and their acknowledgement take on a link of the slowest radio.
    pub fn estimate_round_trip(&self, size_bytes: usize) -> Duration {
        self.compute_airtime(size_bytes) + self.get_radio_rtt().unwrap_or_default()
    }

    /// The time that `size_bytes` occupy a link of the slowest radio.
    pub fn compute_airtime(&self, size_bytes: usize) -> Duration {
        let radios = self.radios.iter().filter(|radio| radio.0.0 == LinkKind::Radio);
        radios.map(|radio| radio.1.compute_airtime(size_bytes)).max().unwrap_or_default()
    }

    /// Whether packets are probably late for an honest reason. Any neighbor can make this true.
    pub fn is_busy(&self, now: Instant) -> bool {
        self.has_lossy_radio() || !self.claimed_delay.get(now).is_zero()
    }

    /// Whether a radio of this node loses many frames.
    pub fn has_lossy_radio(&self) -> bool {
        self.radios.iter().any(|radio| radio.0.0 == LinkKind::Radio && radio.1.is_lossy())
    }

    pub fn get_size_bytes(&self) -> usize {
        self.slots.len() * size_of::<Slot>()
    }

    fn find_index(&self, id: LinkId) -> Option<usize> {
        self.ids.iter().position(|other| *other == id)
    }

    fn find_slot(&mut self, id: LinkId) -> Option<&mut Slot> {
        self.find_index(id).map(|index| &mut self.slots[index])
    }

    fn mark_dirty(&mut self, id: LinkId) {
        if !self.dirty_links.contains(&id) {
            self.dirty_links.push(id);
        }
    }
}
