//! Carries out the steps of [`fund_pooling`](crate::fund_pooling).

use meshpay_base::{Instant, NodeKind, Now};
use meshpay_protocol::{Amount, NodeKey, Refusal, Store};

use super::Node;
use crate::fund_pooling::{PoolingStep, PoolingTimer, list_stranded_reservations, plan_pooling};
use crate::ledger_sync::LedgerRequest;
use crate::peers::control_sender::KeySources;

impl Node {
    /// Asks a gateway for a view if money should move. Only its answer shows that a close would end.
    pub(super) fn request_pooling_view(&mut self, now: Instant) {
        self.pooling_timer = Some(PoolingTimer::start(now));
        let is_requested = self.ledger_sync.has_forwarded_sync()
            || self.ledger_sync.iter_queued_requests().next().is_some();
        // Without a queued request, the search for a gateway would back off to one query a day.
        if !is_requested && !self.list_pooling_steps().is_empty() {
            self.ledger_sync.queue_request(now, None, LedgerRequest::Synchronize);
        }
    }

    /// Starts the steps that are due after a view that a gateway has delivered.
    pub(super) fn pool_funds(&mut self, now: Now, store: &dyn Store) {
        for step in self.list_pooling_steps() {
            // The next view repeats a refused step.
            self.start_pooling_step(now.monotonic, step).ok();
        }
        if self.pooling_timer.is_some() {
            self.call_reservations(now, store, |engine, reservations, _, context| {
                for id in list_stranded_reservations(engine) {
                    reservations.close_reservation(engine, context, id);
                }
            });
        }
    }

    fn list_pooling_steps(&self) -> Vec<PoolingStep> {
        // The engine does not know what a queued proposal will take from the account.
        if self.pooling_timer.is_none()
            || !self.ledger_sync.is_offline()
            || self.ledger_sync.iter_request_peers().next().is_some()
        {
            return Vec::new();
        }
        let kept_amount = Amount(self.config.refills.min_account_cents)
            .saturating_add(self.town.enrollment.sum_unopened_deposits(&self.engine));
        let sources = KeySources { engine: &self.engine, routing: &self.pathfinder };
        let sender = &self.peers.control_sender;
        let planned_ids = self.town.enrollment.list_planned_ids();
        plan_pooling(&self.engine, kept_amount, &planned_ids, |peer: NodeKey| {
            let kiosks = self.pathfinder.router.list_kiosk_peers(peer.to_address()).into_iter();
            kiosks
                .filter_map(|address| sender.find_key(&self.transport, sources, address))
                .collect()
        })
    }

    fn start_pooling_step(&mut self, now: Instant, step: PoolingStep) -> Result<(), Refusal> {
        match step {
            PoolingStep::Open { kiosk, deposit } => {
                let opening =
                    self.engine.make_opening((kiosk, NodeKind::Kiosk), deposit, Amount::ZERO)?;
                self.transport.remember_key(kiosk);
                self.ledger_sync.queue_request(now, None, LedgerRequest::Open(opening));
                Ok(())
            }
            PoolingStep::Refill { id, deposit } => self.engine.refill_channel(id, deposit),
            PoolingStep::Close(id) => {
                self.town.enrollment.revoke_consent(&mut self.engine, id);
                self.engine.close_channel(id, false)
            }
        }
    }
}
