//! Gives each payer's past purchases to its wallet before the storm, and opens hub channels.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use meshpay_emulator::process::compute_join_interval_us;
use meshpay_history::Time;
use meshpay_runner::list_past_purchases;
use meshpay_runtime::model::{PastPurchase, PrepareRequest, ReservationPhase, ReservationRequest};
use meshpay_scenario::{NodeId, Scenario};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{Run, Site};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Returns when `payer` prepares. As in the simulator, every node has its links by then. The payers
/// follow each other as they joined, within an eighth of the pre-storm period.
fn compute_preparation_time(scenario: &Scenario, payer: NodeId) -> Time {
    let (node_count, pre_storm_us) = (scenario.nodes.len() as u64, scenario.settings.pre_storm_us);
    let join_interval_us = compute_join_interval_us(scenario);
    let offset_us = u64::from(payer) * join_interval_us.min(pre_storm_us / 8 / node_count);
    Time(0).subtract_us(pre_storm_us).add_us(node_count * join_interval_us + offset_us)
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
    pub(super) fn spawn_preparations(self: &Arc<Self>, tasks: &mut JoinSet<()>) {
        let state = self.log.lock_state();
        let find_address = |payee| state.addresses.get(&payee).cloned();
        for (payer, purchases) in list_past_purchases(&self.scenario, find_address) {
            let purchases = purchases
                .into_iter()
                .map(|it| PastPurchase { payee: it.payee, amount_cents: it.amount.0 });
            if self.nodes.contains_key(&payer) {
                let request = PrepareRequest { purchases: purchases.collect(), is_dry_run: false };
                tasks.spawn(self.clone().prepare_wallet(payer, request));
            }
        }
    }

    /// Makes `request` once `payer` has an internet link.
    async fn prepare_wallet(self: Arc<Self>, payer: NodeId, request: PrepareRequest) {
        let client = &self.nodes[&payer].client;
        self.clock.sleep_until(compute_preparation_time(&self.scenario, payer)).await;
        // A search that precedes the first routing tables fails, and is repeated seconds later.
        sleep(POLL_INTERVAL).await;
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
    use meshpay_scenario::{Node, NodeKind, SECOND_US, Settings};

    use super::*;

    #[test]
    fn payers_prepare_after_the_last_node_has_joined() {
        for (pre_storm_s, expected_times_s) in [(600, [-576.0, -552.004]), (24, [-12.0, -9.0005])] {
            let mut settings = Settings::new("large", SECOND_US);
            settings.pre_storm_us = pre_storm_s * SECOND_US;
            let scenario = Scenario::new(settings, vec![Node::new(NodeKind::Phone); 6000]);
            let times = [0, 5999].map(|payer| compute_preparation_time(&scenario, payer));
            assert_eq!(times.map(Time::to_seconds), expected_times_s);
        }
    }
}
