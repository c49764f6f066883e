//! The promises, as checks on a [`World`]. They judge only honest nodes, and by what clients were
//! shown and where the money is.

use meshpay_protocol::ledger::LedgerStatus;
use meshpay_protocol::limits::{CLAIM_PERIOD, OFF_LEDGER_MARGIN};
use meshpay_protocol::{ChannelPhase, ChannelView, HistoryState, InvoiceStatus, ReleaseCause};

use super::payments::ObservedPayment;
use super::{DAY, FEE, HOLD_DURATION, NodeIndex, PaymentIndex, Status, TIMEOUT, World};

/// Sync intervals after which every dispute has ended and every claim has expired.
const HEALING_INTERVAL_COUNT: usize = 6;

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// A payment was shown as failed or not found, and also as saved or paid.
    FailedButPaid(PaymentIndex),
    /// A payment, its invoice or its series (S11) was paid more than once.
    PaidTwice(PaymentIndex),
    /// A payment was shown as saved, and its honest payee never showed it as paid.
    SavedButUnpaid(PaymentIndex),
    /// A committed payment failed, although all are honest and its payer kept its disk.
    CommittedButUnpaid(PaymentIndex),
    /// An honest node refused an honest payer's lock for its date, within a week of a ledger sync.
    RefusedByClock(PaymentIndex),
    /// An invoice of this node was shown as expired or cancelled, and also as paid. Or its status
    /// is still `checking` after healing, or is unknown although the node lost nothing.
    WrongInvoiceStatus(NodeIndex),
    /// A node that kept its disk says that it has lost history, or cannot tell after healing.
    WrongHistoryState(NodeIndex),
    /// The payee of a split payment kept its disk, and took only some of its parts.
    PartlyPaid(PaymentIndex),
    /// A payment is pending after its deadline.
    PastDeadline(PaymentIndex),
    /// A payment between honest nodes is not final after healing.
    Undecided(PaymentIndex),
    /// The channels of an open reservation do not catch up with its payments.
    NotRedeemed(super::ReservationIndex),
    /// The ends of a channel differ by more than one pending state, or differ after healing.
    Diverged([NodeIndex; 2]),
    /// A channel's total or the ledger's supply changed.
    TotalChanged,
    /// The ledger has moved more of this node's money into a channel than its client asked for.
    UnrequestedRefill(NodeIndex),
    /// The ledger has applied a refill that this node shows as refused.
    RefusedButRefilled(NodeIndex),
    /// A channel has a lock or a pending list after healing, or is not usable.
    Wedged([NodeIndex; 2]),
    /// A lock waits for a close, although the nodes reach each other or the ledger.
    HeldUp([NodeIndex; 2]),
    /// Both ends reach the ledger, and it has not paid their closing channel out.
    NotPaidOut([NodeIndex; 2]),
    /// The nodes keep answering each other, or keep changing, without end.
    Livelock,
    /// A node's money changed by `gain`, which the payments that it showed do not explain.
    WrongBalance { node: NodeIndex, gain: i64 },
    /// A node whose wall clock is right has taken another time from a view.
    WrongTime(NodeIndex),
    /// A node has pinned the key of a gateway as its ledger's.
    WrongLedger(NodeIndex),
    /// A node reports that the ledger has lost records, although it has not.
    LedgerTakenForOld(NodeIndex),
    /// What a node says it owns has changed by `gain`, which the payments so far do not explain.
    WrongHoldings { node: NodeIndex, gain: i64 },
}

pub(super) fn require(condition: bool, violation: Violation) -> Result<(), Violation> {
    if condition { Ok(()) } else { Err(violation) }
}

impl World {
    /// Checks what must hold now, and what must hold if the world heals now with every message in
    /// flight lost.
    pub fn check_promises(&self) -> Result<(), Violation> {
        self.gateway_violation.map_or(Ok(()), Err)?;
        let arguments = (&self.hosts, &self.ledger, self.elapsed, &self.observations);
        self.environment.0.verdicts.get_or_compute(&arguments, || {
            let mut world = self.clone();
            world.drop_packets();
            world.check_prompt_closes()?;
            world.heal()
        })
    }

