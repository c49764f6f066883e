//! The values that the node exchanges with its [`Router`](crate::Router).

use std::time::Duration;

use meshpay_base::{Address, Instant, NodeKind};
use meshpay_protocol::{Amount, FailureReason, Hop, ReservationId};

use crate::{PathTest, ProbeRequest};

/// Names one payment's search. The node chooses the value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SearchId(pub u64);

/// The payment that a search finds routes for.
#[derive(Clone, Copy, Debug)]
pub struct SearchRequest<'a> {
    /// The last node of every route.
    pub payee: Address,
    /// From the payee's [`Router::get_hints`](crate::Router::get_hints). If they are empty or
    /// malformed, the search relies on the table and on queries.
    pub hints: &'a [u8],
    /// What the payee receives.
    pub amount: Amount,
    /// The most that the relays of a route may charge together.
    pub max_fee: Amount,
    /// When the search ends at the latest.
    pub deadline: Instant,
    /// Whether the payment is for an invoice, so that the payee waits for it.
    pub is_invoice: bool,
    /// The most attempts that may be open at once. The router may use fewer. With 1 it does not split.
    pub max_open_attempt_count: usize,
    /// Whether a route may start with a hub channel, or need the money of a reclaimable reservation.
    pub uses_reservations: bool,
}

/// One of this node's own channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChannelInfo {
    /// The other end.
    pub peer: Address,
    /// The kind of the other end.
    pub peer_kind: NodeKind,
    /// What this node can lock toward `peer` now.
    pub outbound: Amount,
    /// What `peer` can lock toward this node now.
    pub inbound: Amount,
    /// The open locks of both ends, each of which may end in this node's balance.
    pub locked: Amount,
    /// How many of those locks this node has offered, at most 255.
    pub offered_lock_count: u8,
    /// Whether a new lock can be signed: the channel is open, resumed and not closing.
    pub is_usable: bool,
    /// Whether the peer has not answered since the boot, so that the balances may be old.
    pub is_resuming: bool,
    /// Whether this node waits for a countersignature, which a new lock must wait for too.
    pub is_pending: bool,
}

/// What the mesh knows about the way to one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathEstimate {
    /// A connection over the internet is up. Its bytes cost no radio time.
    Internet,
    /// A radio path is up.
    Live {
        /// The expected one-way delay of a message.
        latency: Duration,
        /// The number of radio links.
        hop_count: u8,
    },
    /// Walkers carry messages there.
    Carried {
        /// The expected one-way delay of a message.
        delay: Duration,
    },
    /// The mesh cannot tell.
    Unknown,
    /// No radio path is up, and no way for walkers is known.
    Unreachable,
}

/// The router's view of the mesh.
pub trait Radio {
    /// Estimates the way from this node to `destination`.
    fn estimate_path(&self, destination: Address) -> PathEstimate;

    /// [`Self::estimate_path`] for each of `destinations`.
    fn estimate_paths(&self, destinations: &[Address]) -> Vec<PathEstimate> {
        destinations.iter().map(|&destination| self.estimate_path(destination)).collect()
    }

    /// Whether this node's radio, or a path that it used recently, has a standing queue.
    fn is_congested(&self) -> bool {
        false
    }

    /// As [`Self::is_congested`]. With `is_interactive`, only the queues count in which the locks and
    /// probes of an interactive payment wait.
    fn is_congested_for(&self, _is_interactive: bool) -> bool {
        self.is_congested()
    }

    /// Whether most phones sleep between their own payments, as far as this node knows.
    fn is_sleep_common(&self) -> bool {
        false
    }

    /// The age of the freshest report of `destination`, if there is any.
    fn get_contact_age(&self, _destination: Address) -> Option<Duration> {
        None
    }

    /// Those of `kiosks` that are a few radio links away, through phones.
    fn filter_nearby_kiosks(&self, _kiosks: &mut dyn Iterator<Item = Address>) -> Vec<Address> {
        Vec::new()
    }

    /// The nodes at the other ends of this node's radio links.
    fn get_neighbors(&self) -> Vec<(Address, NodeKind)> {
        Vec::new()
    }

    /// What the echo requests along the path of a reservation have shown from `_since` on.
    fn get_path_test(&self, _reservation: ReservationId, _since: Instant) -> PathTest {
        PathTest::Failed
    }
}

/// What a quote asks and assumes beyond its [`SearchRequest`].
#[derive(Clone, Debug, Default)]
pub struct QuoteOptions {
    /// Whether the amount is only a limit, and the quote is for the most that can be sent.
    pub is_max: bool,
    /// The earlier quotes with this id count as paid.
    pub batch_id: Option<u64>,
    /// The payee's peers whose channels the quoted invoice cannot use.
    pub excluded_peers: Vec<Address>,
}

