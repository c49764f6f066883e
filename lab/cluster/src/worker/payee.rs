//! The payee's client: creates invoices, and records each payment that its wallet shows as paid.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use meshpay_daemon::ClientError;
use meshpay_history::{Entry, Time};
use meshpay_protocol::PaymentId;
use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_runner::parse_payment_id;
use meshpay_runtime::model::{Event, HistoryKind, HistoryQuery, InvoiceRequest};
use meshpay_scenario::SECOND_US;
use tokio::task::JoinSet;

use super::Run;
use super::node::{Node, Phase};
use super::payer::RETRY_INTERVAL;

impl Run {
    /// Returns the invoice for payment `index`, or `None` if its payee is down. A paused payee
    /// answers when it resumes.
    pub(super) async fn create_invoice(&self, index: u32) -> Result<Option<String>> {
        let payment = self.scenario.payments.get(index as usize);
        let payment = payment.with_context(|| format!("the scenario has no payment {index}"))?;
        let node = self.get_node(payment.payee)?;
        if self.is_down(node, payment.time_us) {
            return Ok(None);
        }
        node.wait_for_phase(&[Phase::Running, Phase::Down]).await;
        let lifetime_s =
            Some(payment.timeout_us.div_ceil(SECOND_US).clamp(1, MAX_TIMEOUT.as_secs()));
        let request =
            InvoiceRequest { amount_cents: payment.amount_cents, lifetime_s, ..Default::default() };
        match node.client.create_invoice(&request).await {
            Err(error) if error.is_transient() => Ok(None),
            result => Ok(result?.text),
        }
    }

    pub(super) fn spawn_payees(self: &Arc<Self>, tasks: &mut JoinSet<()>) {
        let mut first_times_us = BTreeMap::new();
        for payment in self.scenario.payments.iter().filter(|it| self.nodes.contains_key(&it.payee))
        {
            let time_us = first_times_us.entry(payment.payee).or_insert(u64::MAX);
            *time_us = payment.time_us.min(*time_us);
        }
        for (payee, time_us) in first_times_us {
            let (run, node) = (self.clone(), self.nodes[&payee].clone());
            tasks.spawn(async move {
                run.clock.sleep_until(Time::from_us(time_us).subtract_us(SECOND_US)).await;
                loop {
                    node.wait_for_phase(&[Phase::Running]).await;
                    let Err(_) = run.watch_receipts(&node).await;
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            });
        }
    }

    /// Subscribes to events, reads the history for what it missed, and then follows the events.
    async fn watch_receipts(&self, node: &Node) -> Result<std::convert::Infallible, ClientError> {
        let mut events = node.client.subscribe_events().await?;
        let mut before = None;
        loop {
            let page = node.client.list_history(before, HistoryQuery::MAX_LIMIT).await?;
            for entry in page.entries.iter().filter(|entry| entry.kind == HistoryKind::Received) {
                if let Some(id) = entry.id.as_ref().and_then(|id| id.parse().ok()) {
                    self.record_paid(id, entry.amount_cents);
                }
            }
            before = page.next_before;
            if before.is_none() {
                break;
            }
        }
        loop {
            if let Event::Received { receipt } = events.receive_event().await? {
                self.record_paid(receipt.payment_id, receipt.amount_cents);
            }
        }
    }

    fn record_paid(&self, id: PaymentId, amount: u64) {
        let is_new = |index: &u32| !self.log.lock_state().paid_indices.contains(index);
        if let Some(index) = parse_payment_id(id).filter(is_new) {
            self.record_entry(Entry::Paid { index, amount });
        }
    }
}
