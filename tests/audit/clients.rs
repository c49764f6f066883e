//! Payers, tills, event subscribers and channel observers. Each records what it receives.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, UNIX_EPOCH};

use meshpay_daemon::ClientError;
use meshpay_runtime::model::{
    ErrorBody, ErrorCode, Invoice, InvoiceRequest, InvoiceStatus, PayRequest, Wait,
};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use crate::faults::sleep_randomly;
use crate::network::Network;
use crate::process::{TIMEOUT, create_command};
use crate::record::{Call, CallError, Order, Sample, Subscription, Till};
use crate::reservations::list_reservations;

const DUPLICATE_TEXT: &str = "has already paid the invoice";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Sends `request` for the order at `index`, and disconnects after `timeout`. Returns whether the
/// client should repeat it.
async fn call_payer(
    network: &Network,
    index: usize,
    request: PayRequest,
    timeout: Duration,
) -> bool {
    let payer = network.lock_record().orders[index].payer;
    let client = network.nodes[payer].client.clone().with_timeout(timeout);
    let start = network.get_time();
    let result = client.pay(&request).await.map_err(|error| CallError {
        message: error.to_string(),
        is_ambiguous: error.is_ambiguous(),
        is_duplicate: error.to_string().contains(DUPLICATE_TEXT),
    });
    let is_ambiguous = result.as_ref().is_err_and(|error| error.is_ambiguous);
    let mut record = network.lock_record();
    let call = Call { start, end: network.get_time(), exit_code: None, result };
    record.orders[index].calls.push(call);
    is_ambiguous
}

/// Pays the order at `index` with `meshpay pay`. Returns whether the client should repeat it.
async fn run_pay_command(network: &Network, index: usize) -> bool {
    let Order { payer, amount_cents, request, .. } = network.lock_record().orders[index].clone();
    let home = network.nodes[payer].get_home_text();
    let mut command = create_command(&["pay", "--json", "--home", home, &request.target]);
    command.arg(format!("{amount_cents}c")).arg(format!("--id={}", request.id));
    command.arg(format!("--max-fee={}c", request.max_fee_cents.unwrap()));
    command.arg(format!("--timeout={}", request.get_timeout().as_secs() + 1));
    let start = network.get_time();
    let output = tokio::task::spawn_blocking(move || command.output()).await.unwrap().unwrap();
    let exit_code = output.status.code().expect("`meshpay pay` is not killed");
    let is_ambiguous = exit_code == 4;
    let result = serde_json::from_slice(&output.stdout).map_err(|_| CallError {
        message: String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into(),
        is_ambiguous,
        is_duplicate: false,
    });
    let call = Call { start, end: network.get_time(), exit_code: Some(exit_code), result };
    network.lock_record().orders[index].calls.push(call);
    is_ambiguous
}

/// Repeats the request of the order at `index`, and waits up to `wait_ms` for a final status.
pub async fn repeat_order(network: &Network, index: usize, wait_ms: u64) -> bool {
    let request = network.lock_record().orders[index].request.clone();
    let (timeout_ms, wait) = (Some(wait_ms), Some(Wait::Final));
    let request = PayRequest { is_repeat: true, timeout_ms, wait, sent_at_ms: None, ..request };
    call_payer(network, index, request, TIMEOUT).await
}

/// Reads the invoice at `index` from its payee, once it is final or after `timeout`.
pub async fn read_invoice(network: &Network, index: usize, timeout: Duration) {
    let Till { payee, views, .. } = network.lock_record().invoices[index].clone();
    let view = match network.nodes[payee].client.wait_for_invoice(views[0].id, timeout).await {
        Ok(view) => view,
        // It tells the till that the invoice was never paid.
        Err(ClientError::Api(ErrorBody { code: ErrorCode::NotFound, .. })) => {
            let is_cancelled = views.iter().any(|it| it.status == InvoiceStatus::Cancelled);
            let status =
                if is_cancelled { InvoiceStatus::Cancelled } else { InvoiceStatus::Expired };
            Invoice { status, ..views[0].clone() }
        }
        Err(_) => return,
    };
    network.lock_record().invoices[index].views.push(view);
}

