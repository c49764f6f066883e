//! Takes money back from automatic reservations for a payment that needs it.
//!
//! A closed reservation pays nothing, and its money returns only through every relay of its path. So
//! one is closed only after that path and the payment's payee have answered an echo request.

mod silent_peers;
mod stalled_searches;

use std::collections::BTreeMap;
use std::time::Duration;

use meshpay_base::{Address, Instant, Now};

use meshpay_protocol::{
    Amount, ChannelPhase, ChannelView, Engine, FailureReason, NodeKey, Party, Payment, PaymentId,
    PaymentStatus, ReleaseCause, ReservationId, ReservationPhase, ReservationView, Store,
};

use self::silent_peers::PeerCheck;
use self::stalled_searches::StallCheck;
use crate::api::fee_limit::get_fee_limit;
use crate::context::NodeContext;
use crate::pathfinding::{Pathfinder, RouteRequest, SearchSubject};
use crate::peers::PeerView;
use crate::reservations::Reservations;
use crate::reservations::policy::{Funds, PolicyDriver, ReservationPolicy, measure_funds};

/// How long a payment waits for the echoes, and how long other payments use them too.
const ECHO_TIMEOUT: Duration = Duration::from_secs(4);
/// Keeps an echo deadline that is renewed near the end of the wait in the future.
const MIN_ECHO_TIMEOUT: Duration = Duration::from_millis(100);
/// A payment stops waiting for released money this long before its deadline, so that it fails for
/// the lack of funds and not by its timeout.
const RELEASE_WAIT_MARGIN: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum EchoTarget {
    Payee(Address),
    Path(ReservationId),
}

#[derive(Clone, Copy, Debug)]
struct Echo {
    sent_at: Instant,
    is_answered: bool,
}

/// The channels in reach whose balance a payment counts on before it closes a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ChannelFilter {
    All,
    /// Only the first hops of reclaimable reservations, since the others have had no route with room.
    FirstHops,
}

/// Whether the money that is `released` on each hop may have avoided the failure with `reason` of a
/// payment to `payee`.
pub(crate) fn may_lack_own_liquidity(
    reason: FailureReason,
    payee: NodeKey,
    released: &BTreeMap<[Address; 2], Amount>,
) -> bool {
    let FailureReason::HopFailed { sender, receiver, cause: ReleaseCause::NoLiquidity } = reason
    else {
        return reason == FailureReason::NoLiquidity;
    };
    match (sender, receiver) {
        (Party::Relay(from), Party::Relay(to)) => released.contains_key(&[from, to]),
        (Party::Relay(from), Party::Payee) => released.contains_key(&[from, payee.to_address()]),
        _ => sender == Party::Payer,
    }
}

#[derive(Debug)]
struct WaitingPayment {
    request: RouteRequest,
    filter: ChannelFilter,
    /// Present while it waits for echoes, and absent while it waits for the money.
    echo_deadline: Option<Instant>,
    /// The closing reservations that it counts on, and until when it waits for them although its own channels
    /// cover it: a later hop may need that money.
    closed: Option<(Vec<ReservationId>, Instant)>,
}

impl WaitingPayment {
    fn get_wait_end(&self) -> Instant {
        Instant(self.request.deadline.0.saturating_sub(RELEASE_WAIT_MARGIN.as_micros() as u64))
    }

    /// The end of a wait for echoes or a close, which leaves half of the time to the next step.
    fn compute_step_deadline(&self, now: Instant) -> Instant {
        now + ECHO_TIMEOUT.min((self.get_wait_end() - now) / 2)
    }
}

/// The components through which the [`FundsReclaimer`] closes reservations and starts searches.
pub(crate) struct ReleaseContext<'a> {
    pub engine: &'a mut Engine,
    pub pathfinder: &'a mut Pathfinder,
    pub driver: &'a mut PolicyDriver,
    pub reservations: &'a mut Reservations,
    pub node: NodeContext<'a>,
}

