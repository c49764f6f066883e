//! The wallet clients. They use only the node's API, survive its restarts, and record what they see.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use meshpay_history::{Entry, NodeEvent};
use meshpay_node::api::{ApiError, MIN_TIMEOUT, PayRequest, Request, Response, Wait};
use meshpay_node::{Input, RequestId};
use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_protocol::{
    Activity, Amount, IdUse, InvoiceStatus, Payment, PaymentStatus, Receipt, SecretHash,
};
use meshpay_runner::{self as runner, OpenAttempts, build_payment_id, parse_payment_id};
use meshpay_scenario::{Method, NodeId, SECOND_US, Scenario};
use serde::{Deserialize, Serialize};

use super::machine::Command;
use super::tasks::{Purpose, Task};
use super::{Cancellation, Town, TownError};

/// When payers save their payees' static addresses.
const ADDRESS_TIME_US: i64 = -900_000;

/// How many history entries and invoices a payee's client reads after a restart, to see the payments that became
/// durable just before the power loss.
const RECONNECT_ENTRY_COUNT: usize = 256;

/// How many finished payments a client of the fault search asks about after a restart.
const REPEATED_PAYMENT_COUNT: usize = 6;

/// A payment between its start and its first request.
#[derive(Serialize, Deserialize)]
enum Preparation {
    AwaitsInvoice,
    HasTarget(String),
}

/// A payment that was requested, as its payer's client knows it.
#[derive(Serialize, Deserialize)]
struct Order {
    target: String,
    status: Option<meshpay_history::PaymentStatus>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Clients {
    pub addresses: HashMap<NodeId, String>,
    preparations: BTreeMap<u32, Preparation>,
    orders: HashMap<u32, Order>,
    /// The orders that are not final, as payer and index.
    unfinished: BTreeSet<(NodeId, u32)>,
    open_attempts: OpenAttempts,
    paid_hashes: HashSet<SecretHash>,
    /// By node id, the requests without a reply.
    #[serde(skip)]
    requests: Vec<BTreeMap<RequestId, Purpose>>,
    next_request_id: u64,
    repeats_finished_payments: bool,
}

impl Clients {
    pub fn new(scenario: &Scenario, repeats_finished_payments: bool) -> Self {
        Self {
            addresses: HashMap::new(),
            preparations: BTreeMap::new(),
            orders: HashMap::new(),
            unfinished: BTreeSet::new(),
            open_attempts: OpenAttempts::default(),
            paid_hashes: HashSet::new(),
            requests: vec![BTreeMap::new(); scenario.nodes.len()],
            next_request_id: 0,
            repeats_finished_payments,
        }
    }

    pub fn has_unfinished_payment(&self) -> bool {
        !self.unfinished.is_empty() || self.has_preparation()
    }

    /// Returns whether a payer waits for its payee's invoice.
    pub fn has_preparation(&self) -> bool {
        !self.preparations.is_empty()
    }

    /// Iterates over the payments that are not final or may hold a lock, possibly with repeats.
    pub fn iter_open_indices(&self) -> impl Iterator<Item = u32> {
        let unfinished = self.unfinished.iter().map(|(_, index)| index);
        unfinished.chain(self.preparations.keys()).copied().chain(self.open_attempts.iter_indices())
    }

    pub fn track_attempts(&mut self, event: &NodeEvent) {
        self.open_attempts.handle_event(event);
    }
}

impl Town<'_> {
    pub(super) fn schedule_address_requests(&mut self) {
        let mut payees = runner::list_address_payees(self.scenario);
        payees.extend(super::attack::list_targets(self.scenario));
        for node in payees {
            self.tasks.push(ADDRESS_TIME_US, Task::FetchAddress { node });
        }
    }

    /// Schedules the payments, and the clients' reconnections, from now on.
    pub(super) fn schedule_payments(&mut self) {
        let Scenario { payments, faults, settings, .. } = self.scenario;
        let starts = (0..).zip(payments).map(|(index, it)| (it.time_us, Task::Start { index }));
        let restarts = (faults.iter().filter(|fault| fault.kind.is_power_loss()))
            .map(|fault| (fault.get_interval().end_us.min(settings.duration_us), Task::EndEpoch));
        for (time_us, task) in starts.chain(restarts) {
            if time_us.cast_signed() >= self.engine.get_now_us() {
                self.tasks.push(time_us.cast_signed(), task);
            }
        }
    }

    /// Continues with the `clients` of a checkpoint, whose requests a power loss at `time_us` ended.
    pub(super) fn restore_clients(&mut self, time_us: i64, clients: Clients) {
        self.clients = Clients { requests: std::mem::take(&mut self.clients.requests), ..clients };
        for index in Vec::from_iter(self.clients.preparations.keys().copied()) {
            self.abandon_payment(time_us, index, "node_down");
        }
    }

