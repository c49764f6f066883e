//! Computes what a node owns, and what of it a payment could use now.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_protocol::limits::MAX_PART_COUNT;
use meshpay_protocol::{Amount, ChannelPhase, ChannelView, FundingHop, NodeKey, ReservationView};

use super::wallet_view::{Evidence, WalletView};
use crate::api::io::RequestId;
use crate::api::{Funds, PeerFunds, ReservedFunds};
use crate::peers::PeerView;
use crate::peers::reachability::{EchoState, EchoTarget, MAX_ECHO_AGE};

/// The peers with the most money are tested. The others are judged by the mesh's estimate.
const MAX_PROBED_PEER_COUNT: usize = 12;
/// How long a client waits for a target that counts as out of reach.
const ABSENT_TARGET_TIMEOUT: Duration = Duration::from_millis(20);

/// A client that waits for echoes before it reads the funds.
#[derive(Debug)]
struct FundsProbe {
    /// Each with the time from which its answers count.
    targets: Vec<(EchoTarget, Instant)>,
    /// Until then it also waits for the targets that count as out of reach.
    absent_deadline: Option<Instant>,
    deadline: Instant,
}

#[derive(Debug, Default)]
pub(crate) struct FundsProbes(BTreeMap<RequestId, FundsProbe>);

impl FundsProbes {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        self.0
            .values()
            .flat_map(|probe| probe.absent_deadline.into_iter().chain([probe.deadline]))
            .min()
    }

    /// Starts the request `id`. Returns the targets to test, each unless it was tested since its time.
    pub fn start_probe(
        &mut self,
        wallet: &WalletView,
        id: RequestId,
        peer: Option<Address>,
        max_age: Duration,
        timeout: Duration,
    ) -> Vec<(EchoTarget, Instant)> {
        let now = wallet.now.monotonic;
        let targets =
            peer.map_or_else(|| list_main_targets(wallet), |peer| vec![EchoTarget::Node(peer)]);
        let targets = Vec::from_iter(targets.into_iter().map(|target| {
            // A restarted payee takes vouchers again as soon as its channel peer has answered.
            let is_suspended =
                wallet.peers.get_echo_reply(target).is_some_and(|it| !it.voucher_waits.is_empty());
            (target, now - if is_suspended { max_age.min(MAX_ECHO_AGE) } else { max_age })
        }));
        let absent_deadline = Some(now + ABSENT_TARGET_TIMEOUT);
        self.0.insert(
            id,
            FundsProbe { targets: targets.clone(), absent_deadline, deadline: now + timeout },
        );
        targets
    }

    pub fn remove_probe(&mut self, id: RequestId) {
        self.0.remove(&id);
    }

    /// Removes the requests that wait for no further answer.
    pub fn take_finished(&mut self, peers: PeerView) -> Vec<RequestId> {
        let finished = self.0.extract_if(.., |_, probe| {
            probe.absent_deadline.take_if(|deadline| *deadline <= peers.now);
            let is_awaited = |&(target, since): &(EchoTarget, Instant)| {
                let is_in_reach = match target {
                    EchoTarget::Node(peer) | EchoTarget::Invoice(peer, _) => {
                        peers.is_in_reach(peer)
                    }
                    EchoTarget::Path(id) => !peers.is_path_unresponsive(id),
                };
                peers.get_echo_state(target, since) == EchoState::Pending
                    && (is_in_reach || probe.absent_deadline.is_some())
            };
            probe.deadline <= peers.now || !probe.targets.iter().any(is_awaited)
        });
        finished.map(|(id, _)| id).collect()
    }
}