#[derive(Debug, Default)]
pub(crate) struct FundsReclaimer {
    waiting_payments: BTreeMap<PaymentId, WaitingPayment>,
    /// The searches that it has started, each with its request until that is taken for a retry.
    searches: BTreeMap<PaymentId, Option<RouteRequest>>,
    echoes: BTreeMap<EchoTarget, Echo>,
    due_echoes: Vec<EchoTarget>,
    peer_checks: BTreeMap<PaymentId, PeerCheck>,
    stall_checks: BTreeMap<PaymentId, StallCheck>,
    /// The payments for which a [`StallCheck`] has taken money back, each with its latest retry time.
    late_releases: BTreeMap<PaymentId, Instant>,
}

impl FundsReclaimer {
    pub fn get_next_deadline(&self) -> Option<Instant> {
        let payments = self.waiting_payments.values();
        let deadlines = payments.flat_map(|it| {
            [it.echo_deadline, it.closed.as_ref().map(|(_, end)| *end), Some(it.get_wait_end())]
        });
        let checks =
            self.peer_checks.values().chain(self.stall_checks.values().map(|it| &it.search));
        deadlines.flatten().chain(checks.map(|check| check.due_at)).min()
    }

    /// Forgets `payment` once it is no longer pending.
    pub fn handle_payment_status(&mut self, payment: &Payment) {
        if payment.status != PaymentStatus::Pending {
            self.waiting_payments.remove(&payment.order.id);
            self.searches.remove(&payment.order.id);
            self.peer_checks.remove(&payment.order.id);
            self.stall_checks.remove(&payment.order.id);
            self.late_releases.remove(&payment.order.id);
        }
    }

    /// The request of the payment `id`, at most once.
    pub fn take_search_request(&mut self, id: PaymentId) -> Option<RouteRequest> {
        self.searches.get_mut(&id)?.take()
    }

    pub fn handle_echo_reply(&mut self, target: EchoTarget) {
        if let Some(echo) = self.echoes.get_mut(&target) {
            echo.is_answered = true;
        }
    }

    /// Requests an echo of `target`, unless one is recent.
    fn start_echo(&mut self, now: Instant, target: EchoTarget) {
        let is_due = self.echoes.get(&target).is_none_or(|it| it.sent_at + ECHO_TIMEOUT <= now);
        if is_due {
            self.echoes.insert(target, Echo { sent_at: now, is_answered: false });
            self.due_echoes.push(target);
        }
    }

    /// Whether both `payee` and the path of the reservation `id` have answered.
    fn has_answers(&self, payee: Address, id: ReservationId) -> bool {
        [EchoTarget::Payee(payee), EchoTarget::Path(id)]
            .iter()
            .all(|target| self.echoes.get(target).is_some_and(|echo| echo.is_answered))
    }

    /// Starts the search of the payment `id`, after taking back reserved money if it needs that.
    pub fn start_funded_search(
        &mut self,
        context: &mut ReleaseContext,
        now: Now,
        store: &dyn Store,
        id: PaymentId,
        request: RouteRequest,
        filter: ChannelFilter,
    ) {
        if context.engine.iter_reservations().next().is_none() {
            return context.pathfinder.start_search(
                &context.node.peers,
                SearchSubject::Payment(id),
                &request,
            );
        }
        self.peer_checks.remove(&id);
        self.stall_checks.remove(&id);
        if self.waiting_payments.is_empty() {
            let is_awaited = self.peer_checks.values().any(|check| check.awaits_echoes)
                || self.stall_checks.values().any(StallCheck::awaits_echoes);
            self.echoes.retain(|_, it| is_awaited && now.monotonic < it.sent_at + ECHO_TIMEOUT);
        }
        let mut payment = WaitingPayment { request, filter, echo_deadline: None, closed: None };
        payment.echo_deadline = Some(payment.compute_step_deadline(now.monotonic));
        self.waiting_payments.insert(id, payment);
        self.resume_waiting_payments(context, now, store);
    }