    /// Repeats the request of every finished payment and waits for the answers.
    pub(super) fn repeat_finished_payments(&mut self) -> Result<(), TownError> {
        for (index, payment) in (0..).zip(&self.scenario.payments) {
            if self.clients.orders.contains_key(&index)
                && self.clients.unfinished.insert((payment.payer, index))
            {
                let now_us = self.engine.get_now_us();
                let (node_a, node_b) = (payment.payer, payment.payee);
                self.engine.get_topology().add_permanent_contact(now_us, node_a, node_b);
                self.send_payment(index, IdUse::Repeat);
            }
        }
        self.run_until_quiet().map(drop)
    }

    pub(super) fn run_task(&mut self, task: Task) {
        match task {
            Task::FetchAddress { node } => {
                self.send_request(node, Request::GetInfo, Purpose::Address)
            }
            Task::Prepare => {
                let find_address = |payee| self.clients.addresses.get(&payee).cloned();
                for (payer, purchases) in runner::list_past_purchases(self.scenario, find_address) {
                    let request = Request::Prepare { purchases, is_dry_run: false };
                    self.send_request(payer, request, Purpose::Ignored);
                }
            }
            Task::Start { index } => self.start_payment(index),
            Task::EndEpoch => {}
            Task::Pay { index } => self.submit_payment(index),
            Task::ExpireInvoice { index } => {
                self.abandon_payment(self.engine.get_now_us(), index, "timeout");
            }
            Task::Repeat { index } => self.send_payment(index, IdUse::Repeat),
            Task::Reconnect { node } => self.reconnect_client(node),
            Task::Cancel(Cancellation::Invoice { index }) => self.cancel_invoice(index),
            Task::Cancel(Cancellation::Payment { index }) => {
                let request = Request::CancelPayment { id: build_payment_id(index) };
                self.send_request(self.get_payment(index).payer, request, Purpose::Ignored);
            }
            Task::Reserve(request) => self.start_reservation_request(request),
            Task::Refill(request) => self.request_refill(request),
            Task::ForceClose(close) => self.start_forced_close(close),
            Task::DeliverSync(sync_request) => {
                _ = self.apply_sync(self.engine.get_now_us(), &sync_request)
            }
            Task::RecordContact { node_a, node_b } => {
                self.push_record(Entry::Contact { node_a, node_b, end: None });
            }
        }
    }

    pub(super) fn send_request(&mut self, node: NodeId, request: Request, purpose: Purpose) {
        if !self.engine.is_running(node) {
            return;
        }
        let id = RequestId(self.clients.next_request_id);
        self.clients.next_request_id += 1;
        self.clients.requests[node as usize].insert(id, purpose);
        let sent_us = self.engine.get_now_us();
        let command = match request {
            Request::Pay(request) => Command::Pay { id, request: Box::new(request), sent_us },
            request => Command::Input(Box::new(Input::Request { id, request })),
        };
        self.engine.schedule_command(sent_us, node, command);
    }

    fn get_payment(&self, index: u32) -> meshpay_scenario::Payment {
        self.scenario.payments[index as usize]
    }

    fn start_payment(&mut self, index: u32) {
        let payment = self.get_payment(index);
        let now_us = self.engine.get_now_us();
        self.clients.preparations.insert(index, Preparation::AwaitsInvoice);
        if payment.method == Method::Address {
            let Some(address) = self.clients.addresses.get(&payment.payee) else {
                return self.abandon_payment(now_us, index, "no_route");
            };
            self.clients.preparations.insert(index, Preparation::HasTarget(address.clone()));
            self.submit_payment(index);
        } else if self.engine.is_running(payment.payer) && self.engine.is_running(payment.payee) {
            let lifetime =
                Duration::from_micros(payment.timeout_us).clamp(MIN_TIMEOUT, MAX_TIMEOUT);
            let request = Request::CreateInvoice {
                amount: Amount(payment.amount_cents),
                memo: String::new(),
                lifetime,
            };
            self.send_request(payment.payee, request, Purpose::Invoice { index });
            let stored_us = now_us + self.scenario.settings.disk.fsync_us.cast_signed();
            self.tasks.push(stored_us, Task::EndEpoch);
            self.tasks.push(payment.get_deadline_us().cast_signed(), Task::ExpireInvoice { index });
        } else {
            self.abandon_payment(now_us, index, "node_down");
        }
    }

