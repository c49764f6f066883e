//! Gives each payer's past purchases to its wallet before the storm, and opens hub channels.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use meshpay_emulator::process::compute_join_interval_us;
use meshpay_history::Time;
use meshpay_runner::list_past_purchases;
use meshpay_runtime::model::{PastPurchase, PrepareRequest, ReservationPhase, ReservationRequest};
use meshpay_scenario::{NodeId, SECOND_US, Scenario};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Run, Site};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// The longest time between two steps of [`PreparationTimes`].
const MAX_STEP_US: u64 = 2 * SECOND_US;

/// When the wallets of a scenario prepare. As in the simulator, the payees' addresses are from after the last
/// node has joined, and all payers start at once (`journal/bugs/staggered-preparation.md`).
pub(crate) struct PreparationTimes {
    /// When the coordinator gives the payees' addresses to the clients.
    pub addresses: Time,
    requests: Time,
}

impl PreparationTimes {
    pub fn compute(scenario: &Scenario) -> Self {
        let pre_storm_us = scenario.settings.pre_storm_us;
        let joins_us = scenario.nodes.len() as u64 * compute_join_interval_us(scenario);
        let step_us = MAX_STEP_US.min(pre_storm_us / 12);
        let addresses = Time(0).subtract_us(pre_storm_us).add_us(joins_us + step_us);
        Self { addresses, requests: addresses.add_us(step_us) }
    }
}

impl Site {
    pub(super) async fn get_address(&self, node: NodeId) -> Result<String> {
        let node = self.nodes.get(&node).context("the node belongs to another worker")?;
        Ok(node.client.get_info().await?.address)
    }

    /// Starts a reservation of `node` at the hub `target`, unless one is under way. Returns whether it is open.
    pub(super) async fn open_hub_channel(
        &self,
        node: NodeId,
        target: String,
        amount_cents: u64,
    ) -> Result<bool> {
        let client = &self.nodes.get(&node).context("the node belongs to another worker")?.client;
        let mut reservations = client.list_reservations().await?.into_iter();
        if let Some(own) =
            reservations.find(|it| it.is_hub && !it.is_automatic && it.failure.is_none())
        {
            return Ok(own.phase == ReservationPhase::Open);
        }
        let request = ReservationRequest {
            target,
            amount_cents,
            max_fee_cents: None,
            timeout_ms: None,
            sent_at_ms: None,
            is_hub: true,
        };
        client.open_reservation(&request).await?;
        Ok(false)
    }
}

impl Run {
    pub(super) async fn prepare_wallets(self: Arc<Self>) {
        self.clock.sleep_until(PreparationTimes::compute(&self.scenario).requests).await;
        let addresses = self.log.lock_state().addresses.clone();
        let mut tasks = JoinSet::new();
        for (payer, purchases) in
            list_past_purchases(&self.scenario, |payee| addresses.get(&payee).cloned())
        {
            let purchases = purchases
                .into_iter()
                .map(|it| PastPurchase { payee: it.payee, amount_cents: it.amount.0 });
            if self.nodes.contains_key(&payer) {
                let request = PrepareRequest { purchases: purchases.collect(), is_dry_run: false };
                tasks.spawn(self.clone().prepare_wallet(payer, request));
            }
        }
        tasks.join_all().await;
    }

    /// Makes `request` once `payer` has an internet link.
    async fn prepare_wallet(self: Arc<Self>, payer: NodeId, request: PrepareRequest) {
        let client = &self.nodes[&payer].client;
        while self.clock.get_time() < Time(0) {
            if client.get_info().await.is_ok_and(|info| info.statistics.link_count > 0)
                && client.prepare_for_outage(&request).await.is_ok()
            {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use meshpay_scenario::{Node, NodeKind, Settings};

    use super::*;

    #[test]
    fn addresses_and_then_all_preparations_follow_the_last_join() {
        for (pre_storm_s, expected_times_s) in [(600, [-574.0, -572.0]), (12, [-5.0, -4.0])] {
            let mut settings = Settings::new("large", SECOND_US);
            settings.pre_storm_us = pre_storm_s * SECOND_US;
            let scenario = Scenario::new(settings, vec![Node::new(NodeKind::Phone); 6000]);
            let PreparationTimes { addresses, requests } = PreparationTimes::compute(&scenario);
            assert_eq!([addresses, requests].map(Time::to_seconds), expected_times_s);
        }
    }
}
