//! Carries out the steps of [`fund_pooling`](crate::fund_pooling).

use meshpay_base::{Instant, Now};
use meshpay_protocol::{Amount, NodeKey, Refusal, Store};

use super::Node;
use crate::fund_pooling::{PoolingStep, PoolingTimer, list_stranded_reservations, plan_pooling};
use crate::ledger_sync::LedgerRequest;
use crate::peers::PeerView;

impl Node {
    /// Asks a gateway for a view if money should move. Only its answer shows that a close would end.
    pub(super) fn request_pooling_view(&mut self, now: Instant) {
        if let Some(timer) = &mut self.pooling_timer {
            timer.schedule_check(now);
        }
        let is_requested = self.ledger_sync.has_forwarded_sync()
            || self.ledger_sync.iter_queued_requests().next().is_some();
        // Without a queued request, the search for a gateway would back off to one query a day.
        if !is_requested && !self.list_pooling_steps(now).is_empty() {
            self.ledger_sync.queue_request(&self.engine, now, None, LedgerRequest::Synchronize);
        }
    }

    /// Starts the steps that are due after a view that a gateway has delivered.
    pub(super) fn pool_funds(&mut self, now: Now, store: &dyn Store) {
        for step in self.list_pooling_steps(now.monotonic) {
            // The next view repeats a refused step.
            self.start_pooling_step(step).ok();
        }
        if self.pooling_timer.is_some() {
            self.call_reservations(now, store, |engine, reservations, _, context| {
                for id in list_stranded_reservations(engine) {
                    reservations.close_reservation(engine, context, id);
                }
            });
        }
    }

    fn list_pooling_steps(&self, now: Instant) -> Vec<PoolingStep> {
        // A close is irreversible, so it waits until the ledger has decided the user's requests.
        if !self.pooling_timer.as_ref().is_some_and(PoolingTimer::is_outage)
            || self.ledger_sync.iter_request_peers().next().is_some()
            || self.engine.iter_channels().any(|channel| channel.deposits.is_superseded)
        {
            return Vec::new();
        }
        let kept_amount = Amount(self.config.refills.min_account_cents)
            .saturating_add(self.sum_promised_deposits());
        let peers = PeerView::new(now, &self.transport, &self.peers.reachability);
        let planned_ids = self.town.enrollment.list_planned_ids();
        plan_pooling(&self.engine, kept_amount, &planned_ids, peers, |peer: NodeKey| {
            let kiosks = self.pathfinder.router.list_kiosk_peers(peer.to_address());
            kiosks.into_iter().any(|kiosk| peers.is_in_reach(kiosk))
        })
    }

    fn start_pooling_step(&mut self, step: PoolingStep) -> Result<(), Refusal> {
        match step {
            PoolingStep::Refill { id, deposit } => self.engine.refill_channel(id, deposit),
            PoolingStep::Close(id) => {
                self.town.enrollment.revoke_consent(&mut self.engine, id);
                self.engine.close_channel(id, false)
            }
        }
    }
}