    /// Starts the search of each waiting payment that has its money, or cannot get it in time.
    pub fn resume_waiting_payments(
        &mut self,
        context: &mut ReleaseContext,
        now: Now,
        store: &dyn Store,
    ) {
        self.run_peer_checks(context, now);
        self.run_stall_checks(context, now, store);
        if self.waiting_payments.is_empty() {
            return;
        }
        let (mut funds, mut earlier_amount) =
            (measure_funds(context.engine, context.reservations, now), Amount::ZERO);
        for (id, mut payment) in std::mem::take(&mut self.waiting_payments) {
            let amount = [earlier_amount, payment.request.amount].into_iter().sum();
            let has_time = now.monotonic < payment.get_wait_end();
            if has_time && self.has_aborted_parts(context.engine, store, id) {
                payment.echo_deadline = Some(
                    payment
                        .compute_step_deadline(now.monotonic)
                        .max(now.monotonic + MIN_ECHO_TIMEOUT),
                );
                self.waiting_payments.insert(id, payment);
                continue;
            }
            if let Some(deadline) = payment.echo_deadline.filter(|_| has_time)
                && let Some(ids) =
                    self.select_release(context, now.monotonic, &funds, &payment, amount, deadline)
            {
                payment.echo_deadline = None;
                if !ids.is_empty() {
                    payment.closed =
                        Some((ids.clone(), payment.compute_step_deadline(now.monotonic)));
                    Self::release_reservations(context, id, ids);
                    funds = measure_funds(context.engine, context.reservations, now);
                }
            }
            let is_covered = amount
                <= funds.sum_expected_balance(|view| may_return_money(context.node.peers, view));
            if is_covered || payment.echo_deadline.is_some() {
                earlier_amount = amount;
            }
            payment.closed.take_if(|(ids, end)| {
                *end <= now.monotonic || !funds.reservations.iter().any(|it| ids.contains(&it.id))
            });
            let awaits_money = payment.closed.is_some() || is_covered && funds.balance < amount;
            if has_time && (payment.echo_deadline.is_some() || awaits_money) {
                self.waiting_payments.insert(id, payment);
                continue;
            }
            // The router hears of a new balance only after its commit.
            for channel in context.engine.iter_channels().filter(ChannelView::is_usable) {
                context.pathfinder.update_channel(
                    now.monotonic,
                    channel.peer.to_address(),
                    &channel,
                );
            }
            context.pathfinder.start_search(
                &context.node.peers,
                SearchSubject::Payment(id),
                &payment.request,
            );
            if has_time && funds.channel_balances.len() > 1 {
                self.peer_checks.insert(id, PeerCheck::new(now.monotonic, &payment));
                self.stall_checks.insert(id, StallCheck::new(now.monotonic, &payment));
            }
            self.searches.entry(id).or_insert(Some(payment.request));
        }
    }

    /// Whether a failed search of the waiting payment `id` has left locks, whose refund its release counts on.
    fn has_aborted_parts(&self, engine: &Engine, store: &dyn Store, id: PaymentId) -> bool {
        self.searches.contains_key(&id) && has_locks(engine, store, id)
    }

    /// The reservations that fund `payment`, which needs `amount` with the payments before it.
    /// `None` while echoes are awaited, which is at most until `echo_deadline`.
    fn select_release(
        &mut self,
        context: &mut ReleaseContext,
        now: Instant,
        funds: &Funds,
        WaitingPayment { request, filter, .. }: &WaitingPayment,
        amount: Amount,
        echo_deadline: Instant,
    ) -> Option<Vec<ReservationId>> {
        let needed = compute_needed_range(amount, request.max_fee);
        let (policy, peers) = (&context.driver.policy, context.node.peers);
        let live_balance = sum_live_balance(context.engine, peers, funds, *filter);
        let best_ids =
            policy.plan_release(funds, live_balance, needed, |view| may_return_money(peers, view));
        let ids = policy.plan_release(funds, live_balance, needed, |view| {
            self.has_answers(request.payee.to_address(), view.id)
        });
        let resuming =
            context.engine.iter_channels().filter(|it| it.phase == ChannelPhase::Resuming);
        let awaits_resume =
            resuming.map(|it| it.own_balance).chain([live_balance]).sum::<Amount>() >= needed.1;
        if best_ids.is_empty() || ids == best_ids && !awaits_resume || echo_deadline <= now {
            return Some(ids);
        }
        self.send_echo_requests(peers, funds, request.payee.to_address());
        None
    }