    /// Ends all faults and checks every promise. The honest nodes exchange messages, deadlines pass
    /// and clients repeat their requests; dishonest nodes stay silent. Only if a node is dishonest
    /// or a channel is closing, or due to close by L4, does the ledger take part.
    pub fn heal(&mut self) -> Result<(), Violation> {
        self.check_invariants()?;
        // A loss of money shows in the holdings too, and is the more telling violation.
        let holdings_verdict = self.check_holdings();
        self.check_repeats_while_cut_off()?;
        // A payee waits for the secret only for the grace period (P11).
        let are_secrets_in_time = self.elapsed < HOLD_DURATION;
        for node in self.iter_nodes() {
            self.set_stalled(node, false);
        }
        self.complete_recovery();
        self.run_honest_nodes()?;
        self.advance_time(TIMEOUT);
        for payment in self.iter_payments() {
            require(
                self.get_status(payment) != Some(Status::Pending),
                Violation::PastDeadline(payment),
            )?;
            self.request_payment(payment, true);
        }
        self.run_honest_nodes()?;
        self.heal_reservations()?;
        if self.needs_ledger() {
            self.settle_on_ledger()?;
        } else {
            self.complete_channel_lists()?;
        }
        self.complete_refills()?;
        self.check_invariants()?;
        self.check_outcomes(are_secrets_in_time)?;
        holdings_verdict.and_then(|()| self.check_holdings())
    }

    /// Heals, and returns each node's gain in cents. Panics if a promise is broken.
    #[track_caller]
    pub fn assert_heals(&mut self) -> Vec<i64> {
        if let Err(violation) = self.heal() {
            panic!("{violation:?}\n{self:?}");
        }
        self.iter_nodes().map(|node| self.compute_gain(node)).collect()
    }

    /// The money in the account and the channels of `node`, less its funding and its open locks.
    pub fn compute_gain(&self, node: NodeIndex) -> i64 {
        let is_funded = |channel: &ChannelView| {
            !matches!(self.ledger.get_status(channel.id), Some(LedgerStatus::Closed(_)))
        };
        let channels = self.get_engine(node).iter_channels().filter(is_funded);
        let in_channels: u64 = channels.map(|channel| channel.own_balance.0).sum();
        let in_account = self.ledger.get_balance(&self.get_identity(node).key()).0;
        (in_channels + in_account) as i64 - self.hosts[node].funding as i64
    }

    pub(super) fn run_honest_nodes(&mut self) -> Result<(), Violation> {
        let is_honest: Vec<_> = self.iter_nodes().map(|node| self.is_honest(node)).collect();
        self.run_until_stable(|packet| is_honest[packet.sender] && is_honest[packet.receiver])
    }

    pub(super) fn are_all_honest(&self) -> bool {
        self.iter_nodes().all(|node| self.is_honest(node))
    }

    /// Each honest node, with each of its channels and that channel's peer.
    pub(super) fn iter_honest_ends(&self) -> impl Iterator<Item = ([NodeIndex; 2], ChannelView)> {
        self.iter_nodes().filter(|node| self.is_honest(*node)).flat_map(move |node| {
            let channels = self.get_engine(node).iter_channels();
            channels.map(move |channel| ([node, self.find_node(&channel.peer)], channel))
        })
    }

    pub(super) fn needs_ledger(&self) -> bool {
        let is_closing = |channel: ChannelView| {
            !matches!(channel.phase, ChannelPhase::Open | ChannelPhase::Resuming)
                || self.ledger.get_status(channel.id) != Some(LedgerStatus::Open)
                || channel.funding.lock_count > 0 && self.elapsed > CLAIM_PERIOD - OFF_LEDGER_MARGIN
                || channel
                    .locks
                    .iter()
                    .any(|lock| lock.deadline + CLAIM_PERIOD <= self.get_time() + OFF_LEDGER_MARGIN)
        };
        !self.are_all_honest() || self.iter_honest_ends().any(|(_, channel)| is_closing(channel))
    }

    /// A node with an old channel list learns of an idle channel only from the ledger. No lock may
    /// wait for that (S9).
    fn complete_channel_lists(&mut self) -> Result<(), Violation> {
        let mut engines = self.iter_nodes().map(|node| self.get_engine(node));
        let mut is_complete = !engines
            .any(|it| it.is_restored() && it.get_history_state() == HistoryState::Unverified);
        for (ends, channel) in self.iter_honest_ends() {
            require(channel.locks.is_empty(), Violation::Wedged(ends))?;
            is_complete &= self.get_engine(ends[1]).get_channel_state(channel.id).is_some();
        }
        if !is_complete {
            self.sync_with_honest_nodes();
            self.run_honest_nodes()?;
        }
        Ok(())
    }

    /// The nodes close by their own rules first. Then they close what they still have with
    /// dishonest peers, so that only the ledger's payouts count.
    pub(super) fn settle_on_ledger(&mut self) -> Result<(), Violation> {
        for _ in 0..HEALING_INTERVAL_COUNT {
            self.complete_recovery();
            self.sync_with_honest_nodes();
            self.run_honest_nodes()?;
            self.pass_sync_interval();
            self.run_honest_nodes()?;
        }
        let ends: Vec<_> = self.iter_honest_ends().map(|(ends, _)| ends).collect();
        for [node, peer] in ends {
            if !self.is_honest(peer) {
                self.close_channel(node, peer, true);
            }
        }
        for _ in 0..2 {
            self.pass_sync_interval();
            self.complete_recovery();
        }
        self.run_honest_nodes()
    }

