//! Ledger syncs over the mesh. Every node that reaches the ledger is an untrusted gateway for those that do not.
//!
//! `docs/internals/uplink.md` has the rules. Nothing here can cost money: to the engine, a dishonest gateway is a slow or
//! absent ledger.

mod announcer;
mod directory;
mod gateway;
mod hints;
mod requester;
mod wire;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use meshpay_base::{Instant, NodeKind, Rate, TokenBucket};
use meshpay_protocol::codec::{decode, encode};
use meshpay_protocol::ledger::{AccountView, SealedAnswer, SealedRequest, Signed};
use meshpay_protocol::state::BootNonce;
use meshpay_protocol::{ChannelPhase, Engine, Identity, NodeKey};

use self::announcer::Announcer;
use self::directory::{Directory, MAX_GATEWAY_COUNT};
use self::gateway::{Connection, Gateway, Quota};
use self::hints::SyncHints;
use self::requester::{Requester, RequesterAction};
use self::wire::{Broadcast, GatewayOffer, QuotaProof};
pub(crate) use self::wire::{SyncId, UplinkMessage};
use crate::api::io::{ForwardError, ForwardId};
use crate::api::{LedgerRoute, Rejection};
use crate::ledger_sync::LedgerSync;
use crate::peers::PeerView;
use crate::town::Enrollment;
use crate::transport::Locator;
use crate::transport::transfers::{FRAGMENT_BYTES, TransferKind, TransferOutput, Transfers};

/// The offers that a kiosk floods. When an outage ends, every node announces itself at once.
const FLOOD_RATE: Rate = Rate { token_interval: Duration::from_secs(10), burst_token_count: 8 };
/// The announcements that a node verifies, and the queries that it answers. Each costs a signature or two.
const OFFER_RATE: Rate = Rate::per_second(20, 40);
const QUERY_RATE: Rate = Rate::per_second(20, 40);
/// The syncs that hints cause.
const HINT_RATE: Rate = Rate { token_interval: Duration::from_secs(15), burst_token_count: 16 };
/// The kiosks' syncs at the start of a window are spread over this time for each kiosk, which a gateway's rate allows.
const SPREAD_PER_KIOSK: Duration = Duration::from_millis(75);
/// The peers and neighbors that get one query, besides the nearby kiosks.
const MAX_QUERY_RECEIVER_COUNT: usize = 16;

/// A message for another node.
#[derive(Debug)]
pub(crate) struct Outgoing {
    pub receiver: NodeKey,
    pub locator: Option<Locator>,
    pub message: UplinkMessage,
}

/// What [`Uplink`] asks of the node.
#[derive(Debug)]
pub(crate) enum UplinkAction {
    Send(Outgoing),
    /// Send `payload` to the nearby kiosks except `excluded`.
    Broadcast {
        payload: Vec<u8>,
        excluded: Option<Locator>,
    },
    /// Give the request of another node to the driver.
    Forward(ForwardId, SealedRequest),
    /// Call [`Uplink::mark_durable`] once everything that the engine knows now is durable.
    AwaitCommit(SyncId),
}

/// A decrypted answer to this node's sync, whose signature and nonce are not verified yet.
pub(crate) struct GatewayAnswer {
    pub view: Signed<AccountView>,
    pub gateway: NodeKey,
    pub is_online: bool,
}

/// What an [`Uplink`] uses of its node.
pub(crate) struct UplinkContext<'a> {
    pub engine: &'a mut Engine,
    pub sync: &'a mut LedgerSync,
    pub peers: PeerView<'a>,
}

#[derive(Debug)]
pub(crate) struct Uplink {
    own_key: NodeKey,
    kind: NodeKind,
    /// Whether the node forwards the requests of others.
    is_gateway: bool,
    /// This node's position in the spread of the kiosks' syncs, from 0 to 1.
    spread_fraction: f32,
    directory: Directory,
    announcer: Announcer,
    gateway: Gateway,
    requester: Requester,
    hints: SyncHints,
    transfers: Transfers,
    flood_bucket: TokenBucket,
    offer_bucket: TokenBucket,
    query_bucket: TokenBucket,
    hint_bucket: TokenBucket,
    actions: VecDeque<UplinkAction>,
    message_count: u64,
}

