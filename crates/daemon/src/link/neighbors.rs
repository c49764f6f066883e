//! Links over plain UDP to a fixed list of neighbours. No I/O.
//!
//! A datagram is `"MP", version, sender's session, echo of the receiver's session, frame`, with
//! 8-byte sessions. One without a frame is a keep-alive. A link is up while datagrams arrive that
//! echo this end's session. An end whose link goes down takes a new session, so both ends see
//! every end of a link, and a link that works in one direction stays down.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use meshpay_base::{Instant, LinkId, LinkKind};

use super::LinkEvent;
use super::log_limit::LogLimit;
use super::udp::DatagramProtocol;

/// Covers every format that crosses a link: nodes of different versions get no link.
const VERSION: u8 = 2;
const PREFIX: [u8; 3] = [b'M', b'P', VERSION];
const HEADER_BYTES: usize = PREFIX.len() + 16;
/// Keeps a datagram within the minimum MTU of IPv6.
const MTU_BYTES: usize = 1200;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
const LINK_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, PartialEq, Eq)]
struct Datagram<'a> {
    session: u64,
    echo: u64,
    frame: &'a [u8],
}

impl<'a> Datagram<'a> {
    fn encode(&self) -> Vec<u8> {
        [&PREFIX[..], &self.session.to_be_bytes(), &self.echo.to_be_bytes(), self.frame].concat()
    }

    fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (session, bytes) = bytes.strip_prefix(&PREFIX)?.split_first_chunk()?;
        let (echo, frame) = bytes.split_first_chunk()?;
        let (session, echo) = (u64::from_be_bytes(*session), u64::from_be_bytes(*echo));
        (frame.len() <= MTU_BYTES).then_some(Self { session, echo, frame })
    }
}

struct Neighbor {
    address: SocketAddr,
    own_session: u64,
    peer_session: u64,
    /// When the link times out; `None` while it is down.
    expiry: Option<Instant>,
    keep_alive_deadline: Instant,
    /// The version of its datagrams if that is not [`VERSION`], and when the observation expires.
    other_version: Option<(u8, Instant)>,
    log_limit: LogLimit,
}

impl Neighbor {
    fn log_change(&mut self, now: Instant, message: &str) {
        self.log_limit.log(now, |suppressed_count| {
            tracing::info!(neighbor = %self.address, suppressed_count, "{message}");
        });
    }

    fn record_other_version(&mut self, now: Instant, version: u8) {
        if self.other_version.replace((version, now + LINK_TIMEOUT)).is_none() {
            self.log_limit.log(now, |suppressed_count| {
                let (neighbor, own_version) = (self.address, VERSION);
                let message = "no link: the neighbor runs another protocol version";
                tracing::warn!(%neighbor, version, own_version, suppressed_count, "{message}");
            });
        }
    }

    fn end_link(&mut self, now: Instant, link: LinkId) -> LinkEvent {
        self.log_change(now, "link down");
        self.expiry = None;
        self.own_session = self.own_session.wrapping_add(1);
        LinkEvent::LinkDown { link }
    }

    fn encode_datagram(&self, frame: &[u8]) -> (SocketAddr, Vec<u8>) {
        let datagram = Datagram { session: self.own_session, echo: self.peer_session, frame };
        (self.address, datagram.encode())
    }
}

/// The state of the link to each neighbour. A link's id is the neighbour's index.
pub(crate) struct NeighborTable {
    neighbors: Vec<Neighbor>,
    events: VecDeque<LinkEvent>,
    datagrams: VecDeque<(SocketAddr, Vec<u8>)>,
    discard_log_limit: LogLimit,
}

impl NeighborTable {
    pub fn new(addresses: &[SocketAddr], session: u64, now: Instant) -> Self {
        let create_neighbor = |&address| Neighbor {
            address,
            own_session: session,
            peer_session: 0,
            expiry: None,
            keep_alive_deadline: now,
            other_version: None,
            log_limit: LogLimit::default(),
        };
        let neighbors = addresses.iter().map(create_neighbor).collect();
        let (events, datagrams, discard_log_limit) = Default::default();
        Self { neighbors, events, datagrams, discard_log_limit }
    }
}