    /// Makes the first request of a payment whose target is known.
    fn submit_payment(&mut self, index: u32) {
        let payer = self.get_payment(index).payer;
        let now_us = self.engine.get_now_us();
        if !self.engine.is_running(payer) {
            self.abandon_payment(now_us, index, "node_down");
        } else if self.get_remaining_time(index) < MIN_TIMEOUT {
            self.abandon_payment(now_us, index, "timeout");
        } else if let Some(Preparation::HasTarget(target)) =
            self.clients.preparations.remove(&index)
        {
            self.clients.orders.insert(index, Order { target, status: None });
            self.clients.unfinished.insert((payer, index));
            self.send_payment(index, IdUse::First);
        }
    }

    /// Fails a payment that no node was asked to make. It has no effect after the first request.
    fn abandon_payment(&mut self, time_us: i64, index: u32, reason: &str) {
        if self.clients.preparations.remove(&index).is_some() {
            self.push_record_at(time_us, runner::build_failure_entry(index, reason));
        }
    }

    fn get_remaining_time(&self, index: u32) -> Duration {
        let deadline_us = self.get_payment(index).get_deadline_us();
        Duration::from_micros(deadline_us.saturating_sub_signed(self.engine.get_now_us()))
            .min(MAX_TIMEOUT)
    }

    fn send_payment(&mut self, index: u32, id_use: IdUse) {
        let (payment, is_repeat) = (self.get_payment(index), id_use != IdUse::First);
        if !self.engine.is_running(payment.payer)
            || !self.clients.unfinished.contains(&(payment.payer, index))
        {
            return;
        }
        let request = PayRequest {
            id: build_payment_id(index),
            target: self.clients.orders[&index].target.clone(),
            amount: Some(Amount(payment.amount_cents)),
            max_fee: Some(runner::compute_max_fee(self.scenario, &payment)),
            timeout: self.get_remaining_time(index),
            memo: None,
            id_use,
            skips_reservations: false,
            wait: Wait::Decided,
        };
        self.push_record(runner::build_request_entry(index, &payment, is_repeat));
        let purpose = if is_repeat { Purpose::Repeat { index } } else { Purpose::Pay { index } };
        self.send_request(payment.payer, Request::Pay(request), purpose);
    }

    pub(super) fn handle_power_loss(&mut self, time_us: i64, node: NodeId) {
        for purpose in std::mem::take(&mut self.clients.requests[node as usize]).into_values() {
            if let Purpose::Invoice { index } = purpose {
                self.abandon_payment(time_us, index, "node_down");
            }
        }
    }

    fn reconnect_client(&mut self, node: NodeId) {
        let unfinished = self.clients.unfinished.range((node, 0)..=(node, u32::MAX));
        for (_, index) in unfinished.copied().collect::<Vec<_>>() {
            self.send_payment(index, IdUse::Repeat);
        }
        if self.clients.repeats_finished_payments {
            self.ask_again(node);
        }
        let request = Request::ListHistory { before: None, limit: RECONNECT_ENTRY_COUNT };
        self.send_request(node, request, Purpose::History);
        let request = Request::ListInvoices {
            before: None,
            limit: RECONNECT_ENTRY_COUNT,
            is_unfinished: false,
        };
        self.send_request(node, request, Purpose::Invoices);
    }

    /// Repeats the newest finished payments of the restarted `node`, and reads its newest invoices,
    /// whoever is in range. A saved payment's request is sometimes sent without its mark.
    fn ask_again(&mut self, node: NodeId) {
        let now_us = self.engine.get_now_us();
        let mut payments = Vec::from_iter((0..).zip(&self.scenario.payments));
        payments.retain(|(_, it)| {
            [it.payer, it.payee].contains(&node) && it.time_us.cast_signed() < now_us
        });
        payments.sort_by_key(|(_, it)| std::cmp::Reverse(it.time_us));
        for (index, payment) in payments.into_iter().take(REPEATED_PAYMENT_COUNT) {
            if payment.payee == node {
                self.read_payment_invoice(index);
            } else if let Some(order) = self.clients.orders.get(&index)
                && self.clients.unfinished.insert((node, index))
            {
                let is_saved = order.status == Some(meshpay_history::PaymentStatus::Saved);
                let is_unmarked = is_saved && index % 4 != 0;
                self.send_payment(
                    index,
                    if is_unmarked { IdUse::Unspecified } else { IdUse::Repeat },
                );
            }
        }
    }