impl Uplink {
    /// `random` must differ between boots.
    pub fn new(
        now: Instant,
        identity: Identity,
        kind: NodeKind,
        is_gateway: bool,
        random: u32,
    ) -> Self {
        Self {
            own_key: identity.key(),
            kind,
            is_gateway,
            spread_fraction: random as f32 / u32::MAX as f32,
            directory: Directory::default(),
            announcer: Announcer::new(identity, kind),
            gateway: Gateway::default(),
            requester: Requester::new(now, random),
            hints: SyncHints::default(),
            transfers: Transfers::default(),
            flood_bucket: TokenBucket::default(),
            offer_bucket: TokenBucket::default(),
            query_bucket: TokenBucket::default(),
            hint_bucket: TokenBucket::default(),
            actions: VecDeque::new(),
            message_count: 0,
        }
    }

    /// Returns how a sync would reach the ledger now.
    pub fn get_route(&self, now: Instant, sync: &LedgerSync) -> LedgerRoute {
        match self.directory.select_gateway(now) {
            _ if sync.is_online() => LedgerRoute::Direct,
            _ if self.directory.has_online_gateway(now) => LedgerRoute::Gateway,
            Some(_) => LedgerRoute::OfflineGateway,
            None => LedgerRoute::None,
        }
    }

    /// Whether other nodes have recently relied on this node's connection.
    pub fn is_serving(&self, now: Instant) -> bool {
        self.gateway.is_in_use(now)
    }

    pub fn get_next_deadline(&self, sync: &LedgerSync) -> Option<Instant> {
        let deadlines = [
            self.announcer.get_next_deadline(),
            self.gateway.get_next_deadline().filter(|_| sync.is_online()),
            self.requester.get_next_deadline(sync, &self.directory),
        ];
        deadlines.into_iter().flatten().min()
    }

    pub fn poll_action(&mut self) -> Option<UplinkAction> {
        let action = self.actions.pop_front()?;
        self.message_count +=
            u64::from(matches!(action, UplinkAction::Send(_) | UplinkAction::Broadcast { .. }));
        Some(action)
    }

    /// Returns the number of messages and broadcasts since the boot.
    pub fn get_message_count(&self) -> u64 {
        self.message_count
    }

    /// Queues the announcements, forwards and transmissions that are due.
    pub fn run_due_work(
        &mut self,
        UplinkContext { engine, sync, peers }: UplinkContext,
        enrollment: &mut Enrollment,
    ) {
        let now = peers.now;
        if sync.take_expedite_request() {
            self.requester.expedite_request(now, Duration::ZERO);
        }
        if let Some(offer) = self.announcer.poll_announcement(now, engine, || peers.get_locator()) {
            self.flood_offer(peers, offer, None);
        }
        while sync.is_online()
            && let Some((id, request)) = self.gateway.poll_forward(now)
        {
            self.actions.push_back(UplinkAction::Forward(id, request));
        }
        let directory = &mut self.directory;
        for action in self.requester.poll_actions(
            UplinkContext { engine, sync, peers },
            enrollment,
            directory,
        ) {
            match action {
                RequesterAction::Query => self.send_queries(engine, sync, peers),
                RequesterAction::AwaitCommit(id) => {
                    self.actions.push_back(UplinkAction::AwaitCommit(id))
                }
                RequesterAction::Send(outgoing) => self.send_message(now, outgoing),
            }
        }
        sync.set_has_gateway(self.directory.iter_gateways().next().is_some());
    }

    /// Allows the transmission of the request `id`.
    pub fn mark_durable(&mut self, now: Instant, id: SyncId) {
        self.requester.mark_durable(now, id);
    }

    /// Notes whether the node's own connection reaches the ledger.
    pub fn set_online(&mut self, now: Instant, is_online: bool) {
        self.announcer.set_online(now, is_online && self.is_gateway);
    }

    /// Notes that the engine has verified the `answer` of a gateway.
    pub fn record_answer(&mut self, now: Instant, answer: &GatewayAnswer) {
        self.directory.record_answer(now, answer.gateway, answer.is_online);
    }

    /// Tells the peers whom the view that `engine` has just applied concerns.
    pub fn send_hints(&mut self, engine: &Engine, peers: PeerView) {
        let receivers = self.hints.list_receivers(peers.now, engine);
        if receivers.is_empty() {
            return;
        }
        let Some(offer) = self.list_offers(engine, peers).into_iter().next() else { return };
        for receiver in receivers {
            let message = UplinkMessage::SyncHint(offer.clone());
            self.send_message(peers.now, Outgoing { receiver, locator: None, message });
        }
    }

