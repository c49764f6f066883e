//! The clients: what they ask of their nodes, and everything that they are ever shown.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meshpay_protocol::{
    Amount, Effect, IdUse, InvoiceId, InvoiceStatus, Order, PaymentId, PaymentStatus, ReleaseCause,
    RouteHop, Terms,
};

use super::{FEE, NodeIndex, TIMEOUT, World};
use crate::node::Input;

/// A payment's position among those of a [`World`].
pub type PaymentIndex = usize;

/// A payment's status without its details.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Status {
    Pending,
    Recovering,
    Committed,
    Saved,
    Failed,
    Unknown,
}

impl From<&PaymentStatus> for Status {
    fn from(status: &PaymentStatus) -> Self {
        match status {
            PaymentStatus::Pending => Self::Pending,
            PaymentStatus::Recovering => Self::Recovering,
            PaymentStatus::Committed { .. } => Self::Committed,
            PaymentStatus::Saved { .. } => Self::Saved,
            PaymentStatus::Failed(..) => Self::Failed,
            PaymentStatus::Unknown => Self::Unknown,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct ObservedPayment {
    pub payer: NodeIndex,
    pub payee: NodeIndex,
    pub order: Order,
    /// The fee of its longest route.
    pub max_fee: u64,
    /// Whether it has parts. `max_fee` is then the sum of their fees.
    pub is_split: bool,
    /// Each of `Committed`, `Saved` and `Failed` that any boot of the payer showed.
    pub shown: BTreeSet<Status>,
    /// Whether the payer has denied it since the last request that may start it.
    pub was_not_found: bool,
    /// Whether its commit was a voucher.
    pub is_virtual: bool,
    /// Why its attempts failed.
    pub causes: Vec<ReleaseCause>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Observations {
    /// Whether a disk image may lack a channel of which no older peer has heard.
    pub has_hidden_channel: bool,
    pub payments: Vec<ObservedPayment>,
    /// From the funder to the beneficiary.
    pub reservation_paths: Vec<Vec<NodeIndex>>,
    /// The terms that a payee showed as paid, by their hash. They include forged payments.
    pub sales: BTreeMap<[u8; 32], Terms>,
    /// The invoices that a payee showed as expired or cancelled.
    pub unpaid_invoices: BTreeSet<(NodeIndex, InvoiceId)>,
    /// The invoices that a client asked to cancel.
    pub cancelled_invoices: BTreeSet<InvoiceId>,
    /// The original that each replacement invoice names.
    pub originals: BTreeMap<InvoiceId, InvoiceId>,
}

/// The first id of the series of [`World::start_series_payment`]. No other payment has its prefix.
const SERIES_ID: PaymentId = PaymentId([u8::MAX; 16]);

impl ObservedPayment {
    pub fn is_in_series(&self) -> bool {
        self.order.id.to_retry(1) == SERIES_ID.to_retry(1)
    }
}

impl World {
    /// Creates an invoice at `payee`.
    pub fn create_invoice(&mut self, payee: NodeIndex, cents: u64) -> InvoiceId {
        self.create_invoice_for(payee, cents, TIMEOUT)
    }

    /// Creates an invoice at `payee` that is open for `lifetime`.
    pub fn create_invoice_for(
        &mut self,
        payee: NodeIndex,
        cents: u64,
        lifetime: Duration,
    ) -> InvoiceId {
        self.apply_input(payee, Input::CreateInvoice(Amount(cents), lifetime));
        self.get_newest_invoice(payee).expect("the invoice was just created")
    }

    /// Makes `payee` replace its invoice `id` of `cents`. Returns the invoice that its till shows then.
    pub fn replace_invoice(&mut self, payee: NodeIndex, id: InvoiceId, cents: u64) -> InvoiceId {
        self.apply_input(payee, Input::ReplaceInvoice(id, Amount(cents)));
        let (shown, node) = (self.get_newest_invoice(payee).unwrap(), &self.hosts[payee].node);
        if let Some(original) =
            node.engine.get_invoice_links(&node.disk.store, shown).unwrap().original
        {
            self.observations.edit(|all| all.originals.insert(shown, original));
        }
        shown
    }

    /// The first invoice of the sale of `invoice`.
    pub(super) fn find_original(&self, invoice: Option<InvoiceId>) -> Option<InvoiceId> {
        invoice.map(|id| *self.observations.originals.get(&id).unwrap_or(&id))
    }

    /// Cancels the invoice `id` of `payee`.
    pub fn cancel_invoice(&mut self, payee: NodeIndex, id: InvoiceId) {
        self.observations.edit(|observations| observations.cancelled_invoices.insert(id));
        self.apply_input(payee, Input::CancelInvoice(id));
    }

    /// The status of invoice `id` in the current boot of `payee`, if that has a record of it.
    pub fn get_invoice_status(&self, payee: NodeIndex, id: InvoiceId) -> Option<InvoiceStatus> {
        self.hosts[payee].node.get_invoice_status(self.read_clocks(payee), id)
    }

    /// The last invoice that any boot of `payee` created.
    pub fn get_newest_invoice(&self, payee: NodeIndex) -> Option<InvoiceId> {
        self.hosts[payee].node.newest_invoice
    }

    /// All payment indices.
    pub fn iter_payments(&self) -> std::ops::Range<PaymentIndex> {
        0..self.observations.payments.len()
    }

    /// Whether an honest node has shown a payment as paid or saved, or has earned a fee.
    pub fn has_paid_lock(&self) -> bool {
        !self.observations.sales.is_empty()
            || self.was_shown(0, Status::Saved)
            || self.iter_nodes().any(|node| self.is_honest(node) && self.compute_gain(node) > 0)
    }

    /// Starts a payment without an attempt.
    pub fn start_payment(
        &mut self,
        ends: [NodeIndex; 2],
        cents: u64,
        invoice_id: Option<InvoiceId>,
    ) -> PaymentIndex {
        let id = PaymentId((self.observations.payments.len() as u128).to_be_bytes());
        self.start_payment_with_id(id, ends, cents, invoice_id)
    }

    /// Starts the payment that a batch row derives after `failure_count` failures (S11), without an attempt.
    pub fn start_series_payment(
        &mut self,
        ends: [NodeIndex; 2],
        cents: u64,
        failure_count: u16,
    ) -> PaymentIndex {
        let id = if failure_count == 0 { SERIES_ID } else { SERIES_ID.to_retry(failure_count) };
        self.start_payment_with_id(id, ends, cents, None)
    }

    pub(super) fn get_payment_id(&self, payment: PaymentIndex) -> PaymentId {
        self.observations.payments[payment].order.id
    }

    fn find_payment(&self, id: PaymentId) -> PaymentIndex {
        self.iter_payments()
            .find(|it| self.get_payment_id(*it) == id)
            .expect("a client used the id")
    }

    /// The number of payments of the series that the payee showed as paid or the payer as saved.
    pub(super) fn count_paid_in_series(&self) -> usize {
        let series =
            self.iter_payments().filter(|it| self.observations.payments[*it].is_in_series());
        series.filter(|it| self.count_sales(*it) > 0 || self.was_shown(*it, Status::Saved)).count()
    }

    fn start_payment_with_id(
        &mut self,
        id: PaymentId,
        [payer, payee]: [NodeIndex; 2],
        cents: u64,
        invoice_id: Option<InvoiceId>,
    ) -> PaymentIndex {
        let payment = self.observations.payments.len();
        let order = Order {
            id,
            payee: self.get_identity(payee).key(),
            payee_locator: Vec::new(),
            invoice_id,
            amount: Amount(cents),
            memo: String::new(),
        };
        let (shown, is_split, is_virtual, causes) = Default::default();
        let observed = ObservedPayment {
            payer,
            payee,
            order,
            max_fee: 0,
            is_split,
            shown,
            was_not_found: false,
            is_virtual,
            causes,
        };
        self.observations.edit(|observations| observations.payments.push(observed));
        self.request_payment(payment, false);
        payment
    }

    /// Sends the client's request for `payment` to its payer, marked as a repeat or not (S8).
    pub fn request_payment(&mut self, payment: PaymentIndex, is_repeat: bool) {
        self.request_payment_as(payment, if is_repeat { IdUse::Repeat } else { IdUse::First });
    }

    /// Sends the client's request for `payment` to its payer.
    pub fn request_payment_as(&mut self, payment: PaymentIndex, id_use: IdUse) {
        let ObservedPayment { payer, order, .. } = &self.observations.payments[payment];
        self.send_order(*payer, order.clone(), id_use);
    }

    pub(super) fn send_order(&mut self, payer: NodeIndex, order: Order, id_use: IdUse) {
        let original =
            order.invoice_id.and_then(|id| self.observations.originals.get(&id).copied());
        self.apply_input(payer, Input::Pay { order, id_use, original });
    }

    /// Starts an attempt along `path`, which runs from the payer to the payee.
    pub fn start_attempt(&mut self, payment: PaymentIndex, path: &[NodeIndex]) {
        let fee = FEE * (path.len() as u64 - 2);
        if fee > self.observations.payments[payment].max_fee {
            self.observations.edit(|observations| observations.payments[payment].max_fee = fee);
        }
        let route = self.build_route(&path[1..]);
        self.apply_input(path[0], Input::Attempt { id: self.get_payment_id(payment), route });
    }

    /// Starts a part of `cents` along `path`, which runs from the payer to the payee.
    pub fn start_part(&mut self, payment: PaymentIndex, path: &[NodeIndex], cents: u64) {
        self.observations.edit(|observations| {
            observations.payments[payment].max_fee += FEE * (path.len() as u64 - 2);
            observations.payments[payment].is_split = true;
        });
        let (id, route) = (self.get_payment_id(payment), self.build_route(&path[1..]));
        self.apply_input(path[0], Input::Part { id, route, amount: Amount(cents) });
    }

    /// Makes the payer give up the open parts of `payment`.
    pub fn abort_parts(&mut self, payment: PaymentIndex) {
        let payer = self.observations.payments[payment].payer;
        self.apply_input(payer, Input::AbortParts(self.get_payment_id(payment)));
    }

    /// The hops to `nodes`, each with the standard fee.
    pub fn build_route(&self, nodes: &[NodeIndex]) -> Vec<RouteHop> {
        let build_hop =
            |node: &NodeIndex| RouteHop { key: self.get_identity(*node).key(), fee: Amount(FEE) };
        nodes.iter().map(build_hop).collect()
    }

    /// Starts a payment to a static address, and one attempt along `path`.
    pub fn pay(&mut self, path: &[NodeIndex], cents: u64) -> PaymentIndex {
        self.pay_invoice(path, cents, None)
    }

    /// Starts a payment of the series for 10 cents, and one attempt along `path`.
    pub fn pay_in_series(&mut self, path: &[NodeIndex], failure_count: u16) {
        let payment = self.start_series_payment([path[0], path[path.len() - 1]], 10, failure_count);
        self.start_attempt(payment, path);
    }

    /// Starts a payment and one attempt along `path`.
    pub fn pay_invoice(
        &mut self,
        path: &[NodeIndex],
        cents: u64,
        invoice_id: Option<InvoiceId>,
    ) -> PaymentIndex {
        let payment = self.start_payment([path[0], path[path.len() - 1]], cents, invoice_id);
        self.start_attempt(payment, path);
        payment
    }

    /// The status of `payment` in the payer's current boot, if it has a record.
    pub fn get_status(&self, payment: PaymentIndex) -> Option<Status> {
        let node = &self.hosts[self.observations.payments[payment].payer].node;
        let record =
            node.engine.get_payment(&node.disk.store, self.get_payment_id(payment)).unwrap();
        record.map(|record| Status::from(&record.status))
    }

    /// Whether any boot of the payer showed `status`, which is `Committed`, `Saved` or `Failed`.
    pub fn was_shown(&self, payment: PaymentIndex, status: Status) -> bool {
        self.observations.payments.get(payment).is_some_and(|each| each.shown.contains(&status))
    }

    /// Why the attempts of `payment` failed, in order.
    pub fn get_causes(&self, payment: PaymentIndex) -> &[ReleaseCause] {
        &self.observations.payments[payment].causes
    }

    /// The number of attempts of `payment` that any boot of the payee showed as paid.
    pub fn count_sales(&self, payment: PaymentIndex) -> usize {
        let payer = self.get_identity(self.observations.payments[payment].payer).key();
        let key = (payer, self.get_payment_id(payment));
        self.observations
            .sales
            .values()
            .filter(|terms| (terms.payer, terms.payment_id) == key)
            .count()
    }

    pub(super) fn observe_effect(&mut self, node: NodeIndex, effect: &Effect) {
        if !self.is_honest(node) {
            return;
        }
        match effect {
            Effect::Payment(record) if Status::from(&record.status) >= Status::Committed => {
                let (payment, status) =
                    (self.find_payment(record.order.id), (&record.status).into());
                if let PaymentStatus::Committed { path, .. } = &record.status {
                    let is_virtual = path.reservation.is_some();
                    self.observations.edit(|all| all.payments[payment].is_virtual = is_virtual);
                }
                // The id may have been reused for another amount, and only one of the two is paid.
                if status == Status::Saved && !self.was_shown(payment, status) {
                    self.observations
                        .edit(|all| all.payments[payment].order = record.order.clone());
                }
                if !self.was_shown(payment, status) {
                    self.observations.edit(|all| all.payments[payment].shown.insert(status));
                }
            }
            Effect::Received(receipt) => {
                let terms = receipt.terms.clone();
                self.observations.edit(|all| all.sales.insert(terms.to_digest().0, terms));
            }
            Effect::Invoice(id) => {
                let status = self.get_invoice_status(node, *id);
                if matches!(status, Some(InvoiceStatus::Expired | InvoiceStatus::Cancelled)) {
                    self.observations.edit(|all| all.unpaid_invoices.insert((node, *id)));
                }
            }
            Effect::AttemptFailed { id, cause, .. } => {
                let payment = self.find_payment(*id);
                self.observations.edit(|all| all.payments[payment].causes.push(*cause));
            }
            _ => {}
        }
    }
}
