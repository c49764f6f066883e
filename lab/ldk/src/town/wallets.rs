//! The wallets of LDK's payers. Each tries routes one after another until the deadline, since a
//! payee could claim both of two parallel attempts.

use std::collections::HashMap;
use std::time::Duration;

use lightning::types::payment::PaymentHash;
use meshpay_history::{Entry, Fingerprint, NodeEvent, PaymentName, PaymentStatus};
use meshpay_node::MAX_URGENT_TIME_LEFT;
use meshpay_routing::MAX_INTERACTIVE_TIMEOUT;
use meshpay_runner as runner;
use meshpay_scenario::{Method, NodeId, Payment};

use super::machine::Command;
use super::routes::Query;
use super::{Task, Town};
use crate::ldk::{Attempt, AttemptId, Hop, Invoice, Outcome};

/// A payer with no route looks again this many times within the payment's timeout.
const SEARCH_COUNT: u64 = 100;
/// Later retries are paced like searches. An attempt that the payer's own node refuses takes no
/// simulated time, so without this limit one payment could run a search every millisecond.
const IMMEDIATE_RETRY_COUNT: u32 = 100;
const IMMEDIATE_RETRY_US: u64 = 1000;

/// A payment that is not final.
#[derive(Default)]
struct Order {
    invoice: Option<Invoice>,
    attempt_count: u32,
    /// The nodes of the attempt in flight, or empty.
    route: Vec<NodeId>,
    fee_cents: u64,
    failed_hops: Vec<[NodeId; 2]>,
}

#[derive(Default)]
pub struct Wallets {
    orders: HashMap<u32, Order>,
    indices_by_hash: HashMap<PaymentHash, u32>,
    /// The payments that had an HTLC in flight at their deadline, if that was in the storm.
    pub overdue_count: usize,
}

impl Wallets {
    pub fn has_open_order(&self) -> bool {
        !self.orders.is_empty()
    }

    /// Returns the order whose attempt in flight is `id`. LDK repeats events after a restart.
    fn find_order(&mut self, id: AttemptId) -> Option<&mut Order> {
        let order = self.orders.get_mut(&id.payment_index)?;
        (order.attempt_count == id.attempt_index + 1 && !order.route.is_empty()).then_some(order)
    }
}

/// Returns the names of an attempt in the history.
fn name_attempt(id: AttemptId) -> (PaymentName, Fingerprint) {
    let number = u64::from(id.payment_index) << 32 | u64::from(id.attempt_index);
    (PaymentName(runner::build_payment_id(id.payment_index).0), Fingerprint(number.to_be_bytes()))
}