/// Lists the peers with the most money, and the paths of the reclaimable reservations.
fn list_main_targets(wallet: &WalletView) -> Vec<EchoTarget> {
    let channels = Vec::from_iter(wallet.engine.iter_funded_channels());
    let mut peers = Vec::from_iter(list_peers(wallet, &channels).into_values());
    peers.retain(|peer| {
        wallet.peers.has_neighbor() || wallet.peers.has_internet_link(peer.key.to_address())
    });
    peers.sort_by_key(|peer| {
        Reverse([peer.balance, peer.reserved, peer.hub_balance].into_iter().sum::<Amount>())
    });
    let peers = peers
        .iter()
        .take(MAX_PROBED_PEER_COUNT)
        .map(|peer| EchoTarget::Node(peer.key.to_address()));
    peers.chain(wallet.iter_path_targets()).collect()
}

fn describe_peer(peers: PeerView, key: NodeKey) -> PeerFunds {
    PeerFunds {
        key,
        kind: None,
        is_in_reach: peers.is_in_reach(key.to_address()),
        silence: peers.get_silence(key.to_address()),
        balance: Amount::ZERO,
        is_private: false,
        direct_limit: Amount::ZERO,
        reserved: Amount::ZERO,
        hub_balance: Amount::ZERO,
        releasable: Amount::ZERO,
        is_suspended: false,
    }
}

fn list_peers(wallet: &WalletView, channels: &[ChannelView]) -> BTreeMap<NodeKey, PeerFunds> {
    let mut peers = BTreeMap::new();
    for channel in channels {
        let mut peer = describe_peer(wallet.peers, channel.peer);
        peer.kind = Some(channel.peer_kind);
        peer.balance = channel.get_spendable_balance();
        peer.is_private = channel.is_private;
        peer.direct_limit = if channel.is_usable() { peer.balance } else { Amount::ZERO };
        peer.is_in_reach &= channel.phase != ChannelPhase::Resuming;
        peers.insert(peer.key, peer);
    }
    for view in wallet.engine.iter_reservations().filter(|it| it.get_available() > Amount::ZERO) {
        let peer = peers.entry(view.peer).or_insert_with(|| describe_peer(wallet.peers, view.peer));
        if peer.reserved == Amount::ZERO {
            let suspended_hops = wallet.peers.list_suspended_hops(view.peer.to_address());
            let limit = wallet.engine.get_voucher_limit(view.peer, suspended_hops);
            peer.is_suspended = limit == Amount::ZERO && !suspended_hops.is_empty();
            peer.reserved = if peer.is_suspended {
                wallet.engine.get_voucher_limit(view.peer, &[])
            } else {
                limit
            };
        }
    }
    for view in wallet.engine.iter_spendable_hub_channels(wallet.now) {
        let peer = peers.entry(view.hub).or_insert_with(|| describe_peer(wallet.peers, view.hub));
        peer.hub_balance = peer.hub_balance.saturating_add(view.spendable);
    }
    peers
}

