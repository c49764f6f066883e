//! Packets: the messages that nodes forward.

use std::time::Duration;

use bytes::{Buf, BufMut};
use meshpay_base::{Address, Instant};
use serde::{Deserialize, Serialize};

use super::control::Control;
use super::dtn::{BundleTag, Commitment};
use super::{WireError, check_length, decode_prefix, encode, encode_flag};
use crate::id::{Edge, KioskId, ShortId};
use crate::meter::RateLabel;
use crate::{MAX_PAYLOAD_BYTES, Priority, PurgeToken, Spread};

pub(crate) const MAX_FAILED_EDGE_COUNT: usize = 16;
pub(crate) const MAX_ROUTE_LENGTH: usize = 255;
/// The largest value of the two-bit counters in [`Progress`].
pub(crate) const MAX_REDIRECT_COUNT: u8 = 3;
/// The largest encoded packet.
pub(crate) const MAX_PACKET_BYTES: usize = MAX_PAYLOAD_BYTES + 1024;
const QUEUE_DELAY_UNIT: Duration = Duration::from_millis(32);
/// The rate label shares a byte with the code of the queueing delay.
const RATE_LABEL_SHIFT: u8 = 4;
/// The [`QUEUE_DELAY_UNIT`]s of each code.
pub(crate) const QUEUE_DELAY_STEPS: [u8; 1 << RATE_LABEL_SHIFT] =
    [0, 1, 2, 3, 4, 5, 7, 10, 14, 20, 28, 40, 58, 88, 144, 255];
const TYPICAL_HEADER_BYTES: usize = 32;
/// The fields that depend on when a packet leaves follow its payload, which may leave earlier.
const TRAILER_BYTES: usize = 2;

/// Three bits. If the upper two are zero, the lowest marks a control packet. Otherwise they are the
/// [`Spread`] plus one of a packet that may be carried, and the lowest marks an urgent one.
const SPREAD_SHIFT: u8 = 5;
const IS_CONTROL_OR_URGENT: u8 = 0x10;
const HAS_DETOUR: u8 = 0x80;
const IS_DESCENDING: u8 = 0x10;
const IS_BOUNCED: u8 = 0x20;
const IS_REPORTED: u8 = 0x40;
const HAS_BUNDLE_TAG: u8 = 0x80;

/// The source or the destination of a packet. At least one field is present.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    /// Absent in control traffic between kiosks.
    pub address: Option<Address>,
    /// The node itself if it is a kiosk, else the next kiosk that may know a path to it.
    pub kiosk: Option<KioskId>,
}

impl From<KioskId> for Endpoint {
    fn from(kiosk: KioskId) -> Self {
        Self { address: None, kiosk: Some(kiosk) }
    }
}

impl Endpoint {
    pub fn new(address: Address, kiosk: Option<KioskId>) -> Self {
        Self { address: Some(address), kiosk }
    }

    pub fn from_alias(alias: Address) -> Self {
        Self::new(alias, Some(KioskId::ALIAS))
    }

    /// The address, if it is an alias.
    pub fn get_alias(self) -> Option<Address> {
        self.address.filter(|_| self.kiosk == Some(KioskId::ALIAS))
    }

    /// The address, unless the endpoint is known to be a kiosk or is an alias.
    pub fn get_phone(self) -> Option<Address> {
        self.address.filter(|address| {
            self.kiosk != Some(KioskId::from(*address)) && self.get_alias().is_none()
        })
    }

    /// Appends the fields that the reader cannot derive, and returns the two-bit form.
    fn encode(self, output: &mut Vec<u8>) -> u8 {
        let Some(address) = self.address else {
            output.put_u32(self.kiosk.map_or(0, |kiosk| kiosk.0));
            return 0;
        };
        output.put_slice(&address.0);
        match self.kiosk {
            None => 1,
            Some(kiosk) if kiosk == address.into() => 2,
            Some(kiosk) => {
                output.put_u32(kiosk.0);
                3
            }
        }
    }

    fn decode(form: u8, input: &mut &[u8]) -> Result<Self, WireError> {
        if form == 0 {
            return Ok(KioskId(input.try_get_u32()?).into());
        }
        let mut address = Address([0; 6]);
        input.try_copy_to_slice(&mut address.0)?;
        let kiosk = match form {
            1 => None,
            2 => Some(address.into()),
            _ => Some(KioskId(input.try_get_u32()?)),
        };
        Ok(Self::new(address, kiosk))
    }
}