    /// Requests the due echoes of `payee` and along the paths of the reclaimable reservations.
    fn send_echo_requests(&mut self, peers: PeerView, funds: &Funds, payee: Address) {
        self.start_echo(peers.now, EchoTarget::Payee(payee));
        for view in funds.iter_reclaimable().filter(|view| may_return_money(peers, view)) {
            self.start_echo(peers.now, EchoTarget::Path(view.id));
        }
    }

    /// Closes the reservations `ids` for the payment `payment_id`, unless they are closing already.
    fn release_reservations(
        context: &mut ReleaseContext,
        payment_id: PaymentId,
        ids: Vec<ReservationId>,
    ) {
        context.driver.reclaim_reservations(
            context.engine,
            context.reservations,
            context.node,
            payment_id,
            ids,
        );
    }

    /// Takes the echo requests that the node must send.
    pub fn take_echo_targets(&mut self) -> Vec<EchoTarget> {
        std::mem::take(&mut self.due_echoes)
    }
}

/// Computes what the [`FundsReclaimer`] would take back, without changing anything.
pub(crate) struct ReleaseEstimator<'a> {
    pub own_address: Address,
    pub engine: &'a Engine,
    pub peers: PeerView<'a>,
    pub policy: &'a ReservationPolicy,
    pub reservations: &'a Reservations,
}

impl ReleaseEstimator<'_> {
    /// The reservations along whose paths a payment that needs money would send echo requests.
    pub fn list_echo_paths(&self, now: Now) -> Vec<ReservationId> {
        let funds = measure_funds(self.engine, self.reservations, now);
        let views = funds.iter_reclaimable().filter(|view| may_return_money(self.peers, view));
        views.map(|view| view.id).collect()
    }

    fn is_releasable(&self, view: &ReservationView) -> bool {
        may_return_money(self.peers, view) && !self.peers.is_path_unresponsive(view.id)
    }

    /// Whether the channels in reach hold less than `missing`, and `request` has time for a release.
    pub fn is_release_due(&self, now: Now, request: &RouteRequest, missing: Amount) -> bool {
        now.monotonic + RELEASE_WAIT_MARGIN < request.deadline
            && self.sum_balances(now, ChannelFilter::All) < missing
    }

    pub fn sum_balances(&self, now: Now, filter: ChannelFilter) -> Amount {
        let funds = measure_funds(self.engine, self.reservations, now);
        sum_live_balance(self.engine, self.peers, &funds, filter)
    }

    /// What `request` would take back for `amount` with [`ChannelFilter::FirstHops`], if that differs
    /// from its first release and it has the time.
    pub fn predict_fallback_release(
        &self,
        now: Now,
        request: &RouteRequest,
        amount: Amount,
    ) -> Option<BTreeMap<[Address; 2], Amount>> {
        let [first, fallback] = [ChannelFilter::All, ChannelFilter::FirstHops]
            .map(|filter| self.predict_filtered_release(now, amount, request.max_fee, filter));
        let has_time = now.monotonic + RELEASE_WAIT_MARGIN < request.deadline;
        (has_time && !fallback.is_empty() && fallback != first).then_some(fallback)
    }

    /// What a payment of `amount` would first take back from reservations, by hop.
    pub fn predict_release(
        &self,
        now: Now,
        amount: Amount,
        max_fee: Amount,
    ) -> BTreeMap<[Address; 2], Amount> {
        self.predict_filtered_release(now, amount, max_fee, ChannelFilter::All)
    }

    fn predict_filtered_release(
        &self,
        now: Now,
        amount: Amount,
        max_fee: Amount,
        filter: ChannelFilter,
    ) -> BTreeMap<[Address; 2], Amount> {
        let funds = measure_funds(self.engine, self.reservations, now);
        let live_balance = sum_live_balance(self.engine, self.peers, &funds, filter);
        self.predict_release_above(&funds, live_balance, compute_needed_range(amount, max_fee))
    }

    /// What a payment of `amount` would take back if it counted only the channels of `heard_peers`.
    pub fn predict_release_without_silent_peers(
        &self,
        now: Now,
        (amount, max_fee): (Amount, Amount),
        heard_peers: &[Address],
    ) -> BTreeMap<[Address; 2], Amount> {
        let mut funds = measure_funds(self.engine, self.reservations, now);
        let channels = heard_peers.iter().filter_map(|peer| self.engine.get_channel_with(*peer));
        funds.balance = channels.map(|channel| channel.own_balance).sum();
        let needed = compute_needed_range(amount, max_fee);
        self.predict_release_above(&funds, funds.balance, needed)
    }

    /// The money on each hop of the reservations that raise `live_balance` to `needed`.
    fn predict_release_above(
        &self,
        funds: &Funds,
        live_balance: Amount,
        needed: (Amount, Amount),
    ) -> BTreeMap<[Address; 2], Amount> {
        let ids =
            self.policy.plan_release(funds, live_balance, needed, |view| self.is_releasable(view));
        let mut released = BTreeMap::new();
        for view in &funds.reservations {
            let is_returning = view.phase == ReservationPhase::Closing && self.is_releasable(view);
            if let Some(path) =
                view.path.as_ref().filter(|_| is_returning || ids.contains(&view.id))
            {
                let senders = std::iter::once(self.own_address).chain(path.nodes.clone());
                let relay_fees = self.policy.get_relay_fees(view.id);
                for (index, (sender, receiver)) in senders.zip(&path.nodes).enumerate() {
                    let amount = view.compute_unspent_with_fee(match index {
                        0 => path.fee,
                        _ => relay_fees.iter().skip(index).copied().sum(),
                    });
                    released.entry([sender, *receiver]).or_insert(Amount::ZERO).0 += amount.0;
                }
            }
        }
        released
    }

    /// The payee of each reservation that a payment can close now, and what that would return.
    pub fn list_releasable_funds(&self, now: Now) -> Vec<(NodeKey, Amount)> {
        let funds = measure_funds(self.engine, self.reservations, now);
        let views = funds.iter_automatic().filter(|it| self.is_releasable(it));
        views.map(|view| (view.peer, view.compute_unspent())).collect()
    }

    pub fn sum_releasable_funds(&self, now: Now) -> Amount {
        self.list_releasable_funds(now).into_iter().map(|(_, amount)| amount).sum()
    }
}

