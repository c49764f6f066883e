//! Chooses how a payment is funded. Payments, quotes and the balance all ask [`plan_payment`].

use std::cell::OnceCell;
use std::collections::BTreeMap;

use meshpay_base::{Address, Instant, Now};
use meshpay_protocol::{
    Amount, ChannelPhase, ChannelView, Engine, NodeKey, ReservationId, ReservationPhase,
    ReservationView, Store,
};

use crate::api::fee_limit::get_fee_limit;
use crate::context::NodeContext;
use crate::pathfinding::Pathfinder;
use crate::peers::PeerView;
use crate::peers::reachability::{EchoState, EchoTarget};
use crate::reservations::Reservations;
use crate::reservations::policy::{Funds, ReservationPolicy, measure_funds};

/// An amount for each channel hop, by its sender and its receiver.
pub(crate) type HopAmounts = BTreeMap<[Address; 2], Amount>;

/// The source of a payment's money, in the order of preference.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum FundingPlan {
    /// Reservations at the payee pay, with no relay in reach.
    Voucher { fee: Amount },
    /// The channels' balances pay along routes. This is also the plan if nothing covers the amount,
    /// since the router then names the cause.
    Route,
    /// These reservations return their money first, and routes pay then. Some may be closing already.
    Reclaim(Vec<ReservationId>),
}

impl FundingPlan {
    pub fn into_reclaimed_ids(self) -> Vec<ReservationId> {
        match self {
            Self::Reclaim(ids) => ids,
            Self::Voucher { .. } | Self::Route => Vec::new(),
        }
    }
}

/// What [`plan_payment`] funds, and which sources it may use.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PlanRequest<'a> {
    /// Nothing is reclaimed unless that covers this amount.
    pub amount: Amount,
    /// `amount` with the other payments that compete for the same channels.
    pub total_amount: Amount,
    pub max_fee: Amount,
    /// Absent if no voucher may pay.
    pub voucher: Option<VoucherTerms<'a>>,
    pub channels: ChannelFilter,
    pub evidence: Evidence,
}

impl PlanRequest<'_> {
    /// Creates the request of a single payment that may use every channel, and no voucher.
    pub fn new(amount: Amount, max_fee: Amount) -> Self {
        Self {
            amount,
            total_amount: amount,
            max_fee,
            voucher: None,
            channels: ChannelFilter::All,
            evidence: Evidence::Possible,
        }
    }

    /// Returns the most that the request reclaims. A quote lowers the `max_fee` of its payment, which
    /// must still close the reservations that the quote counted on.
    pub fn compute_needed_amount(&self) -> Amount {
        self.total_amount.saturating_add(self.max_fee.max(get_fee_limit(self.total_amount, None)))
    }
}

/// Which reservations may pay with a voucher.
#[derive(Clone, Copy, Debug)]
pub(crate) struct VoucherTerms<'a> {
    pub payee: NodeKey,
    /// The last hops through which the payee defers vouchers (V3). The engine then tries the others.
    pub suspended_hops: &'a [Address],
    /// The last hops that the invoice cannot use (S10). The payee refuses an offer through them.
    pub excluded_hops: &'a [Address],
}

/// The channels whose balance a payment counts on before it reclaims a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChannelFilter {
    /// Those with a live path.
    All,
    /// Of those, the first hops of reclaimable reservations. The others have had no route with room.
    FirstHops,
    /// Those whose peer has sent a message after this time, with their outgoing locks.
    HeardSince(Instant),
}

/// What must be known of a reservation before it counts as reclaimable. A closed reservation pays
/// nothing, and its money returns only through every relay of its path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Evidence {
    /// Its path may answer a new echo request.
    Possible,
    /// As [`Self::Possible`], and no recent echo request to its ends or along its path is unanswered.
    Likely,
    /// Its path and `payee` have both answered an echo request since `since`.
    Confirmed { payee: Address, since: Instant },
}