fn read_invoice_later(network: &Arc<Network>, index: usize) {
    let network = network.clone();
    tokio::spawn(async move { read_invoice(&network, index, Duration::ZERO).await });
}

/// Cancels the invoice at `index` after `delay`, and waits a little for its outcome.
async fn cancel_invoice(network: Arc<Network>, index: usize, delay: Duration) {
    tokio::time::sleep(delay).await;
    let Till { payee, views, .. } = network.lock_record().invoices[index].clone();
    network.lock_record().invoices[index].is_cancelled = true;
    if let Ok(view) = network.nodes[payee].client.cancel_invoice(views[0].id).await {
        network.lock_record().invoices[index].views.push(view);
    }
    read_invoice(&network, index, Duration::from_secs(3)).await;
}

/// Asks `payee` for an invoice, and returns its index if the answer comes within `timeout`.
pub async fn create_invoice(
    network: &Network,
    payee: usize,
    amount_cents: u64,
    lifetime_s: u64,
    timeout: Duration,
) -> Option<usize> {
    let request =
        InvoiceRequest { amount_cents, lifetime_s: Some(lifetime_s), ..Default::default() };
    let client = network.nodes[payee].client.clone().with_timeout(timeout);
    let invoice = client.create_invoice(&request).await.ok()?;
    let mut record = network.lock_record();
    record.invoices.push(Till { payee, views: vec![invoice], is_cancelled: false });
    Some(record.invoices.len() - 1)
}