/// The least and the most that a payment of `amount` takes back, with its fees. A quote lowers the
/// `max_fee` of its payment, which must still close the reservations that the quote counted on.
fn compute_needed_range(amount: Amount, max_fee: Amount) -> (Amount, Amount) {
    (amount, amount.saturating_add(max_fee.max(get_fee_limit(amount, None))))
}

fn has_locks(engine: &Engine, store: &dyn Store, id: PaymentId) -> bool {
    (engine.get_payment(store, id).ok().flatten())
        .is_some_and(|payment| engine.sum_locked_funds(&payment) > Amount::ZERO)
}

fn is_first_hop(channel: &ChannelView, view: &ReservationView) -> bool {
    view.path.as_ref().is_some_and(|path| path.nodes[0] == channel.peer.to_address())
}

/// The balance of the open channels that pass `filter`, and whose peers have a live path.
fn sum_live_balance(
    engine: &Engine,
    peers: PeerView,
    funds: &Funds,
    filter: ChannelFilter,
) -> Amount {
    let channels = engine.iter_channels().filter(|channel| {
        channel.phase == ChannelPhase::Open
            && peers.has_live_path(channel.peer.to_address())
            && (filter == ChannelFilter::All
                || funds.iter_reclaimable().any(|view| is_first_hop(channel, view)))
    });
    channels.map(|channel| channel.own_balance).sum()
}

/// Whether `view` has a funding lock, and its first hop and its payee may be in reach.
fn may_return_money(peers: PeerView, view: &ReservationView) -> bool {
    view.path.as_ref().is_some_and(|path| {
        peers.has_internet_link(path.nodes[0])
            || peers.is_in_reach(path.nodes[0]) && peers.is_in_reach(view.peer.to_address())
    })
}