/// How far a packet has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub hop_count: u8,
    /// The last kiosk's distance to the target kiosk. It falls at every kiosk, so no loop forms.
    pub distance: u8,
    /// The longest queueing delay of the links crossed, in [`QUEUE_DELAY_UNIT`]s.
    pub queue_delay: u8,
    /// The highest load that the packet has been part of.
    pub rate_label: RateLabel,
    /// How many resolvers the packet was sent to.
    pub lookup_count: u8,
    /// How many location records it followed since the last resolver.
    pub redirect_count: u8,
    /// It follows host routes to its destination.
    pub is_descending: bool,
    /// It met a broken host route and returns to a kiosk.
    pub is_bounced: bool,
    /// The source was told that the packet found no route.
    pub is_reported: bool,
}

impl Progress {
    pub fn get_queue_delay(self) -> Duration {
        QUEUE_DELAY_UNIT * self.queue_delay.into()
    }

    /// Records that the packet crosses a link with this queueing `delay`.
    pub fn mark_queue_delay(&mut self, delay: Duration) {
        let unit_count = delay.as_millis() / QUEUE_DELAY_UNIT.as_millis();
        self.queue_delay = self.queue_delay.max(u8::try_from(unit_count).unwrap_or(u8::MAX));
    }
}

/// Routing state of a packet that left the shortest path of the kiosk map, or crosses a bridge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Detour {
    /// The bridge that the packet is crossing.
    pub bridge: Option<Edge>,
    /// The kiosks to visit, the next one last.
    pub route: Vec<ShortId>,
    /// Edges of the map that the packet found unusable.
    pub failed_edges: Vec<Edge>,
    /// How often the packet left its path to avoid a long queue.
    pub diversion_count: u8,
    /// Whether this is a copy of a packet whose proof of delivery is overdue.
    pub is_copy: bool,
    /// Whether the source asks for no proof of delivery, which on a lossy radio slows payments.
    pub skips_proof: bool,
}

impl Detour {
    /// Forgets the way to the previous target.
    pub fn clear(&mut self) {
        *self = Self { is_copy: self.is_copy, skips_proof: self.skips_proof, ..Self::default() };
    }

    pub fn has_failed(&self, edge: Edge) -> bool {
        self.failed_edges.iter().any(|failed| failed.has_same_ends(edge))
    }

