//! Prices a payment from the sources that it would use, after the earlier payments of its batch.

use std::collections::BTreeMap;

use meshpay_base::Now;
use meshpay_protocol::{Amount, FailureReason, NodeKey, Party, ReleaseCause};
use meshpay_routing::{Quote, QuoteOptions};

use crate::funds::is_usable;
use crate::io::RequestId;
use crate::node::Node;
use crate::pathfinding::{MeshRadio, RouteRequest, SearchSubject};

pub(crate) const MAX_BATCH_COUNT: usize = 32;

/// What the quotes of one batch have asked for. The router keeps their load on each hop.
#[derive(Debug, Default)]
pub(crate) struct QuoteBatch {
    /// The amount and the fee of the vouchers to each payee.
    vouchers: BTreeMap<NodeKey, (Amount, Amount)>,
    /// The sum of the other amounts, with those whose quotes are still running.
    routed: Amount,
}

impl Node {
    /// Returns the quote of `request` and adds it to `batch`. `None` means that the router replies.
    pub(crate) fn quote_payment(
        &mut self,
        now: Now,
        id: RequestId,
        request: &RouteRequest,
        mut options: QuoteOptions,
        batch: &mut QuoteBatch,
    ) -> Option<Result<Quote, FailureReason>> {
        let RouteRequest { payee, amount, max_fee, .. } = *request;
        let mut needed = Amount(1);
        if !options.is_max {
            let (earlier, earlier_fee) = batch.vouchers.get(&payee).copied().unwrap_or_default();
            let total = earlier.saturating_add(amount);
            if let Some(total_fee) = self.quote_voucher(now.monotonic, payee, total)
                && let fee = total_fee.saturating_sub(earlier_fee)
                && fee <= max_fee
            {
                batch.vouchers.insert(payee, (total, total_fee));
                return Some(Ok(Quote {
                    amount,
                    fee,
                    part_count: 1,
                    largest_part: amount,
                    relay_balance: None,
                }));
            }
            let estimator = self.get_release_estimator();
            // A batch that exceeds the funds still closes reservations for the payments that fit.
            let balances = self.engine.iter_channels().filter(is_usable).map(|it| it.own_balance);
            let funds = balances.chain([estimator.sum_releasable_funds(now)]).sum();
            batch.routed = batch.routed.saturating_add(amount).min(funds);
            options.released = estimator.predict_release(now, batch.routed.max(amount), max_fee);
            let own_hops =
                options.released.iter().filter(|(hop, _)| hop[0] == self.key.to_address());
            needed = amount.saturating_sub(own_hops.map(|(_, released)| *released).sum());
        }
        // The router also prices routes that are carried, which is not what can be paid now.
        if self.mesh.iter_neighbors().next().is_some()
            && let Some(peer) = self.find_missing_peer(now.monotonic, needed)
        {
            let receiver =
                if peer == payee.to_address() { Party::Payee } else { Party::Relay(peer) };
            let (sender, cause) = (Party::Payer, ReleaseCause::Unreachable);
            return Some(Err(FailureReason::HopFailed { sender, receiver, cause }));
        }
        let radio = MeshRadio { mesh: &self.mesh, now: now.monotonic };
        self.pathfinder.start_search_with(&radio, SearchSubject::Quote(id), request, options);
        None
    }
}