    /// Takes the driver's `result` for the request `id` of another node.
    pub fn finish_forward(
        &mut self,
        now: Instant,
        sync: &mut LedgerSync,
        id: ForwardId,
        result: Result<SealedAnswer, ForwardError>,
    ) {
        if result == Err(ForwardError::Unreachable) {
            sync.handle_lost_connection(now);
        }
        let connection = self.get_connection(now, sync.is_online());
        if let Some(reply) = self.gateway.finish_forward(now, id, result, connection) {
            self.send_message(now, reply);
        }
    }

    /// Handles the `payload` that a nearby node has sent to its kiosks.
    pub fn handle_broadcast(
        &mut self,
        context: UplinkContext,
        payload: &[u8],
    ) -> Result<(), Rejection> {
        let peers = context.peers;
        match decode(payload).or(Err(Rejection::Malformed))? {
            Broadcast::Query { key, locator } => {
                self.answer_query(context.engine, peers, key, locator, false)
            }
            Broadcast::Offer { offer, sender } => {
                let relayed =
                    GatewayOffer { hop_count: offer.hop_count.saturating_add(1), ..*offer.clone() };
                if self.handle_offer(context, *offer)?
                    && self.flood_bucket.try_consume(peers.now, FLOOD_RATE, 1)
                {
                    self.flood_offer(peers, relayed, sender);
                }
                Ok(())
            }
        }
    }

    /// Handles `message` from the authenticated `sender`. Returns the answer to this node's sync, if it is one.
    pub fn handle_message(
        &mut self,
        context: UplinkContext,
        sender: NodeKey,
        message: UplinkMessage,
    ) -> Result<Option<GatewayAnswer>, Rejection> {
        let UplinkContext { engine, sync, peers } = context;
        let now = peers.now;
        match message {
            UplinkMessage::Query(locator) => {
                self.answer_query(engine, peers, sender, locator, false)?
            }
            UplinkMessage::CloseQuery(locator) => {
                let offers_self = self.is_gateway && has_ledger_close(engine, sender);
                self.answer_query(engine, peers, sender, locator, offers_self)?
            }
            UplinkMessage::Offers(offers) => {
                for offer in offers {
                    self.handle_offer(UplinkContext { engine, sync, peers }, offer)?;
                }
            }
            // A sender that needs a gateway shows an outage, whose window may end before the next regular sync.
            UplinkMessage::SyncHint(offer) if !sync.is_offline() => {
                if offer.announcement.signer != sender
                    && self.hint_bucket.try_consume(now, HINT_RATE, 1)
                {
                    sync.request_sync(now);
                }
            }
            UplinkMessage::SyncHint(offer) => {
                if !self.hint_bucket.try_consume(now, HINT_RATE, 1) {
                    return Err(Rejection::RequestRateLimit);
                }
                self.handle_offer(UplinkContext { engine, sync, peers }, offer)?;
                sync.request_forwarded_sync(now);
                self.requester.expedite_request(now, Duration::ZERO);
            }
            UplinkMessage::Request(_) if !self.is_gateway => return Err(Rejection::UnexpectedKind),
            UplinkMessage::Request(request) => {
                let get_quota = |proof: Option<&QuotaProof>| select_quota(engine, sender, proof);
                let connection = match self.get_connection(now, sync.is_online()) {
                    Connection::Lost if has_ledger_close(engine, sender) => {
                        Connection::Intermittent
                    }
                    connection => connection,
                };
                let reply =
                    self.gateway.handle_request(now, sender, *request, connection, get_quota)?;
                reply.into_iter().for_each(|reply| self.send_message(now, reply));
                self.announcer.resume_announcements(now);
                sync.expedite_retry(now);
            }
            UplinkMessage::Stored { id, expects_window } => self.requester.handle_stored(
                now,
                sync,
                &mut self.directory,
                sender,
                id,
                expects_window,
            )?,
            UplinkMessage::Rejected(id) => {
                self.requester.handle_rejected(now, sync, sender, id)?;
                if !self.directory.has_certified_gateway() {
                    sync.report_unconfirmed_key(engine);
                }
            }
            UplinkMessage::Answer { id, answer, is_online } => {
                let view = self.requester.open_answer(engine, id, &answer)?;
                return Ok(Some(GatewayAnswer { view, gateway: sender, is_online }));
            }
            UplinkMessage::Transfer(step) => {
                let key = (sender.to_address(), TransferKind::Uplink);
                match self.transfers.handle_message(now, key, BootNonce([0; 8]), step) {
                    Some(TransferOutput::Complete(_, bytes)) => {
                        let is_large = |it: &UplinkMessage| {
                            matches!(it, UplinkMessage::Request(_) | UplinkMessage::Answer { .. })
                        };
                        let message =
                            decode(&bytes).ok().filter(is_large).ok_or(Rejection::Malformed)?;
                        return self.handle_message(
                            UplinkContext { engine, sync, peers },
                            sender,
                            message,
                        );
                    }
                    Some(TransferOutput::Replies(replies)) => {
                        self.requester.record_progress(now, sender);
                        let messages = replies.into_iter().map(UplinkMessage::Transfer);
                        let replies = messages.map(|message| Outgoing {
                            receiver: sender,
                            locator: None,
                            message,
                        });
                        self.actions.extend(replies.map(UplinkAction::Send));
                    }
                    None => {}
                }
            }
        }
        Ok(None)
    }