    /// The honest funder and the honest hub of each hub channel that both have.
    pub(super) fn list_hub_ends(&self) -> Vec<[NodeIndex; 2]> {
        let ends = self.observations.reservation_paths.iter().map(|it| [it[0], it[it.len() - 1]]);
        let find_condition = |node, peer| {
            self.find_hub_condition(node, peer).filter(|_| self.is_honest(node)).map(|it| *it)
        };
        // A pair can have several hub channels, and each end finds another one first.
        let is_shared = |&[funder, hub]: &[NodeIndex; 2]| {
            find_condition(funder, hub).is_some_and(|it| Some(it) == find_condition(hub, funder))
        };
        ends.filter(is_shared).collect()
    }

    /// What must hold in every state.
    pub(crate) fn check_invariants(&self) -> Result<(), Violation> {
        self.gateway_violation.map_or(Ok(()), Err)?;
        require(self.ledger.audit().is_balanced(), Violation::TotalChanged)?;
        for (index, payment) in self.observations.payments.iter().enumerate() {
            let sale_count = self.count_sales(index);
            let is_paid = sale_count > 0 || payment.shown.contains(&Status::Saved);
            let is_failed = payment.shown.contains(&Status::Failed) || payment.was_not_found;
            require(!(is_paid && is_failed), Violation::FailedButPaid(index))?;
            let is_refused_by_clock = payment.causes.contains(&ReleaseCause::DeadlineTooFar);
            let is_excused = self.elapsed > 7 * DAY || !self.are_all_honest();
            require(!is_refused_by_clock || is_excused, Violation::RefusedByClock(index))?;
            let invoice = payment.order.invoice_id;
            let sales = self.observations.sales.values();
            let invoice_sales =
                sales.filter(|terms| invoice.is_some() && terms.invoice_id == invoice);
            let sale = (self.get_identity(payment.payer).key(), self.find_original(invoice));
            let own_sales = (self.observations.sales.values()).filter(|it| {
                invoice.is_some() && (it.payer, self.find_original(it.invoice_id)) == sale
            });
            let series_count = if payment.is_in_series() { self.count_paid_in_series() } else { 0 };
            let max_count =
                sale_count.max(invoice_sales.count()).max(own_sales.count()).max(series_count);
            require(max_count <= 1, Violation::PaidTwice(index))?;
        }
        self.check_unpaid_invoices()?;
        for ends in self.list_hub_ends() {
            let [own, other] =
                [ends, [ends[1], ends[0]]].map(|[node, peer]| self.get_state(node, peer).0);
            let is_intact = ends.iter().all(|node| !self.hosts[*node].has_lost_disk);
            let is_near = own == other || own.version.abs_diff(other.version) == 1;
            require(is_near || !is_intact, Violation::Diverged(ends))?;
        }
        for (ends, channel) in self.iter_honest_ends() {
            let [own, other] = ends.map(|node| self.get_engine(node).get_channel_state(channel.id));
            let own = own.expect("the node listed the channel");
            self.check_total(ends, &channel)?;
            let is_intact =
                |node: &NodeIndex| self.is_honest(*node) && !self.hosts[*node].has_lost_disk;
            if let Some(other) = other.filter(|_| ends.iter().all(is_intact)) {
                require(
                    own == other || own.version.abs_diff(other.version) == 1,
                    Violation::Diverged(ends),
                )?;
            }
        }
        Ok(())
    }

    /// Checks that no invoice was shown as unpaid and as paid.
    pub(super) fn check_unpaid_invoices(&self) -> Result<(), Violation> {
        for (node, id) in &self.observations.unpaid_invoices {
            let is_paid = self.observations.sales.values().any(|it| it.invoice_id == Some(*id));
            require(!is_paid, Violation::WrongInvoiceStatus(*node))?;
        }
        Ok(())
    }

    /// What must hold after healing.
    fn check_outcomes(&self, are_secrets_in_time: bool) -> Result<(), Violation> {
        for (ends, channel) in self.iter_honest_ends() {
            let is_open = channel.phase == ChannelPhase::Open;
            let is_closed = matches!(channel.phase, ChannelPhase::Closed { .. });
            let is_idle =
                channel.locks.is_empty() && channel.funding.lock_count == 0 && !channel.is_pending;
            require(is_idle && (is_open || is_closed), Violation::Wedged(ends))?;
            let [own, other] = ends.map(|node| self.get_engine(node).get_channel_state(channel.id));
            require(is_closed || own == other, Violation::Diverged(ends))?;
        }
        for node in self.iter_nodes().filter(|node| self.is_honest(*node)) {
            self.check_balance(node)?;
            self.check_invoice(node)?;
            self.check_history_state(node)?;
        }
        let mut payments = self.observations.payments.iter().enumerate();
        payments.try_for_each(|(index, payment)| {
            self.check_payment(index, payment, are_secrets_in_time)
        })
    }