/// What a payment would cost now. Nothing is reserved for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quote {
    /// What the payee would get.
    pub amount: Amount,
    /// What the relays would keep.
    pub fee: Amount,
    /// The number of routes that the payment needs.
    pub part_count: usize,
    /// What the payee would get by the route that carries most.
    pub largest_part: Amount,
    /// The least that a relay of that route holds toward its next node, if the route has a relay.
    pub relay_balance: Option<Amount>,
    /// Whether the search has ended while routes were still untested, so that more time may find more.
    pub has_untested_routes: bool,
}

impl Quote {
    /// Creates the quote of a payment that needs no route.
    pub fn for_voucher(amount: Amount, fee: Amount) -> Self {
        Self {
            amount,
            fee,
            part_count: 1,
            largest_part: amount,
            relay_balance: None,
            has_untested_routes: false,
        }
    }
}

/// What a routing message serves, from the most to the least urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrafficClass {
    /// A short query of a node nearby, or its answer, which the first lock of an interactive payment waits for.
    Blocking,
    /// A payment that somebody waits for, or a reply to any payer.
    Interactive,
    /// Any other payment.
    Background,
    /// The tables.
    Gossip,
}

/// What a routing message may reveal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MessageKind {
    /// Its receiver must know the sender.
    Table,
    /// Its receiver must not know the sender.
    Query,
    /// It is for the anonymous source of a query, which may lack the keys of these relays.
    Answer(Vec<Address>),
}

/// An action for the node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Start an attempt.
    Attempt {
        /// The payment.
        search: SearchId,
        /// From the first hop to the payee, with the relays' fees. The fee of the first hop is that
        /// of the relays under a hub, and is in no lock.
        route: Vec<Hop>,
    },
    /// Start a part of a split payment.
    Part {
        /// The payment.
        search: SearchId,
        /// From the first hop to the payee, with the relays' fees.
        route: Vec<Hop>,
        /// What the payee gets by it.
        amount: Amount,
    },
    /// Close these reservations, unless they are closing. The search waits for their money.
    Reclaim {
        /// The payment.
        search: SearchId,
        /// Some of the [`ReservedFunds::reclaimable`](crate::ReservedFunds::reclaimable).
        reservations: Vec<ReservationId>,
    },
    /// Send an echo request along a reservation's path, and call
    /// [`Router::handle_reachability_changed`](crate::Router::handle_reachability_changed) if it returns.
    TestPath {
        /// One of the [`ReservedFunds::reclaimable`](crate::ReservedFunds::reclaimable).
        reservation: ReservationId,
        /// A request from this time on suffices.
        since: Instant,
    },
    /// The result of [`Router::start_quote`](crate::Router::start_quote). Finish the search.
    Quote {
        /// The request.
        search: SearchId,
        /// What a payment would cost now.
        quote: Quote,
    },
    /// Fail the payment and abort its open attempts. The router has forgotten the search.
    GiveUp {
        /// The payment.
        search: SearchId,
        /// The cause to report.
        reason: FailureReason,
    },
    /// Store these bytes for [`Router::restore_table`](crate::Router::restore_table) at the next boot.
    StoreTable(Vec<u8>),
    /// This phone has settled: tell its channel peers where it is, unless they know.
    AnnounceLocation {
        /// Whether the phone offers itself as a relay between kiosks. If not, an idle one stays silent.
        is_relay: bool,
    },
    /// Send a probe, and give its result to [`Router::handle_probe_result`](crate::Router::handle_probe_result).
    Probe(ProbeRequest),
    /// The table has these relays from `source`, which therefore knows their keys.
    LearnRelays {
        /// The sender of a table.
        source: Address,
        /// Nodes that a route may pass.
        relays: Vec<Address>,
    },
    /// Send a routing message once.
    Send {
        /// A channel peer, a neighbor, a node near the payee of a running search, or the source
        /// of a recent message.
        destination: Address,
        /// Whether `destination` is known to be a kiosk, which the mesh reaches without a lookup.
        is_to_kiosk: bool,
        /// How urgent the message is.
        class: TrafficClass,
        /// How the message must be sealed.
        kind: MessageKind,
        /// The argument of the destination's `handle_message`.
        payload: Vec<u8>,
    },
}

impl ChannelInfo {
    /// Whether the channel takes new locks, now or after its resume.
    pub(crate) fn is_open(&self) -> bool {
        self.is_usable || self.is_resuming
    }

    /// Whether this node could sign a lock of `amount`.
    pub(crate) fn can_send(&self, amount: Amount) -> bool {
        self.is_usable && self.outbound >= amount
    }
}

impl PathEstimate {
    /// Whether a message that is not carried can arrive.
    pub(crate) fn may_be_live(self) -> bool {
        !matches!(self, Self::Carried { .. } | Self::Unreachable)
    }

    /// Whether the destination is at most a few radio links away.
    pub(crate) fn is_nearby(self) -> bool {
        matches!(self, Self::Live { hop_count: ..=3, .. })
    }

    /// Whether a message needs no relay.
    pub(crate) fn is_direct(self) -> bool {
        matches!(self, Self::Internet | Self::Live { hop_count: 0 | 1, .. })
    }
}