    /// Learns of the gateway in `offer`. Returns whether the offer is new and certified, so that a kiosk floods it.
    ///
    /// A node that has its own connection ignores every offer, so a town whose nodes all have one floods nothing, and
    /// knows no gateway when an outage begins.
    fn handle_offer(
        &mut self,
        context: UplinkContext,
        offer: GatewayOffer,
    ) -> Result<bool, Rejection> {
        let UplinkContext { engine, sync, peers } = context;
        let now = peers.now;
        let is_useful = sync.is_offline() && offer.announcement.signer != self.own_key;
        let Some(ledger_key) = engine.find_gateway_ledger_key().filter(|_| is_useful) else {
            return Ok(false);
        };
        if self.directory.is_outdated(&offer) {
            return Ok(false);
        }
        if !self.offer_bucket.try_consume(now, OFFER_RATE, 1) {
            return Err(Rejection::RequestRateLimit);
        }
        let is_online = !offer.is_offline;
        let Some(update) = self.directory.insert_offer(now, ledger_key, offer)? else {
            return Ok(false);
        };
        let spread = SPREAD_PER_KIOSK * peers.get_reachable_kiosk_count() as u32;
        let is_kiosk = self.kind == NodeKind::Kiosk;
        let delay = if is_kiosk { spread.mul_f32(self.spread_fraction) } else { Duration::ZERO };
        if update.is_new_window {
            self.requester.expedite_request(now, delay);
        }
        if is_kiosk && is_online {
            sync.schedule_refresh(now + delay, update.is_new_window.then_some(2 * spread));
        }
        Ok(update.is_certified)
    }

    fn flood_offer(&mut self, peers: PeerView, offer: GatewayOffer, excluded: Option<Locator>) {
        let payload =
            encode(&Broadcast::Offer { offer: Box::new(offer), sender: peers.get_locator() });
        self.actions.push_back(UplinkAction::Broadcast { payload, excluded });
    }

    /// Asks the nearby kiosks for gateways, and the nodes that are likely to know one: the other ends of what waits for
    /// the ledger, and the neighbors while a client waits.
    fn send_queries(&mut self, engine: &Engine, sync: &LedgerSync, peers: PeerView) {
        let locator = peers.get_locator();
        let payload = encode(&Broadcast::Query { key: self.own_key, locator });
        self.actions.push_back(UplinkAction::Broadcast { payload, excluded: None });
        let closing = engine.iter_channels().filter(|channel| match channel.phase {
            ChannelPhase::Closed { .. } => {
                channel.locks.len() + channel.funding.lock_count > 0 || engine.may_lack_channel()
            }
            _ => !channel.is_usable(),
        });
        let open = engine
            .iter_channels()
            .filter(|it| it.is_usable() && peers.is_adjacent(it.peer.to_address()));
        let neighbors = peers.iter_neighbors().filter_map(|it| peers.get_neighbor_key(it));
        let adjacent = open.map(|it| it.peer).chain(neighbors).take_while(|_| sync.has_client());
        let mut receivers = BTreeSet::new();
        let to_query = |receiver| (receiver, UplinkMessage::Query(locator));
        let queries = (sync.iter_request_peers().map(to_query))
            .chain(closing.map(|it| (it.peer, UplinkMessage::CloseQuery(locator))))
            .chain(adjacent.map(to_query));
        for (receiver, message) in
            queries.filter(|it| receivers.insert(it.0)).take(MAX_QUERY_RECEIVER_COUNT)
        {
            self.actions.push_back(UplinkAction::Send(Outgoing {
                receiver,
                locator: None,
                message,
            }));
        }
    }

