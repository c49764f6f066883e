//! Funds this node's own payments, and predicts that for quotes and the balance.
//!
//! The [`dispatcher`] chooses between a voucher and the router. A quote passes through it like its
//! payment, but closes and locks nothing.

mod batches;
pub(crate) mod dispatcher;
pub(crate) mod funds;
pub(crate) mod quotes;
pub(crate) mod waiters;
pub(crate) mod wallet_view;

use meshpay_base::Instant;

use self::dispatcher::Dispatcher;
use self::funds::FundsProbes;
use self::quotes::Quotes;
use self::waiters::Waiters;

/// The pending payments, and the clients that wait for a payment, a quote or the funds.
#[derive(Debug, Default)]
pub(crate) struct Payments {
    pub dispatcher: Dispatcher,
    pub quotes: Quotes,
    pub funds_probes: FundsProbes,
    pub waiters: Waiters,
}

impl Payments {
    /// Whether a client waits for a payment, a quote or the funds.
    pub fn has_client(&self) -> bool {
        self.waiters.get_next_deadline().is_some()
            || !self.quotes.is_empty()
            || self.funds_probes.get_next_deadline().is_some()
    }

    /// Returns when a payment, a quote or a probe of the funds must next advance.
    pub fn get_stage_deadline(&self) -> Option<Instant> {
        let deadlines = [
            self.dispatcher.get_next_deadline(),
            self.quotes.get_next_deadline(),
            self.funds_probes.get_next_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }
}