impl DatagramProtocol for NeighborTable {
    /// One more than the largest valid datagram, so that a truncated one is rejected.
    const MAX_DATAGRAM_BYTES: usize = HEADER_BYTES + MTU_BYTES + 1;

    fn handle_datagram(&mut self, now: Instant, source: SocketAddr, bytes: &[u8]) {
        let index = self.neighbors.iter().position(|neighbor| neighbor.address == source);
        if let (Some(index), &[b'M', b'P', version, ..]) = (index, bytes)
            && version != VERSION
        {
            return self.neighbors[index].record_other_version(now, version);
        }
        let (Some(index), Some(datagram)) = (index, Datagram::decode(bytes)) else {
            return self.discard_log_limit.log(now, |suppressed_count| {
                let message = "discarded a datagram: not a neighbor, or malformed";
                tracing::debug!(%source, suppressed_count, "{message}");
            });
        };
        let (link, neighbor) = (LinkId(index as u32), &mut self.neighbors[index]);
        if datagram.session != neighbor.peer_session {
            neighbor.peer_session = datagram.session;
            neighbor.keep_alive_deadline = now;
            if neighbor.expiry.is_some() {
                self.events.push_back(neighbor.end_link(now, link));
            }
        }
        if datagram.echo != neighbor.own_session {
            return;
        }
        if neighbor.expiry.replace(now + LINK_TIMEOUT).is_none() {
            neighbor.log_change(now, "link up");
            let (kind, mtu_bytes) = (LinkKind::Radio, MTU_BYTES);
            self.events.push_back(LinkEvent::LinkUp { link, kind, mtu_bytes, rate_bps: None });
        }
        if !datagram.frame.is_empty() {
            self.events.push_back(LinkEvent::Frame { link, bytes: datagram.frame.to_vec() });
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        for (index, neighbor) in self.neighbors.iter_mut().enumerate() {
            if neighbor.expiry.is_some_and(|expiry| expiry <= now) {
                self.events.push_back(neighbor.end_link(now, LinkId(index as u32)));
            }
            neighbor.other_version.take_if(|(_, expiry)| *expiry <= now);
            if neighbor.keep_alive_deadline <= now {
                neighbor.keep_alive_deadline = now + KEEP_ALIVE_INTERVAL;
                self.datagrams.push_back(neighbor.encode_datagram(&[]));
            }
        }
    }

    fn get_next_deadline(&self) -> Option<Instant> {
        let deadlines =
            self.neighbors.iter().flat_map(|it| [it.expiry, Some(it.keep_alive_deadline)]);
        deadlines.flatten().min()
    }

    fn poll_event(&mut self) -> Option<LinkEvent> {
        self.events.pop_front()
    }

    fn send_frame(&mut self, link: LinkId, bytes: Vec<u8>, _payment_byte_count: usize) {
        let neighbor = self.neighbors.get(link.0 as usize);
        // A frame from before an undelivered `LinkDown` belongs to the link that ended.
        let has_ended = self.events.contains(&LinkEvent::LinkDown { link });
        if let Some(neighbor) = neighbor.filter(|it| it.expiry.is_some() && !has_ended) {
            self.datagrams.push_back(neighbor.encode_datagram(&bytes));
            self.events.push_back(LinkEvent::Drained { link, frame_count: 1 });
        }
    }

    fn poll_datagram(&mut self, _now: Instant) -> Option<(SocketAddr, Vec<u8>)> {
        self.datagrams.pop_front()
    }

    fn restart_session(&mut self, now: Instant, session: u64) {
        let addresses: Vec<_> = self.neighbors.iter().map(|neighbor| neighbor.address).collect();
        *self = Self::new(&addresses, session, now);
    }

    fn list_warnings(&self) -> Vec<String> {
        let describe = |Neighbor { address, other_version, .. }: &Neighbor| {
            let (version, _) = (*other_version)?;
            let older = if version < VERSION { "that device" } else { "this device" };
            Some(format!(
                "The neighbor {address} runs protocol version {version} and this device version \
                 {VERSION}, so they have no link. Upgrade meshpay on {older}."
            ))
        };
        self.neighbors.iter().filter_map(describe).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const LINK: LinkId = LinkId(0);
    const UP: LinkEvent = LinkEvent::LinkUp {
        link: LINK,
        kind: LinkKind::Radio,
        mtu_bytes: MTU_BYTES,
        rate_bps: None,
    };
    const DOWN: LinkEvent = LinkEvent::LinkDown { link: LINK };

    fn get_address(index: usize) -> SocketAddr {
        ([127, 0, 0, 1], 7000 + index as u16).into()
    }

    fn create_pair() -> [NeighborTable; 2] {
        [0, 1].map(|i| NeighborTable::new(&[get_address(1 - i)], 100 << i, Instant(0)))
    }

    /// Exchanges datagrams at `time_s` and returns each end's events. End `i` is heard only if
    /// `is_audible[i]`.
    fn exchange_datagrams(
        pair: &mut [NeighborTable; 2],
        time_s: u64,
        is_audible: [bool; 2],
    ) -> [Vec<LinkEvent>; 2] {
        let now = Instant(time_s * 1_000_000);
        for index in [0, 1, 0, 1, 0, 1] {
            pair[index].handle_timeout(now);
            while let Some((_, bytes)) = pair[index].poll_datagram(now) {
                if is_audible[index] {
                    pair[1 - index].handle_datagram(now, get_address(index), &bytes);
                }
            }
        }
        pair.each_mut().map(|table| table.events.drain(..).collect())
    }

    #[test]
    fn link_carries_frames_and_returns_credit() {
        let mut pair = create_pair();
        assert_eq!(exchange_datagrams(&mut pair, 0, [true; 2]), [[UP], [UP]]);
        pair[0].send_frame(LINK, vec![7], 0);
        let drained = LinkEvent::Drained { link: LINK, frame_count: 1 };
        let frame = LinkEvent::Frame { link: LINK, bytes: vec![7] };
        assert_eq!(exchange_datagrams(&mut pair, 1, [true; 2]), [[drained], [frame]]);
    }

    #[test]
    fn both_ends_see_a_one_way_outage() {
        let mut pair = create_pair();
        exchange_datagrams(&mut pair, 0, [true; 2]);
        assert_eq!(exchange_datagrams(&mut pair, 3, [true, false]), [[], []]);
        assert_eq!(exchange_datagrams(&mut pair, 4, [true, false]), [[DOWN], [DOWN]]);
        assert_eq!(exchange_datagrams(&mut pair, 5, [true; 2]), [[UP], [UP]]);
    }

    #[test]
    fn peer_sees_a_restart_before_the_timeout() {
        let mut pair = create_pair();
        exchange_datagrams(&mut pair, 0, [true; 2]);
        pair[0].restart_session(Instant(0), 900);
        assert_eq!(exchange_datagrams(&mut pair, 1, [true; 2]), [vec![UP], vec![DOWN, UP]]);
    }

    #[test]
    fn unlisted_source_gets_no_link() {
        let [mut table, _] = create_pair();
        let bytes = Datagram { session: 5, echo: 100, frame: &[1] }.encode();
        table.handle_datagram(Instant(0), get_address(9), &bytes);
        assert_eq!(table.poll_event(), None);
        table.handle_datagram(Instant(0), get_address(1), &bytes);
        assert_eq!(table.poll_event(), Some(UP));
    }

    proptest! {
        #![proptest_config(crate::get_proptest_config())]

        #[test]
        fn only_canonical_datagrams_decode(tail in prop::collection::vec(any::<u8>(), 0..1300)) {
            let bytes = [&PREFIX[..], &tail].concat();
            let is_valid = (HEADER_BYTES..=HEADER_BYTES + MTU_BYTES).contains(&bytes.len());
            let encoded = Datagram::decode(&bytes).map(|datagram| datagram.encode());
            prop_assert_eq!(encoded, is_valid.then_some(bytes));
        }
    }
}
