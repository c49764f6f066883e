//! What the earlier quotes of a batch have asked for. The router keeps their load on each hop.

use std::collections::BTreeMap;

use meshpay_protocol::{Amount, NodeKey};

use crate::fifo_map::FifoMap;

const MAX_BATCH_COUNT: usize = 32;

#[derive(Debug, Default)]
pub(super) struct QuoteBatch {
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
    pub fn get_or_insert_batch(&mut self, id: u64) -> &mut QuoteBatch {
        let batch = self.0.remove(&id).unwrap_or_default();
        self.0.insert(id, batch);
        self.0.get_mut(&id).expect("the batch was just inserted")
    }
}