impl Town<'_> {
    pub(super) fn start_payment(&mut self, index: u32) -> anyhow::Result<()> {
        let payment = self.get_payment(index);
        let is_counter = payment.method == Method::Invoice;
        if !self.engine.is_running(payment.payer)
            || (is_counter && !self.engine.is_running(payment.payee))
        {
            self.push_record(runner::build_failure_entry(index, "node_down"));
            return Ok(());
        }
        let mut order = Order::default();
        if is_counter {
            let now_us = self.engine.get_now_us();
            order.invoice = self.engine.visit_device(payment.payee, |machine| {
                machine.announce_location(now_us);
                machine.get_node().map(|node| node.create_invoice(payment.amount_cents)).transpose()
            })?;
            self.engine.schedule_command(now_us, payment.payee, Command::Poll);
        }
        self.wallets.orders.insert(index, order);
        self.push_record(runner::build_request_entry(index, &payment, false));
        self.tasks.push(payment.get_deadline_us().cast_signed(), Task::Expire { index });
        self.start_attempt(index)
    }

    /// Sends an HTLC along the best route, or schedules another search.
    pub(super) fn start_attempt(&mut self, index: u32) -> anyhow::Result<()> {
        let (payment, now_us) = (self.get_payment(index), self.engine.get_now_us());
        let remaining_us = payment.get_deadline_us().saturating_sub_signed(now_us);
        if remaining_us == 0 || now_us >= self.scenario.settings.duration_us.cast_signed() {
            self.fail_payment(index);
            return Ok(());
        }
        let time_left = Duration::from_micros(remaining_us);
        let may_be_carried = time_left > MAX_INTERACTIVE_TIMEOUT;
        let Some(route) = self.find_route(index, may_be_carried) else {
            let delay_us = payment.timeout_us.div_ceil(SEARCH_COUNT);
            self.tasks.push(now_us + delay_us.cast_signed(), Task::Attempt { index });
            return Ok(());
        };
        if time_left <= MAX_URGENT_TIME_LEFT {
            for (node, peer) in
                route.windows(2).flat_map(|hop| [(hop[0], hop[1]), (hop[1], hop[0])])
            {
                self.engine.visit_device(node, |machine| machine.mark_urgent(now_us, peer));
            }
        }
        let hops = self.build_hops(&route, payment.amount_cents);
        let Some(order) = self.wallets.orders.get_mut(&index) else { return Ok(()) };
        let id = AttemptId { payment_index: index, attempt_index: order.attempt_count };
        let attempt = Attempt { id, hops: &hops, invoice: order.invoice, may_be_carried };
        let payment_hash = self.engine.visit_device(payment.payer, |machine| {
            machine.get_node().map(|node| node.start_attempt(&attempt)).transpose()
        })?;
        self.wallets.indices_by_hash.extend(payment_hash.map(|hash| (hash, index)));
        self.engine.schedule_command(now_us, payment.payer, Command::Poll);

        let fee = hops.iter().map(|hop| hop.kept_cents).sum::<u64>() - payment.amount_cents;
        let get_address = |node: &NodeId| self.directory.stations[*node as usize].address;
        let addresses = route[1..].iter().map(get_address).collect();
        (order.attempt_count, order.route, order.fee_cents) = (id.attempt_index + 1, route, fee);
        let (name, hash) = name_attempt(id);
        let event = NodeEvent::Attempt { part: None, payment: name, hash, route: addresses, fee };
        self.push_record(Entry::Node { node: payment.payer, event });
        Ok(())
    }

    /// Fails a payment at its deadline. Lightning cannot do so while an HTLC is in flight.
    pub(super) fn expire_payment(&mut self, index: u32) {
        let Some(order) = self.wallets.orders.get(&index) else { return };
        if order.route.is_empty() {
            self.fail_payment(index);
        } else if self.get_payment(index).get_deadline_us() <= self.scenario.settings.duration_us {
            self.wallets.overdue_count += 1;
        }
    }

    pub(super) fn handle_outcome(&mut self, time_us: i64, outcome: Outcome) {
        match outcome {
            Outcome::Sent(id) => {
                let index = id.payment_index;
                let Some(order) = self.wallets.orders.remove(&index) else { return };
                let (payment, hash) = name_attempt(id);
                let (node, event) =
                    (self.get_payment(index).payer, NodeEvent::Committed { payment, hash });
                self.push_record_at(time_us, Entry::Node { node, event });
                let (status, fee) = (PaymentStatus::Saved, Some(order.fee_cents));
                let reply = Entry::Reply { index, status, reason: None, fee, receipt: None };
                self.push_record_at(time_us, reply);
            }
            Outcome::Refused { id, short_id } => {
                let Some(order) = self.wallets.find_order(id) else { return };
                let mut hops = order.route.array_windows();
                order
                    .failed_hops
                    .extend(hops.find(|hop| self.directory.short_ids[*hop] == short_id));
            }
            Outcome::Failed(id) => {
                let Some(order) = self.wallets.find_order(id) else { return };
                order.route.clear();
                let index = id.payment_index;
                let delay_us = match order.attempt_count {
                    ..=IMMEDIATE_RETRY_COUNT => IMMEDIATE_RETRY_US,
                    _ => self.get_payment(index).timeout_us.div_ceil(SEARCH_COUNT),
                };
                self.tasks.push(time_us + delay_us.cast_signed(), Task::Attempt { index });
            }
            Outcome::Claimed { hash, amount_cents: amount } => {
                if let Some(index) = self.wallets.indices_by_hash.remove(&hash) {
                    self.push_record_at(time_us, Entry::Paid { index, amount });
                }
            }
        }
    }

    fn get_payment(&self, index: u32) -> Payment {
        self.scenario.payments[index as usize]
    }

    fn fail_payment(&mut self, index: u32) {
        if let Some(order) = self.wallets.orders.remove(&index) {
            let reason = if order.attempt_count == 0 { "no_route" } else { "timeout" };
            self.push_record(runner::build_failure_entry(index, reason));
        }
    }

    /// Searches with the current state of the payer's channels, and of the payee's at a counter.
    fn find_route(&mut self, index: u32, may_be_carried: bool) -> Option<Vec<NodeId>> {
        let Payment { payer, payee, amount_cents, method, .. } = self.get_payment(index);
        let shared_map = (self.tuning.survey_interval_s == 0).then(|| self.map.clone());
        if method == Method::Invoice {
            self.survey_node(payee);
        }
        self.survey_node(payer);
        let route = self.wallets.orders.get(&index).and_then(|order| {
            let failed_hops = &order.failed_hops;
            self.map.find_route(&Query { payer, payee, amount_cents, may_be_carried, failed_hops })
        });
        if let Some(map) = shared_map {
            self.map = map;
        }
        route
    }

    fn build_hops(&self, route: &[NodeId], amount_cents: u64) -> Vec<Hop> {
        let fees = runner::build_fee_policy(self.scenario);
        let (mut kept_cents, mut sent_cents) = (amount_cents, 0);
        let mut hops = Vec::new();
        for ends in route.array_windows::<2>().rev() {
            let key = self.directory.keys[ends[1] as usize];
            hops.push(Hop { key, short_id: self.directory.short_ids[ends], kept_cents });
            sent_cents += kept_cents;
            kept_cents = fees.compute_fee(meshpay_protocol::Amount(sent_cents)).0;
        }
        hops.reverse();
        hops
    }
}