pub(crate) fn compute_funds(wallet: &WalletView) -> Funds {
    let (now, engine, router) = (wallet.now.monotonic, wallet.engine, &wallet.pathfinder.router);
    let channels = Vec::from_iter(engine.iter_funded_channels());
    let mut peers = list_peers(wallet, &channels);
    let mut releasable = Amount::ZERO;
    // A spendable hub channel pays without a close.
    let hubs = Vec::from_iter(engine.iter_spendable_hub_channels(wallet.now));
    let is_hub = |view: &ReservationView| hubs.iter().any(|hub| hub.reservation == view.id);
    let automatic = wallet.get_funds().iter_automatic().filter(|view| !is_hub(view));
    for view in automatic.filter(|it| wallet.is_reclaimable(it, Evidence::Likely)) {
        let amount = view.compute_unspent();
        releasable = releasable.saturating_add(amount);
        peers
            .entry(view.peer)
            .and_modify(|peer| peer.releasable = peer.releasable.saturating_add(amount));
    }
    let sum_balances = |filter: &dyn Fn(&ChannelView) -> bool| -> Amount {
        channels.iter().filter(|it| filter(it)).map(|it| it.own_balance).sum()
    };
    let usable = channels.iter().filter(|it| it.is_routable() && peers[&it.peer].is_in_reach);
    let withheld = usable.clone().map(|it| it.deposits.withheld.min(it.own_balance)).sum();

    let mut inbound = Vec::from_iter(usable.clone().map(|it| it.peer_balance));
    inbound.sort_unstable();
    let mut outbound =
        BTreeMap::from_iter(usable.map(|it| (it.peer.to_address(), it.get_spendable_balance())));
    let max_sendable = router.estimate_max_sendable(now, &Vec::from_iter(outbound.clone()));
    let reclaimable = wallet.iter_reclaimable(Evidence::Likely).filter(|view| !is_hub(view));
    for ([sender, receiver], amount) in reclaimable.flat_map(|it| wallet.compute_returned_funds(it))
    {
        if sender == wallet.own_address {
            outbound
                .entry(receiver)
                .and_modify(|balance| *balance = balance.saturating_add(amount));
        }
    }

    let mut outbound = Vec::from_iter(outbound);
    let payable_without_hubs = router.estimate_max_sendable(now, &outbound);
    // Each hub channel needs a part of its own, which pays a fee of its own.
    let hubs_in_reach = hubs.iter().filter(|hub| peers[&hub.hub].is_in_reach);
    outbound.extend(hubs_in_reach.map(|hub| (hub.hub.to_address(), hub.spendable)));
    let max_payable = router.estimate_max_sendable(now, &outbound);

    let voucher_waits = engine.list_voucher_waits();
    let is_suspended = |view: &ReservationView| {
        !voucher_waits.is_empty()
            && matches!(engine.find_funding_hops(view.id)[0], Some(FundingHop::Peer(peer)) if voucher_waits.contains(&peer))
    };
    let suspended =
        engine.iter_incoming_reservations().filter(is_suspended).map(|it| it.get_available()).sum();
    let reports_duplicate_key = |peer: &Address| {
        let session =
            wallet.peers.get_echo_reply(EchoTarget::Node(*peer)).and_then(|it| it.session);
        session.is_some_and(|session| engine.is_key_in_use(*peer, session))
    };
    let duplicate_key_reporters = Vec::from_iter(
        channels.iter().map(|it| it.peer.to_address()).filter(reports_duplicate_key),
    );
    let mut holdings = engine.compute_holdings(wallet.store);
    holdings.unverified_channel_count += duplicate_key_reporters.len();
    let proposals = (engine.iter_proposals())
        .filter(|it| it.is_outgoing && engine.get_channel(it.id).is_none());
    Funds {
        holdings,
        balance: holdings.balance,
        closing: sum_balances(&|it| !it.is_usable()),
        private: sum_balances(&|it| it.is_usable() && it.is_private),
        out_of_reach: sum_balances(&|it| it.is_routable() && !peers[&it.peer].is_in_reach),
        withheld,
        unconfirmed: sum_balances(&|it| it.phase == ChannelPhase::Resuming),
        locked: holdings.locked,
        unsettled: holdings.unsettled,
        reserved: ReservedFunds {
            own: holdings.reserved,
            opening: holdings.opening,
            relayed: holdings.relayed,
            receivable: (engine.iter_incoming_reservations()).map(|it| it.get_available()).sum(),
            suspended,
            unredeemed: holdings.unredeemed,
        },
        releasable,
        proposed: proposals.map(|proposal| proposal.own_deposit).sum(),
        max_sendable,
        max_payable,
        payable_through_hubs: max_payable.saturating_sub(payable_without_hubs),
        max_receivable: inbound.iter().rev().take(MAX_PART_COUNT).copied().sum(),
        max_private_receivable: (channels.iter())
            .filter(|it| it.is_usable() && it.is_private)
            .map(|it| it.peer_balance)
            .max()
            .unwrap_or_default(),
        room: channels.iter().filter(|it| it.is_routable()).map(|it| it.peer_balance).sum(),
        voucher_waits,
        duplicate_key_reporters,
        peers: peers.into_values().collect(),
    }
}