    /// Records `edge` as failed. Returns false if the list is full.
    pub fn add_failure(&mut self, edge: Edge) -> bool {
        if !self.has_failed(edge) && self.failed_edges.len() < MAX_FAILED_EDGE_COUNT {
            self.failed_edges.push(edge);
        }
        self.has_failed(edge)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet {
    pub priority: Priority,
    pub destination: Endpoint,
    pub source: Endpoint,
    /// Whether `payload` is a [`Control`] message for the mesh itself.
    pub is_control: bool,
    /// Present if the destination can prove the delivery.
    pub commitment: Option<Commitment>,
    pub spread: Spread,
    pub is_urgent: bool,
    pub expires_at: Instant,
    pub progress: Progress,
    pub detour: Detour,
    /// Present if bundles of the packet exist.
    pub bundle: Option<BundleTag>,
    pub payload: Vec<u8>,
    /// The topic of a message of this node. Not transmitted.
    pub topic: Option<u32>,
    /// The token behind `commitment`, in a message of this node. Not transmitted.
    pub purge_token: Option<PurgeToken>,
    /// Whether this node has stored a bundle of the packet. Not transmitted.
    pub is_replicated_here: bool,
    /// When this node first found no route for the packet. Not transmitted.
    pub held_since: Option<Instant>,
    /// Whether this is a message of this node that has crossed no link. Not transmitted: a source
    /// address alone may be that of a replayed packet.
    pub is_local: bool,
    /// See [`Message::is_deferrable`](crate::Message::is_deferrable). A deferrable copy for a store asks
    /// for no acknowledgement. Not transmitted.
    pub is_deferrable: bool,
    /// The bulk frames that had left the link when the packet was queued on it. Not transmitted.
    pub earlier_bulk_frame_count: u32,
}

impl Packet {
    pub fn new(
        priority: Priority,
        source: Endpoint,
        destination: Endpoint,
        expires_at: Instant,
        payload: Vec<u8>,
    ) -> Self {
        Self {
            priority,
            destination,
            source,
            is_control: false,
            commitment: None,
            spread: Spread::Narrow,
            is_urgent: false,
            purge_token: None,
            is_replicated_here: false,
            topic: None,
            expires_at,
            progress: Progress { distance: u8::MAX, ..Progress::default() },
            detour: Detour::default(),
            bundle: None,
            payload,
            held_since: None,
            is_local: false,
            is_deferrable: false,
            earlier_bulk_frame_count: 0,
        }
    }

    /// Whether the packet is a node's message or a ping, whose loss tells its source that the
    /// destination is absent.
    pub fn expects_answer(&self) -> bool {
        self.get_control().is_none_or(|it| matches!(it, Control::Announce(it, _) if it.is_ping))
    }

    /// The control message in the payload, if the packet holds a valid one.
    pub fn get_control(&self) -> Option<Control> {
        self.is_control.then(|| super::decode(&self.payload).ok()).flatten()
    }

    /// Whether the packet is replicated where it has no live route.
    pub fn may_be_carried(&self) -> bool {
        self.commitment.is_some() && self.priority.is_payment()
    }

    /// Whether the receiver of this packet stores it, and does not route it.
    pub fn is_for_store(&self) -> bool {
        self.bundle.is_some_and(|tag| !tag.is_routed)
    }

    /// Whether the packet has exceeded a quota. It then uses only spare time and space.
    pub fn is_excess(&self) -> bool {
        self.progress.rate_label.get_excess_level() > 0
    }

    /// Whether it is another node's excess packet, on which this node spends no search or report.
    pub fn is_relayed_excess(&self) -> bool {
        self.is_excess() && !self.is_local
    }

    /// The size that queues and stores account for.
    pub fn get_size_bytes(&self) -> usize {
        TYPICAL_HEADER_BYTES + self.payload.len()
    }

    /// Whether `self`, which this node has just created, makes `queued` obsolete.
    pub fn supersedes(&self, queued: &Packet) -> bool {
        self.topic.is_some()
            && self.topic == queued.topic
            && self.destination.address == queued.destination.address
    }

    /// Forgets the routing state of earlier attempts.
    pub fn restart(&mut self) {
        let hop_count = self.progress.hop_count.min(u8::MAX / 2);
        self.progress = Progress {
            hop_count,
            rate_label: self.progress.rate_label,
            distance: u8::MAX,
            is_reported: true,
            ..Progress::default()
        };
        self.detour = Detour::default();
        (self.held_since, self.is_local, self.is_replicated_here) = (None, false, false);
    }

    /// Sends the packet toward another kiosk.
    pub fn set_target(&mut self, kiosk: KioskId) {
        self.destination.kiosk = Some(kiosk);
        self.progress.distance = u8::MAX;
        self.detour.clear();
        if let Some(tag) = &mut self.bundle {
            *tag = BundleTag { is_routed: true, age_s: tag.age_s, ..BundleTag::INITIAL };
        }
    }

    pub fn encode(&self, now: Instant) -> Vec<u8> {
        let progress = self.progress;
        let has_detour = self.detour != Detour::default();
        let mut bytes = Vec::with_capacity(TYPICAL_HEADER_BYTES + self.get_size_bytes());
        bytes.extend_from_slice(&[
            encode_flag(self.is_control || self.is_urgent, IS_CONTROL_OR_URGENT)
                | self.commitment.map_or(0, |_| self.spread as u8 + 1) << SPREAD_SHIFT
                | encode_flag(has_detour, HAS_DETOUR),
            progress.lookup_count
                | progress.redirect_count << 2
                | encode_flag(progress.is_descending, IS_DESCENDING)
                | encode_flag(progress.is_bounced, IS_BOUNCED)
                | encode_flag(progress.is_reported, IS_REPORTED)
                | encode_flag(self.bundle.is_some(), HAS_BUNDLE_TAG),
            progress.hop_count,
            progress.distance,
        ]);
        let forms = self.destination.encode(&mut bytes) | self.source.encode(&mut bytes) << 2;
        bytes[0] |= forms;
        if let Some(commitment) = self.commitment {
            bytes.put_u64(commitment.0);
        }
        if has_detour {
            bytes.extend(encode(&self.detour));
        }
        if let Some(tag) = self.bundle {
            tag.encode(&mut bytes);
        }
        bytes.extend_from_slice(&self.payload);
        bytes.extend([
            progress.rate_label.0 << RATE_LABEL_SHIFT | encode_queue_delay(progress.queue_delay),
            encode_lifetime(self.expires_at - now),
        ]);
        bytes
    }

    /// The encoding up to the end of `payload`, with which that of any longer payload starts.
    pub fn encode_prefix(&self) -> Vec<u8> {
        let mut bytes = self.encode(self.expires_at);
        bytes.truncate(bytes.len() - TRAILER_BYTES);
        bytes
    }

    pub fn decode_prefix(
        now: Instant,
        priority: Priority,
        input: &[u8],
    ) -> Result<Self, WireError> {
        Self::decode(now, priority, &[input, &[0; TRAILER_BYTES]].concat())
    }

    pub fn decode(now: Instant, priority: Priority, input: &[u8]) -> Result<Self, WireError> {
        let (mut input, &[load, lifetime]) =
            input.split_last_chunk::<TRAILER_BYTES>().ok_or(WireError::Truncated)?;
        let mut fixed = [0; 4];
        input.try_copy_to_slice(&mut fixed)?;
        let [flags, state, hop_count, distance] = fixed;
        let destination = Endpoint::decode(flags & 3, &mut input)?;
        let source = Endpoint::decode(flags >> 2 & 3, &mut input)?;
        let spread = match flags >> SPREAD_SHIFT & 3 {
            0 => None,
            1 => Some(Spread::Narrow),
            2 => Some(Spread::Wide),
            _ => Some(Spread::Epidemic),
        };
        let commitment = spread.map(|_| input.try_get_u64()).transpose()?.map(Commitment);
        let detour: Detour =
            if flags & HAS_DETOUR != 0 { decode_prefix(&mut input)? } else { Detour::default() };
        let bundle =
            (state & HAS_BUNDLE_TAG != 0).then(|| BundleTag::decode(&mut input)).transpose()?;
        check_length(detour.route.len(), MAX_ROUTE_LENGTH)?;
        check_length(detour.failed_edges.len(), MAX_FAILED_EDGE_COUNT)?;
        check_length(input.len(), MAX_PAYLOAD_BYTES)?;
        let expires_at = now + decode_lifetime(lifetime);
        Ok(Self {
            is_control: flags & IS_CONTROL_OR_URGENT != 0 && commitment.is_none(),
            is_urgent: flags & IS_CONTROL_OR_URGENT != 0 && commitment.is_some(),
            commitment,
            spread: spread.unwrap_or_default(),
            progress: Progress {
                hop_count,
                distance,
                queue_delay: QUEUE_DELAY_STEPS[usize::from(load) % QUEUE_DELAY_STEPS.len()],
                rate_label: RateLabel(load >> RATE_LABEL_SHIFT),
                lookup_count: state & 3,
                redirect_count: state >> 2 & 3,
                is_descending: state & IS_DESCENDING != 0,
                is_bounced: state & IS_BOUNCED != 0,
                is_reported: state & IS_REPORTED != 0,
            },
            detour,
            bundle,
            ..Self::new(priority, source, destination, expires_at, input.to_vec())
        })
    }
}

/// The highest code that does not exceed `unit_count`.
fn encode_queue_delay(unit_count: u8) -> u8 {
    QUEUE_DELAY_STEPS.partition_point(|step| *step <= unit_count) as u8 - 1
}

/// The unit of the lifetime field, a float with four bits each of exponent and mantissa. It covers
/// 0.25 s to 35 hours in steps of at most 6.25%.
const LIFETIME_UNIT_MS: u64 = 250;

/// The code nearest to `lifetime`, so that forwarding without delay keeps the code unchanged.
fn encode_lifetime(lifetime: Duration) -> u8 {
    let lifetime_ms = lifetime.min(decode_lifetime(u8::MAX)).as_millis() as u64;
    let unit_count = ((lifetime_ms + LIFETIME_UNIT_MS / 2) / LIFETIME_UNIT_MS).max(1);
    let shift = unit_count.ilog2().saturating_sub(4);
    let mantissa = (unit_count + (1 << shift >> 1)) >> shift;
    (u64::from(shift) * 16 + mantissa) as u8
}

fn decode_lifetime(code: u8) -> Duration {
    let shift = (code >> 4).saturating_sub(1);
    Duration::from_millis((u64::from(code - shift * 16) << shift) * LIFETIME_UNIT_MS)
}
