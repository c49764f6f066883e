//! What payments, quotes and the balance read of a node's money.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, NodeKind, Now};
use meshpay_protocol::limits::MAX_HUB_LOCK_COUNT;
use meshpay_protocol::{
    Amount, ChannelPhase, Engine, HubChannelView, NodeKey, ReservationId, ReservationPhase,
    ReservationView, Store,
};
use meshpay_routing::{Budget, ChannelInfo, HubChannel, Reclaimable, ReservedFunds, select_budget};

use crate::context::NodeContext;
use crate::pathfinding::Pathfinder;
use crate::peers::PeerView;
use crate::peers::reachability::EchoTarget;
use crate::reservations::Reservations;
use crate::reservations::policy::{Funds, ReservationPolicy, measure_funds};

/// What must be known of a reservation before it counts as reclaimable. A closed reservation pays
/// nothing, and its money returns only through every relay of its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    /// Its path may answer a new echo request.
    Possible,
    /// As [`Self::Possible`], and no recent echo request to its ends or along its path is unanswered.
    Likely,
}

/// A node's money and routes at one instant. It changes nothing.
pub(crate) struct WalletView<'a> {
    pub now: Now,
    pub store: &'a dyn Store,
    pub peers: PeerView<'a>,
    pub own_address: Address,
    pub engine: &'a Engine,
    pub pathfinder: &'a Pathfinder,
    policy: &'a ReservationPolicy,
    reservations: &'a Reservations,
    /// Measuring takes time in proportion to the channels, and most calls do not need it.
    funds: OnceCell<Funds>,
}

impl<'a> WalletView<'a> {
    pub fn new(
        NodeContext { now, store, peers }: NodeContext<'a>,
        own_address: Address,
        engine: &'a Engine,
        pathfinder: &'a Pathfinder,
        policy: &'a ReservationPolicy,
        reservations: &'a Reservations,
    ) -> Self {
        Self {
            now,
            store,
            peers,
            own_address,
            engine,
            pathfinder,
            policy,
            reservations,
            funds: OnceCell::new(),
        }
    }

    pub fn get_funds(&self) -> &Funds {
        self.funds.get_or_init(|| measure_funds(self.engine, self.reservations, self.now))
    }

    /// Lists the hub channels that a payment can spend.
    pub fn list_hub_channels(&self) -> Vec<HubChannel> {
        let describe_hub = |view: HubChannelView| HubChannel {
            id: view.reservation,
            channel: ChannelInfo {
                peer: view.hub.to_address(),
                // The router prefers what its table says of the hub.
                peer_kind: NodeKind::Kiosk,
                outbound: view.spendable,
                inbound: view.capacity.saturating_sub(view.spendable),
                locked: view.locked,
                offered_lock_count: (MAX_HUB_LOCK_COUNT - view.interactive_slot_count) as u8,
                // A lock waits for the resume, and hastens it.
                is_usable: true,
                is_resuming: false,
                is_pending: view.is_pending || !view.is_resumed,
            },
            capacity: view.capacity,
            funding_fee: view.funding_fee,
            interactive_slot_count: view.interactive_slot_count,
            long_slot_count: view.long_slot_count,
        };
        self.engine.iter_spendable_hub_channels(self.now).map(describe_hub).collect()
    }

    /// Returns the reservation whose hub channel takes a lock of `amount` through `peer` with `time_left`,
    /// unless the ledger channel with `peer` takes it. The router has divided by the same budgets.
    pub fn select_hub_channel(
        &self,
        peer: NodeKey,
        amount: Amount,
        time_left: Duration,
    ) -> Option<ReservationId> {
        let channel = (self.engine.get_channel_with(peer.to_address()))
            .filter(|channel| channel.phase == ChannelPhase::Open && channel.is_routable());
        let mut budgets = Vec::from_iter(
            channel.map(|it| Budget::from_balance(self.engine.get_spendable(it.id))),
        );
        let hubs = self.list_hub_channels();
        let hubs = hubs.iter().filter(|hub| hub.channel.peer == peer.to_address());
        budgets.extend(hubs.map(|hub| hub.get_budget(time_left)));
        // Any of them names the shortage better than a missing channel does.
        Some(budgets.get(select_budget(&budgets, amount).unwrap_or(0))?.hub?.id)
    }

    /// Returns the money that the router may use beside the channels' balances.
    pub fn measure_reserved_funds(&self) -> ReservedFunds {
        if self.engine.iter_reservations().next().is_none() {
            return ReservedFunds::default();
        }
        let hubs = self.list_hub_channels();
        let mut views = Vec::from_iter(self.iter_reclaimable(Evidence::Possible));
        // The close of a hub channel waits for its locks, which may still be paid.
        views.retain(|view| {
            hubs.iter().all(|hub| hub.id != view.id || hub.channel.locked == Amount::ZERO)
        });
        views.sort_by_key(|view| {
            let is_hub = hubs.iter().any(|hub| hub.id == view.id);
            (view.phase != ReservationPhase::Closing, is_hub, self.policy.get_rank(view))
        });
        let reclaimable = (views.into_iter())
            .map(|view| Reclaimable { id: view.id, returned: self.compute_returned_funds(view) });
        ReservedFunds { reclaimable: reclaimable.collect(), hubs }
    }

    /// Iterates over the reservations that have money which a payment may take back, by `evidence`.
    pub fn iter_reclaimable(&self, evidence: Evidence) -> impl Iterator<Item = &ReservationView> {
        self.get_funds().iter_reclaimable().filter(move |view| {
            view.compute_unspent() > Amount::ZERO && self.is_reclaimable(view, evidence)
        })
    }

    /// Whether the reservation `view` has a funding lock, and there is `evidence` that a close would
    /// return its money.
    pub fn is_reclaimable(&self, view: &ReservationView, evidence: Evidence) -> bool {
        let (Some(path), peers) = (&view.path, self.peers) else { return false };
        let ends = [path.nodes[0], view.peer.to_address()];
        match evidence {
            Evidence::Possible => {
                peers.has_internet_link(ends[0])
                    || ends.iter().all(|&end| peers.may_be_in_reach(end))
            }
            Evidence::Likely => {
                (peers.has_internet_link(ends[0]) || ends.iter().all(|&end| peers.is_in_reach(end)))
                    && !peers.is_path_unresponsive(view.id)
            }
        }
    }

    /// Iterates over the paths that must answer before their reservations are reclaimed.
    pub fn iter_path_targets(&self) -> impl Iterator<Item = EchoTarget> {
        self.iter_reclaimable(Evidence::Possible).map(|view| EchoTarget::Path(view.id))
    }

    /// Returns what the close of the reservation `view` returns to each hop of its path.
    pub fn compute_returned_funds(&self, view: &ReservationView) -> BTreeMap<[Address; 2], Amount> {
        let Some(path) = &view.path else { return BTreeMap::new() };
        let senders = std::iter::once(self.own_address).chain(path.nodes.iter().copied());
        let hops = senders.zip(&path.nodes).enumerate().map(|(index, (sender, &receiver))| {
            let fee = match index {
                0 => path.fee,
                _ => self.policy.get_relay_fees(view.id).iter().skip(index).copied().sum(),
            };
            ([sender, receiver], view.compute_unspent_with_fee(fee))
        });
        hops.collect()
    }
}