    pub(super) fn handle_reply(
        &mut self,
        time_us: i64,
        node: NodeId,
        id: RequestId,
        result: Result<Response, ApiError>,
    ) {
        let Some(purpose) = self.clients.requests[node as usize].remove(&id) else { return };
        match (purpose, result) {
            (Purpose::Address, Ok(Response::Info(info))) if time_us < 0 => {
                self.clients.addresses.insert(node, info.contact);
            }
            (Purpose::Invoice { index }, Ok(Response::Invoice(invoice))) => {
                self.add_invoice(node, index, &invoice);
                self.handle_invoice_status(time_us, (node, invoice.record.id), &invoice.status);
                if let (Some(text), Some(slot)) =
                    (invoice.text, self.clients.preparations.get_mut(&index))
                {
                    *slot = Preparation::HasTarget(text);
                    self.tasks.push(time_us, Task::Pay { index });
                }
            }
            (Purpose::InvoiceStatus { id }, Ok(Response::Invoice(invoice))) => {
                self.handle_invoice_status(time_us, (node, id), &invoice.status);
            }
            (Purpose::InvoiceStatus { id }, Err(ApiError::Unrecorded { .. })) => {
                self.handle_invoice_status(time_us, (node, id), &InvoiceStatus::Unknown);
            }
            // The till tells the user that no such invoice was paid.
            (Purpose::InvoiceStatus { id }, Err(ApiError::UnknownInvoice(..))) => {
                self.handle_invoice_status(time_us, (node, id), &InvoiceStatus::Expired);
            }
            (
                Purpose::Beneficiary { funder, amount_cents, is_routable },
                Ok(Response::Info(info)),
            ) => {
                self.open_reservation(funder, info.contact, amount_cents, is_routable);
            }
            (Purpose::CloseReservations { peer }, Ok(Response::Reservations(views))) => {
                views.iter().for_each(|view| self.close_reservation(node, view, peer));
            }
            (Purpose::Invoices, Ok(Response::Invoices(invoices))) => {
                for invoice in invoices {
                    self.handle_invoice_status(time_us, (node, invoice.record.id), &invoice.status);
                }
            }
            (Purpose::Invoice { index }, Err(_)) => self.abandon_payment(time_us, index, "refused"),
            (
                Purpose::Pay { index } | Purpose::Repeat { index } | Purpose::Poll { index },
                Ok(Response::Payment(payment)),
            ) => {
                if !payment.status.is_final() {
                    self.clients.requests[node as usize].insert(id, Purpose::Poll { index });
                }
                self.handle_status(time_us, index, *payment);
            }
            (Purpose::Pay { index }, Err(error)) => {
                let is_late = matches!(error, ApiError::InvalidTimeout(_));
                let reason = if is_late { "timeout" } else { "refused" };
                self.clients.unfinished.remove(&(node, index));
                self.clients.orders.remove(&index);
                self.push_record_at(time_us, runner::build_failure_entry(index, reason));
            }
            (Purpose::Repeat { index }, Err(_)) => {
                self.tasks.push(time_us + SECOND_US.cast_signed(), Task::Repeat { index });
            }
            (Purpose::History, Ok(Response::History(entries))) => {
                for entry in entries.iter().rev() {
                    if let Activity::Received { receipt, .. } = &entry.activity {
                        self.handle_receipt(time_us, receipt);
                    }
                }
            }
            (Purpose::FinalView, Ok(Response::Channels(views))) => {
                self.record_final_views(time_us, node, &views)
            }
            _ => {}
        }
    }

    fn handle_status(&mut self, time_us: i64, index: u32, payment: Payment) {
        use meshpay_history::PaymentStatus as Status;
        let is_final = payment.status.is_final();
        if is_final {
            self.clients.unfinished.remove(&(self.get_payment(index).payer, index));
        }
        let (status, reason, fee, receipt) = match payment.status {
            PaymentStatus::Pending => return,
            PaymentStatus::Recovering => (Status::Recovering, None, None, None),
            PaymentStatus::Unknown => (Status::Unknown, None, None, None),
            PaymentStatus::Committed { .. } => (Status::Committed, None, None, None),
            PaymentStatus::Failed(reason, _) => {
                (Status::Failed, Some(reason.as_str().into()), None, None)
            }
            PaymentStatus::Saved { receipt, path } => {
                (Status::Saved, None, path.map(|path| path.fee.0), Some(receipt.to_string()))
            }
        };
        let Some(order) = self.clients.orders.get_mut(&index) else { return };
        // A wiped payer recovers a finished payment anew, and only the outcome is of interest.
        let was_final = matches!(order.status, Some(Status::Saved | Status::Failed));
        if is_final || (order.status != Some(status) && !was_final) {
            order.status = Some(status);
            self.last_change_us = time_us;
            self.push_record_at(time_us, Entry::Reply { index, status, reason, fee, receipt });
        }
    }

    pub(super) fn handle_receipt(&mut self, time_us: i64, receipt: &Receipt) {
        if let Some(index) = parse_payment_id(receipt.terms.payment_id)
            && self.clients.paid_hashes.insert(receipt.terms.hash)
        {
            self.push_record_at(time_us, Entry::Paid { index, amount: receipt.terms.amount.0 });
        }
    }
}
