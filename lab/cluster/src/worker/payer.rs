//! The payer's client: offers one payment through the wallet API and follows it to its end.

use std::sync::Arc;
use std::time::Duration;

use meshpay_daemon::ClientError;
use meshpay_history::{Entry, PaymentStatus, Time};
use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_runner::{self as runner, MIN_TIMEOUT};
use meshpay_runtime::model::{self, ErrorBody, ErrorCode, PayRequest, Wait};
use meshpay_scenario::{Method, Payment};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Run;
use super::log::Line;
use super::node::{Node, Phase};
use crate::control::{Request, call_worker, get_worker_index};

/// The wait before a request is repeated to a node that is running.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The longest that one read waits for a change of status.
const POLL_TIMEOUT: Duration = Duration::from_secs(120);

impl Run {
    /// Iterates over the payments whose payer is in this worker.
    pub(super) fn iter_own_payments(&self) -> impl Iterator<Item = (u32, &Payment)> {
        (0..).zip(&self.scenario.payments).filter(|(_, it)| self.nodes.contains_key(&it.payer))
    }

    pub(super) fn spawn_payers(
        self: &Arc<Self>,
        tasks: &mut JoinSet<()>,
        crash_time: Option<Time>,
    ) {
        let state = self.log.lock_state();
        for (index, &payment) in self.iter_own_payments() {
            let node = self.nodes[&payment.payer].clone();
            let status = state.statuses.get(&index).copied();
            let client = PayerClient { run: self.clone(), node, index, payment, status };
            if !client.is_final() {
                tasks.spawn(client.offer_payment(state.targets.get(&index).cloned(), crash_time));
            }
        }
    }
}

/// Returns the reason for a first request that had no effect.
fn get_failure_reason(error: &ClientError) -> &'static str {
    match error {
        ClientError::Api(ErrorBody { code: ErrorCode::Expired, .. }) => "timeout",
        ClientError::NotRunning(_) => "node_down",
        _ => "refused",
    }
}

struct PayerClient {
    run: Arc<Run>,
    node: Arc<Node>,
    index: u32,
    payment: Payment,
    /// The last status that was recorded.
    status: Option<PaymentStatus>,
}

impl PayerClient {
    fn is_final(&self) -> bool {
        matches!(
            self.status,
            Some(PaymentStatus::Saved | PaymentStatus::Failed | PaymentStatus::Unknown)
        )
    }

    fn get_remaining(&self) -> Duration {
        self.run.clock.get_remaining(Time::from_us(self.payment.get_deadline_us()))
    }

    /// `sent_target` is what an earlier process of this worker may have asked the node to pay.
    async fn offer_payment(mut self, sent_target: Option<String>, crash_time: Option<Time>) {
        if let Some(target) = sent_target {
            return self.follow_payment(target, true).await;
        }
        let time = Time::from_us(self.payment.time_us);
        if let Some(crash_time) = crash_time.filter(|_| time < self.run.clock.get_time()) {
            let reason = if time < crash_time { "interrupted" } else { "node_down" };
            let entry = runner::build_failure_entry(self.index, reason);
            return self.run.record_entry_at(time.max(crash_time), entry);
        }
        self.run.clock.sleep_until(time).await;
        match timeout(self.get_remaining(), self.prepare_request()).await.unwrap_or(Err("timeout"))
        {
            Ok(target) => {
                self.run.log.append_line(Line::Target { index: self.index, text: target.clone() });
                self.follow_payment(target, false).await;
            }
            Err(reason) => self.run.record_entry(runner::build_failure_entry(self.index, reason)),
        }
    }

    /// Returns the invoice or address once the payer can take the request, or a failure reason.
    async fn prepare_request(&self) -> Result<String, &'static str> {
        if self.run.is_down(&self.node, self.payment.time_us) {
            return Err("node_down");
        }
        let target = match self.payment.method {
            Method::Address => {
                let state = self.run.log.lock_state();
                state.addresses.get(&self.payment.payee).cloned().ok_or("unreachable")?
            }
            Method::Invoice => {
                let addresses = &self.run.assignment.worker_addresses;
                let address = &addresses[get_worker_index(self.payment.payee, addresses.len())];
                let request = Request::CreateInvoice { index: self.index };
                let invoice: Option<String> =
                    call_worker(address, &request).await.map_err(|_| "unreachable")?;
                invoice.ok_or("node_down")?
            }
        };
        self.node.wait_for_phase(&[Phase::Running]).await;
        if self.get_remaining() < MIN_TIMEOUT { Err("timeout") } else { Ok(target) }
    }

    /// Repeats the request after every loss of the connection, until the status is final (S8).
    async fn follow_payment(&mut self, target: String, is_repeat: bool) {
        let mut request = PayRequest {
            amount_cents: Some(self.payment.amount_cents),
            max_fee_cents: Some(runner::compute_max_fee(&self.run.scenario, &self.payment).0),
            is_repeat,
            is_first: !is_repeat,
            ..PayRequest::new(runner::build_payment_id(self.index), target)
        };
        while !self.is_final() {
            self.node.wait_for_phase(&[Phase::Running]).await;
            request.timeout_ms = Some(self.get_remaining().min(MAX_TIMEOUT).as_millis() as u64);
            request.wait = Some(if request.is_repeat { Wait::None } else { Wait::Decided });
            self.run.record_entry(runner::build_request_entry(
                self.index,
                &self.payment,
                request.is_repeat,
            ));
            match self.node.client.pay(&request).await {
                Ok(answer) => self.poll_status(answer).await,
                Err(error) if !request.is_repeat && !error.is_ambiguous() => {
                    let entry = runner::build_failure_entry(self.index, get_failure_reason(&error));
                    return self.run.record_entry(entry);
                }
                Err(_) => {}
            }
            request.is_repeat = true;
            sleep(RETRY_INTERVAL).await;
        }
    }

    /// Records `answer` and every later status, until one is final or a call fails.
    async fn poll_status(&mut self, mut answer: model::Payment) {
        loop {
            let id = answer.id;
            let is_committed = answer.status == model::PaymentStatus::Committed;
            self.record_status(answer);
            if self.is_final() {
                return;
            }
            let wait = if is_committed { Wait::Final } else { Wait::Decided };
            match self.node.client.wait_for_payment(id, wait, POLL_TIMEOUT).await {
                Ok(next_answer) => answer = next_answer,
                Err(_) => return,
            }
        }
    }

    fn record_status(&mut self, answer: model::Payment) {
        let status = match answer.status {
            model::PaymentStatus::Pending => return,
            model::PaymentStatus::Recovering => PaymentStatus::Recovering,
            model::PaymentStatus::Unknown => PaymentStatus::Unknown,
            model::PaymentStatus::Committed => PaymentStatus::Committed,
            model::PaymentStatus::Saved => PaymentStatus::Saved,
            model::PaymentStatus::Failed => PaymentStatus::Failed,
        };
        if self.status.replace(status) != Some(status) {
            self.run.record_entry(Entry::Reply {
                index: self.index,
                status,
                reason: answer.failure.map(|failure| failure.reason),
                fee: answer.fee_cents,
                receipt: answer.receipt,
            });
        }
    }
}
