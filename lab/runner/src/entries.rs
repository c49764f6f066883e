//! The history records that a runner writes.

use meshpay_history::{Entry, PaymentName, PublicKey};
use meshpay_protocol::NodeKey;
use meshpay_protocol::ledger::Outcome;
use meshpay_protocol::state::Side;
use meshpay_scenario::{Attack, Fault, FaultKind, NodeId, Payment, SECOND_US};

use crate::client::build_payment_id;

/// How often a runner samples the size of every node's state.
pub const SAMPLE_INTERVAL_US: u64 = 300 * SECOND_US;

/// Returns the record that `node` has `key`.
pub fn build_identity_entry(node: NodeId, key: NodeKey, is_dishonest: bool) -> Entry {
    Entry::Identity { node, address: key.to_address(), public_key: PublicKey(key.0), is_dishonest }
}

/// Returns the record of what the ledger paid for a channel in which `node_a` has `side_a`.
pub fn build_payout_entry([node_a, node_b]: [NodeId; 2], side_a: Side, outcome: &Outcome) -> Entry {
    let sides = [side_a, side_a.opposite()];
    let [payout_a, payout_b] = sides.map(|side| outcome.payouts[side].0);
    let [refill_a, refill_b] = sides.map(|side| outcome.refill_totals[side].0);
    Entry::Payout { node_a, node_b, payout_a, payout_b, refill_a, refill_b }
}

/// Returns the record of a client's request for the scenario's payment `index`.
pub fn build_request_entry(index: u32, payment: &Payment, is_repeat: bool) -> Entry {
    Entry::Request {
        index,
        payment: PaymentName(build_payment_id(index).0),
        payer: payment.payer,
        payee: payment.payee,
        amount: payment.amount_cents,
        deadline: meshpay_history::Time::from_us(payment.get_deadline_us()),
        is_repeat,
    }
}

/// Returns the record of a payment that failed for `reason`.
pub fn build_failure_entry(index: u32, reason: &str) -> Entry {
    let status = meshpay_history::PaymentStatus::Failed;
    Entry::Reply { index, status, reason: Some(reason.into()), fee: None, receipt: None }
}

/// Returns the record of the start of `fault`.
pub fn build_fault_entry(fault: &Fault) -> Entry {
    use meshpay_history::FaultKind as Kind;
    let (kind, value_us) = match fault.kind {
        FaultKind::Reboot => (Kind::Reboot, 0.0),
        FaultKind::Pause => (Kind::Pause, 0.0),
        FaultKind::Suspend => (Kind::Suspend, 0.0),
        FaultKind::StaleDisk { age_us } => (Kind::StaleDisk, age_us as f64),
        FaultKind::EmptyDisk => (Kind::EmptyDisk, 0.0),
        FaultKind::ClockSkew { offset_us } => (Kind::ClockSkew, offset_us as f64),
        FaultKind::Attack(Attack::Blackhole) => (Kind::Blackhole, 0.0),
        FaultKind::Attack(Attack::ForgeRoutes { interval_us }) => {
            (Kind::ForgeRoutes, interval_us as f64)
        }
        FaultKind::Attack(Attack::Impersonate { .. }) => (Kind::Impersonate, 0.0),
        FaultKind::Attack(Attack::Jam) => (Kind::Jam, 0.0),
    };
    let duration_s = fault.duration_us as f64 / SECOND_US as f64;
    Entry::Fault { node: fault.node, kind, duration_s, value_s: value_us / SECOND_US as f64 }
}