    fn check_invoice(&self, node: NodeIndex) -> Result<(), Violation> {
        let status = self.get_newest_invoice(node).and_then(|id| self.get_invoice_status(node, id));
        // A restarted payee cannot tell its store from an old one if a funder has lost its own (V15h).
        let has_lost_funder = (self.observations.reservation_paths.iter())
            .any(|path| path.last() == Some(&node) && self.hosts[path[0]].has_lost_disk);
        let may_have_lost_history =
            self.hosts[node].has_lost_disk || has_lost_funder || self.needs_ledger();
        let is_expected = match status {
            Some(InvoiceStatus::Checking) => false,
            Some(InvoiceStatus::Unknown) => may_have_lost_history,
            _ => true,
        };
        require(is_expected, Violation::WrongInvoiceStatus(node))
    }

    fn check_payment(
        &self,
        index: PaymentIndex,
        payment: &ObservedPayment,
        are_secrets_in_time: bool,
    ) -> Result<(), Violation> {
        let is_payee_intact =
            self.is_honest(payment.payee) && !self.hosts[payment.payee].has_lost_disk;
        if payment.is_split && is_payee_intact && self.observations.payments.len() == 1 {
            let shortfall = 1..payment.order.amount.0 as i64;
            let is_partial = shortfall.contains(&self.compute_gain(payment.payee));
            require(!is_partial, Violation::PartlyPaid(index))?;
        }
        if !self.is_honest(payment.payer) || !self.is_honest(payment.payee) {
            return Ok(());
        }
        let status = self.get_status(index);
        let is_final = matches!(status, Some(Status::Saved | Status::Failed));
        // A payer starts no second payment of an invoice (P13).
        let is_refused = status.is_none()
            && self.count_sales(index) == 0
            && self.observations.payments.iter().any(|other| {
                other.order.id != payment.order.id
                    && other.order.invoice_id.is_some()
                    && (other.payer, self.find_original(other.order.invoice_id))
                        == (payment.payer, self.find_original(payment.order.invoice_id))
            });
        require(is_final || is_refused, Violation::Undecided(index))?;
        let is_paid = self.count_sales(index) > 0 || self.is_paid_unseen(index);
        require(
            is_paid || !payment.shown.contains(&Status::Saved),
            Violation::SavedButUnpaid(index),
        )?;
        let must_be_paid = payment.shown.contains(&Status::Committed)
            && self.are_all_honest()
            && !self.hosts[payment.payer].has_lost_disk
            && (are_secrets_in_time || payment.is_virtual)
            && !self
                .observations
                .cancelled_invoices
                .iter()
                .any(|id| payment.order.invoice_id == Some(*id));
        let is_series_paid = payment.is_in_series() && self.count_paid_in_series() > 0;
        require(is_paid || is_series_paid || !must_be_paid, Violation::CommittedButUnpaid(index))
    }

    /// Whether the payment is saved, and its payee cannot show that: it lost its disk, and with it
    /// the settlement of one part, and so did the payer, which held the other copy (M4).
    /// [`check_balance`](Self::check_balance) still expects the money.
    fn is_paid_unseen(&self, index: PaymentIndex) -> bool {
        let payment = &self.observations.payments[index];
        payment.is_split
            && payment.shown.contains(&Status::Saved)
            && self.hosts[payment.payee].has_lost_disk
            && self.hosts[payment.payer].has_lost_disk
            && self.count_sales(index) == 0
    }

    /// A node has at least what its sales and saved payments explain. If all are honest it also has
    /// no more than that and its relay fees.
    fn check_balance(&self, node: NodeIndex) -> Result<(), Violation> {
        let key = self.get_identity(node).key();
        let sales = self.observations.sales.values().filter(|terms| terms.payee == key);
        let mut min_gain = sales.map(|terms| terms.amount.0 as i64).sum::<i64>();
        for (index, payment) in self.observations.payments.iter().enumerate() {
            if payment.payee == node && self.is_paid_unseen(index) {
                min_gain += payment.order.amount.0 as i64;
            }
        }
        let mut max_gain = min_gain;
        for payment in &self.observations.payments {
            match payment.shown.contains(&Status::Saved) {
                true if payment.payer == node => {
                    min_gain -= (payment.order.amount.0 + payment.max_fee) as i64;
                    max_gain -= payment.order.amount.0 as i64;
                }
                true => max_gain += (FEE * payment.max_fee) as i64,
                false => {}
            }
        }
        let gain = self.compute_gain(node);
        let is_explained = gain >= min_gain && (gain <= max_gain || !self.are_all_honest());
        require(is_explained, Violation::WrongBalance { node, gain })
    }
}
