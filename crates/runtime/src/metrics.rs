//! Prometheus metrics.

use meshpay_node::api::WalletEvent;
use meshpay_protocol::PaymentStatus;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::model::Info;

/// The counters of the process. They outlive a boot of the node.
#[derive(Debug)]
pub(crate) struct Metrics {
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
    pub storage_failures: Counter,
    pub commit_duration: Histogram,
    saved_payments: Counter,
    failed_payments: Family<[(&'static str, &'static str); 1], Counter>,
    received_payments: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            sent_bytes: Counter::default(),
            received_bytes: Counter::default(),
            storage_failures: Counter::default(),
            commit_duration: Histogram::new(exponential_buckets(0.000_25, 4.0, 8)),
            saved_payments: Counter::default(),
            failed_payments: Family::default(),
            received_payments: Counter::default(),
        }
    }
}

impl Metrics {
    pub fn count_event(&self, event: &WalletEvent) {
        match event {
            WalletEvent::Invoice(_) | WalletEvent::Reservation(_) => return,
            WalletEvent::Received(_) => self.received_payments.inc(),
            WalletEvent::Payment(payment) => match payment.status {
                PaymentStatus::Saved { .. } => self.saved_payments.inc(),
                PaymentStatus::Failed(reason, _) => {
                    self.failed_payments.get_or_create(&[("reason", reason.as_str())]).inc()
                }
                _ => return,
            },
        };
    }

    /// Returns the text exposition. `info` is `None` while the node is stopped.
    pub fn encode_text(&self, info: Option<&Info>) -> String {
        let mut registry = Registry::with_prefix("meshpay");
        let is_up = ConstGauge::new(i64::from(info.is_some()));
        registry.register("up", "Whether the node runs; 0 after a storage failure", is_up);
        for (name, help, counter) in [
            ("link_sent_bytes", "Frame bytes sent", &self.sent_bytes),
            ("link_received_bytes", "Frame bytes received", &self.received_bytes),
            ("storage_failures", "Failed commits, reads and boots", &self.storage_failures),
            ("payments_saved", "Own payments that were saved", &self.saved_payments),
            ("payments_received", "Payments to this node", &self.received_payments),
        ] {
            registry.register(name, help, counter.clone());
        }
        let (failed, duration) = (self.failed_payments.clone(), self.commit_duration.clone());
        registry.register("payments_failed", "Own payments that failed", failed);
        registry.register("commit_duration_seconds", "Time to make a batch durable", duration);
        if let Some(info) = info {
            register_node_state(&mut registry, info);
        }
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a String cannot fail");
        text
    }
}

fn register_node_state(registry: &mut Registry, info: &Info) {
    let (balance, counts) = (info.balance, info.statistics);
    for (name, help, value) in [
        ("balance_cents", "Own funds in channels, without locks", balance.balance_cents),
        ("locked_cents", "Own funds in open locks", balance.locked_cents),
        ("max_sendable_cents", "The most that one payment can deliver", balance.max_sendable_cents),
        (
            "max_receivable_cents",
            "The most that one payment can bring",
            balance.max_receivable_cents,
        ),
        ("ledger_visit_timestamp_seconds", "The last ledger-signed time", info.ledger_time),
        ("links", "Links that are up", counts.link_count as u64),
        ("channels", "Own channels", counts.channel_count as u64),
        ("busy_channels", "Channels that wait for their peer", counts.busy_channel_count as u64),
        ("open_locks", "Open locks in both directions", counts.open_lock_count as u64),
        ("active_payments", "Own payments that are not final", counts.active_payment_count as u64),
        (
            "known_channels",
            "Other nodes' channels in the router",
            counts.known_channel_count as u64,
        ),
        ("mesh_state_bytes", "Size of the mesh's state", counts.mesh_state_bytes as u64),
        ("routing_state_bytes", "Size of the router's state", counts.routing_state_bytes as u64),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("payment_messages", "Payment messages originated", counts.payment_message_count),
        ("rejected_messages", "Invalid or rate-limited messages", counts.rejected_message_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
}
