//! What the wallet clients request.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_node::api::PastPurchase;
use meshpay_protocol::{Amount, PaymentId};
use meshpay_scenario::{Method, NodeId, Payment, Scenario};

use crate::setup::build_fee_policy;

/// Returns the id of the scenario's payment `index`.
pub fn build_payment_id(index: u32) -> PaymentId {
    PaymentId(u128::from(index).to_be_bytes())
}

/// The inverse of [`build_payment_id`].
pub fn parse_payment_id(id: PaymentId) -> Option<u32> {
    u128::from_be_bytes(id.0).try_into().ok()
}

/// Returns the fee of the longest allowed route. A scenario sets no maximum fee, so none binds.
pub fn compute_max_fee(scenario: &Scenario, payment: &Payment) -> Amount {
    let policy = build_fee_policy(scenario);
    let amount = Amount(payment.amount_cents);
    let add_fee = |sum: Amount, _| sum.checked_add(policy.compute_fee(sum)).unwrap_or(Amount::MAX);
    (1..scenario.settings.max_hop_count).fold(amount, add_fee).saturating_sub(amount)
}

/// Returns the nodes that a payment of `scenario` pays at their static address.
pub fn list_address_payees(scenario: &Scenario) -> BTreeSet<NodeId> {
    let payments = scenario.payments.iter().filter(|payment| payment.method == Method::Address);
    payments.map(|payment| payment.payee).collect()
}

/// Returns the nodes whose static address [`list_past_purchases`] needs.
pub fn list_past_payees(scenario: &Scenario) -> BTreeSet<NodeId> {
    scenario.past_purchases.iter().map(|purchase| purchase.payee).collect()
}

/// Returns the purchases that each payer gives its wallet before the storm, without those for whose
/// payee `find_address` returns `None`.
pub fn list_past_purchases(
    scenario: &Scenario,
    find_address: impl Fn(NodeId) -> Option<String>,
) -> BTreeMap<NodeId, Vec<PastPurchase>> {
    let groups = scenario.group_past_purchases().into_iter().map(|(payer, rows)| {
        let purchases = rows.into_iter().filter_map(|row| {
            Some(PastPurchase { payee: find_address(row.payee)?, amount: Amount(row.amount_cents) })
        });
        (payer, purchases.collect())
    });
    groups.collect()
}