/// Pays as `docs/reference/api.md` prescribes, and returns the order's index. The first API call disconnects
/// after `timeout`.
pub async fn pay_order(
    network: &Arc<Network>,
    order: Order,
    is_command: bool,
    timeout: Duration,
) -> usize {
    let (request, invoice_index) = (order.request.clone(), order.invoice_index);
    let index = {
        let mut record = network.lock_record();
        record.orders.push(order);
        record.orders.len() - 1
    };
    let mut is_ambiguous = match is_command {
        true => run_pay_command(network, index).await,
        false => call_payer(network, index, request, timeout).await,
    };
    while is_ambiguous {
        is_ambiguous = repeat_order(network, index, 2_000).await;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    if let Some(invoice_index) = invoice_index {
        read_invoice_later(network, invoice_index);
    }
    index
}

pub struct Payer {
    pub network: Arc<Network>,
    pub index: usize,
    pub payees: Vec<usize>,
    pub may_lose_disk: bool,
    pub rng: StdRng,
    pub is_stopped: Arc<AtomicBool>,
}

impl Payer {
    pub async fn make_payments(mut self) {
        let mut order_indices = Vec::new();
        while !self.is_stopped.load(Ordering::Relaxed) {
            sleep_randomly(&mut self.rng, 0..200).await;
            // Asking about a recent payment again shows what a restored disk answers.
            let recent_indices = &order_indices[order_indices.len().saturating_sub(20)..];
            if let Some(&index) = recent_indices.choose(&mut self.rng)
                && self.rng.random_bool(0.2)
            {
                self.resend_order(index).await;
            } else if let Some(order) = self.create_order().await {
                order_indices.push(self.pay_order(order).await);
            }
        }
    }

    /// A node that answered a request must also recognize an unmarked copy. Only its own disk knows of
    /// a failure, so without that disk the copy of a request that is not saved may be a new one.
    async fn resend_order(&mut self, index: usize) {
        let order = self.network.lock_record().orders[index].clone();
        let is_known =
            order.is_saved() || !self.may_lose_disk && order.iter_answers().next().is_some();
        if let Some(invoice_index) = order.invoice_index {
            read_invoice_later(&self.network, invoice_index);
        }
        if is_known && self.rng.random() {
            let request = PayRequest { sent_at_ms: None, is_first: false, ..order.request };
            call_payer(&self.network, index, request, TIMEOUT).await;
        } else {
            repeat_order(&self.network, index, 1_000).await;
        }
    }

    async fn create_order(&mut self) -> Option<Order> {
        // A third of the payments are small and go to the payee at which the node reserves money.
        let (payee, max_cents) = match self.rng.random_range(0..15) {
            0..5 => (self.payees[0], 120),
            5 => (*self.payees.choose(&mut self.rng).unwrap(), 4_000),
            _ => (*self.payees.choose(&mut self.rng).unwrap(), 600),
        };
        let amount_cents = self.rng.random_range(max_cents / 12..max_cents);
        let invoice_index = match self.rng.random_range(0..10) {
            0..4 => None,
            4..8 => Some(self.create_invoice(payee, amount_cents).await?),
            // Another client is paying the newest invoice, or has just paid it.
            _ => Some(self.network.lock_record().invoices.len().checked_sub(1)?),
        };
        let till = invoice_index.map(|index| self.network.lock_record().invoices[index].clone());
        let (payee, amount_cents, target) = match till {
            Some(till) => (till.payee, till.views[0].amount_cents, till.views[0].text.clone()?),
            None => (payee, amount_cents, self.network.nodes[payee].address.clone()),
        };
        let id = format!("{:032x}", self.rng.random::<u128>());
        let request = PayRequest {
            amount_cents: Some(amount_cents),
            max_fee_cents: Some(self.rng.random_range(5..60)),
            timeout_ms: Some(self.rng.random_range(1_500..5_000)),
            wait: Some(if self.rng.random() { Wait::Final } else { Wait::Decided }),
            is_first: true,
            ..PayRequest::new(id.parse().unwrap(), target)
        };
        let (payer, calls) = (self.index, Vec::new());
        let order = Order {
            payer,
            payee,
            amount_cents,
            invoice_index,
            request,
            must_succeed: false,
            may_be_forgotten: false,
            calls,
        };
        self.payees.contains(&payee).then_some(order)
    }

    async fn create_invoice(&mut self, payee: usize, amount_cents: u64) -> Option<usize> {
        let lifetime_s = if self.rng.random_bool(0.1) { 1 } else { 60 };
        let timeout = Duration::from_secs(1);
        let index = create_invoice(&self.network, payee, amount_cents, lifetime_s, timeout).await?;
        if self.rng.random_bool(0.15) {
            let delay = Duration::from_millis(self.rng.random_range(0..200));
            tokio::spawn(cancel_invoice(self.network.clone(), index, delay));
        }
        Some(index)
    }

    /// Pays by command or through the API, where it may disconnect at once.
    async fn pay_order(&mut self, mut order: Order) -> usize {
        let is_command = self.rng.random_bool(0.05);
        let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        order.request.sent_at_ms = (!is_command).then_some(now_ms);
        let timeout = match self.rng.random_bool(0.15) {
            true => Duration::from_millis(self.rng.random_range(0..30)),
            false => TIMEOUT,
        };
        pay_order(&self.network, order, is_command, timeout).await
    }
}

/// Records the events of `node`, forever.
pub async fn follow_events(network: Arc<Network>, node: usize) {
    loop {
        if let Ok(mut stream) = network.nodes[node].client.subscribe_events().await {
            let index = {
                let mut record = network.lock_record();
                record.subscriptions.push(Subscription { node, events: Vec::new() });
                record.subscriptions.len() - 1
            };
            while let Ok(event) = stream.receive_event().await {
                network.lock_record().subscriptions[index].events.push(event);
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Records the channels and the reservations of `node`, forever.
pub async fn sample_channels(network: Arc<Network>, node: usize) {
    loop {
        let start = network.get_time();
        if let Ok(channels) = network.nodes[node].client.list_channels().await {
            let has_funding_lock = channels.iter().any(|channel| channel.funding_lock_count > 0);
            {
                let mut record = network.lock_record();
                record.samples.push(Sample { node, start, end: network.get_time(), channels });
            }
            if has_funding_lock {
                list_reservations(&network, node).await;
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