/// Chooses the source of the money for `request`.
pub(crate) fn plan_payment(wallet: &WalletView, request: &PlanRequest) -> FundingPlan {
    if let Some(terms) = request.voucher
        && let Some(quote) = wallet.engine.quote_voucher(
            terms.payee,
            request.amount,
            request.max_fee,
            terms.suspended_hops,
        )
        && !terms.excluded_hops.contains(&quote.last_hop)
    {
        return FundingPlan::Voucher { fee: quote.fee };
    }
    if !wallet.has_reservations() {
        return FundingPlan::Route;
    }
    let (funds, live_balance) = (wallet.get_funds(), wallet.sum_balances(request.channels));
    // A lock can be carried to a channel out of reach, but the silent peers are what the caller replaces.
    let total_balance = match request.channels {
        ChannelFilter::HeardSince(_) => live_balance,
        ChannelFilter::All | ChannelFilter::FirstHops => funds.balance,
    };
    let needed = request.amount..=request.compute_needed_amount();
    let is_reclaimable = |view: &ReservationView| wallet.is_reclaimable(view, request.evidence);
    match wallet.policy.plan_release(funds, [live_balance, total_balance], needed, is_reclaimable) {
        ids if ids.is_empty() => FundingPlan::Route,
        ids => FundingPlan::Reclaim(ids),
    }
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

    /// Whether this node has a funding lock of its own.
    pub fn has_reservations(&self) -> bool {
        self.engine.iter_reservations().next().is_some()
    }

    pub fn iter_open_channels(&self) -> impl Iterator<Item = ChannelView> {
        self.engine.iter_channels().filter(|channel| channel.phase == ChannelPhase::Open)
    }

    /// Sums this node's money in the open channels that pass `filter`.
    pub fn sum_balances(&self, filter: ChannelFilter) -> Amount {
        let balances = self.iter_open_channels().filter_map(|channel| {
            let peer = channel.peer.to_address();
            if let ChannelFilter::HeardSince(since) = filter {
                return self.peers.is_heard_since(peer, since).then(|| sum_own_funds(&channel));
            }
            let is_counted = self.peers.has_live_path(peer)
                && (filter == ChannelFilter::All
                    || self
                        .get_funds()
                        .iter_reclaimable()
                        .any(|view| is_first_hop(&channel, view)));
            is_counted.then_some(channel.own_balance)
        });
        balances.sum()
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
            Evidence::Confirmed { payee, since } => {
                [EchoTarget::Node(payee), EchoTarget::Path(view.id)]
                    .into_iter()
                    .all(|target| peers.get_echo_state(target, since) == EchoState::Answered)
            }
        }
    }

    /// Iterates over the paths that must answer before their reservations are reclaimed.
    pub fn iter_path_targets(&self) -> impl Iterator<Item = EchoTarget> {
        let views = self.get_funds().iter_reclaimable();
        views
            .filter(|view| self.is_reclaimable(view, Evidence::Possible))
            .map(|view| EchoTarget::Path(view.id))
    }

    /// Returns what the reservations `ids` would return to each hop, with those that are closing and
    /// have `evidence`. The router counts it as capacity.
    pub fn compute_returned_funds(&self, ids: &[ReservationId], evidence: Evidence) -> HopAmounts {
        let mut returned = HopAmounts::new();
        for view in &self.get_funds().reservations {
            let is_closing =
                view.phase == ReservationPhase::Closing && self.is_reclaimable(view, evidence);
            let Some(path) = view.path.as_ref().filter(|_| is_closing || ids.contains(&view.id))
            else {
                continue;
            };
            let senders = std::iter::once(self.own_address).chain(path.nodes.iter().copied());
            for (index, (sender, &receiver)) in senders.zip(&path.nodes).enumerate() {
                let fee = match index {
                    0 => path.fee,
                    _ => self.policy.get_relay_fees(view.id).iter().skip(index).copied().sum(),
                };
                let amount = returned.entry([sender, receiver]).or_default();
                *amount = amount.saturating_add(view.compute_unspent_with_fee(fee));
            }
        }
        returned
    }

    /// Returns what the plan of `request` would return to each hop.
    pub fn predict_returned_funds(&self, request: &PlanRequest) -> HopAmounts {
        self.compute_returned_funds(
            &plan_payment(self, request).into_reclaimed_ids(),
            request.evidence,
        )
    }
}

pub(super) fn is_first_hop(channel: &ChannelView, view: &ReservationView) -> bool {
    view.path.as_ref().is_some_and(|path| path.nodes[0] == channel.peer.to_address())
}

/// Sums the balance of `channel` and its outgoing locks, which may be those of the planned payment.
pub(super) fn sum_own_funds(channel: &ChannelView) -> Amount {
    let locks = channel.locks.iter().filter(|lock| lock.is_outgoing);
    locks.map(|lock| lock.amount).chain([channel.own_balance]).sum()
}
