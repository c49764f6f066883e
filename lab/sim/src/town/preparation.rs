//! Gives each payer's past purchases to its wallet before the storm.

use std::collections::{BTreeSet, HashMap};

use meshpay_node::api::{PastPurchase, Request};
use meshpay_protocol::Amount;
use meshpay_scenario::{NodeId, Scenario};

use super::Town;
use super::tasks::Task;

/// The time in which the nodes boot, and then that in which the payees give their addresses.
const STEP_US: i64 = 400_000;

impl Town<'_> {
    pub(super) fn schedule_preparation(&mut self) {
        let start_us = -self.scenario.settings.pre_storm_us.cast_signed();
        if self.scenario.past_purchases.is_empty() || start_us + 2 * STEP_US >= 0 {
            return;
        }
        let payees = self.scenario.past_purchases.iter().map(|purchase| purchase.payee);
        for node in BTreeSet::from_iter(payees) {
            self.tasks.push(start_us + STEP_US, Task::FetchAddress { node });
        }
        self.tasks.push(start_us + 2 * STEP_US, Task::Prepare);
    }
}

/// Returns each payer's request.
pub(super) fn build_requests(
    scenario: &Scenario,
    addresses: &HashMap<NodeId, String>,
) -> Vec<(NodeId, Request)> {
    let requests = scenario.group_past_purchases().into_iter().map(|(payer, rows)| {
        let purchases = rows.into_iter().filter_map(|row| {
            let payee = addresses.get(&row.payee)?.clone();
            Some(PastPurchase { payee, amount: Amount(row.amount_cents) })
        });
        (payer, Request::Prepare { purchases: purchases.collect(), is_dry_run: false })
    });
    requests.collect()
}
