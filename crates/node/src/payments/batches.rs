//! What the earlier quotes of a batch have asked for. The router keeps their load on each hop.

use std::collections::BTreeMap;

use meshpay_base::Instant;
use meshpay_protocol::{Amount, NodeKey};

use crate::fifo_map::FifoMap;

const MAX_BATCH_COUNT: usize = 32;

#[derive(Debug)]
pub(super) struct QuoteBatch {
    pub started_at: Instant,
    /// The sum of the amounts that no voucher pays, with those whose quotes are still running.
    pub routed_amount: Amount,
    vouchers: BTreeMap<NodeKey, (Amount, Amount)>,
}

impl QuoteBatch {
    /// Returns the amount and the fee of the vouchers to `payee`.
    pub fn get_vouchers(&self, payee: NodeKey) -> (Amount, Amount) {
        self.vouchers.get(&payee).copied().unwrap_or_default()
    }

    pub fn set_vouchers(&mut self, payee: NodeKey, amount: Amount, fee: Amount) {
        self.vouchers.insert(payee, (amount, fee));
    }
}

/// The batches that were used last.
#[derive(Debug, Default)]
pub(super) struct QuoteBatches(FifoMap<u64, QuoteBatch, MAX_BATCH_COUNT>);

impl QuoteBatches {
    pub fn find_batch(&self, id: Option<u64>) -> Option<&QuoteBatch> {
        self.0.get(&id?)
    }

    pub fn get_or_insert_batch(&mut self, now: Instant, id: u64) -> &mut QuoteBatch {
        let create_batch = || QuoteBatch {
            started_at: now,
            routed_amount: Amount::ZERO,
            vouchers: BTreeMap::new(),
        };
        let batch = self.0.remove(&id).unwrap_or_else(create_batch);
        self.0.insert(id, batch);
        self.0.get_mut(&id).expect("the batch was just inserted")
    }
}