    fn answer_query(
        &mut self,
        engine: &Engine,
        peers: PeerView,
        receiver: NodeKey,
        locator: Option<Locator>,
        offers_self: bool,
    ) -> Result<(), Rejection> {
        if !self.query_bucket.try_consume(peers.now, QUERY_RATE, 1) {
            return Err(Rejection::RequestRateLimit);
        }
        let mut offers = self.list_offers(engine, peers);
        if offers_self && offers.iter().all(|it| it.announcement.signer != self.own_key) {
            offers.truncate(MAX_GATEWAY_COUNT - 1);
            offers.push(self.announcer.sign_unrecorded_offer(engine, peers.get_locator()));
        }
        if !offers.is_empty() {
            let message = UplinkMessage::Offers(offers);
            self.send_message(peers.now, Outgoing { receiver, locator, message });
        }
        Ok(())
    }

    fn get_connection(&self, now: Instant, is_online: bool) -> Connection {
        if is_online {
            Connection::Online
        } else if self.announcer.is_intermittent() || self.gateway.has_served(now) {
            Connection::Intermittent
        } else {
            Connection::Lost
        }
    }

    /// Lists the gateways that this node recommends, the best first.
    fn list_offers(&mut self, engine: &Engine, peers: PeerView) -> Vec<GatewayOffer> {
        let now = peers.now;
        if let Some(offer) = self.announcer.sign_offer(now, engine, peers.get_locator()) {
            return vec![offer];
        }
        self.directory.remove_expired(now);
        let is_intermittent = self.get_connection(now, false) == Connection::Intermittent;
        let own = self.announcer.get_past_offer(now).filter(|_| is_intermittent);
        let mut offers =
            Vec::from_iter(self.directory.iter_gateways().map(|it| it.to_offer(now)).chain(own));
        offers.sort_by_key(|offer| offer.is_offline);
        offers.truncate(MAX_GATEWAY_COUNT);
        offers
    }

    /// Queues `outgoing`, or the manifest of its fragments if it is large.
    fn send_message(&mut self, now: Instant, mut outgoing: Outgoing) {
        let bytes = encode(&outgoing.message);
        if bytes.len() > FRAGMENT_BYTES {
            let key = (outgoing.receiver.to_address(), TransferKind::Uplink);
            outgoing.message =
                UplinkMessage::Transfer(self.transfers.start_upload(now, key, &bytes));
        }
        self.actions.push_back(UplinkAction::Send(outgoing));
    }
}

/// Returns the quota of `requester`, which has shown `proof`, at the gateway with `engine`.
fn select_quota(engine: &Engine, requester: NodeKey, proof: Option<&QuotaProof>) -> Quota {
    if engine.get_peer_key(requester.to_address()) == Some(requester) {
        return Quota::Own;
    }
    let ledger_key = engine.get_ledger_key();
    match proof.filter(|proof| ledger_key.is_some_and(|key| proof.is_valid(key, requester))) {
        Some(QuotaProof::Credential(_)) => Quota::Own,
        Some(QuotaProof::Channel(_)) => Quota::ChannelHolders,
        None => Quota::Strangers,
    }
}

/// Whether this node has taken the close of its channel with `peer` to the ledger, or has seen it there. It is then
/// likely to reach the ledger again, perhaps only while it is out of that peer's range (L9).
fn has_ledger_close(engine: &Engine, peer: NodeKey) -> bool {
    engine.get_channel_with(peer.to_address()).is_some_and(|channel| {
        channel.is_frozen
            || matches!(channel.phase, ChannelPhase::Disputed { .. } | ChannelPhase::Closed { .. })
    })
}
