//! The wallet's payments as the checks of a batch see them: what each proves about its origin and its start.

use std::collections::HashSet;

use meshpay_protocol::{NodeKey, PaymentId};

use super::name::BatchName;
use super::runs::PlannedPayment;
use crate::model::{Payment, PaymentStatus};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordState {
    /// A due row of another run. The node has no record of it yet.
    Planned,
    /// It is running or saved, and this store has recorded its start.
    Started,
    /// Lost history has paid it, and this store has only fetched its receipt.
    Recovered,
    Failed,
}

/// A payment of this wallet.
#[derive(Clone, Debug)]
pub struct EarlierPayment {
    pub id: PaymentId,
    pub payee: NodeKey,
    pub amount_cents: u64,
    pub memo: String,
    pub state: RecordState,
    /// The length of the history at its start, if that is proven.
    pub start_sequence: Option<u64>,
    /// The sequence of its history entry, once it has ended.
    pub end_sequence: Option<u64>,
}

impl From<&Payment> for EarlierPayment {
    fn from(active: &Payment) -> Self {
        Self {
            id: active.id,
            payee: active.payee_key,
            amount_cents: active.amount_cents,
            memo: active.memo.clone(),
            state: RecordState::Started,
            // A recovering payment may turn out to be one of lost history.
            start_sequence: (active.start_sequence)
                .filter(|_| active.status != PaymentStatus::Recovering),
            end_sequence: None,
        }
    }
}

impl From<&PlannedPayment> for EarlierPayment {
    fn from(planned: &PlannedPayment) -> Self {
        Self {
            id: planned.id,
            payee: planned.payee,
            amount_cents: planned.amount_cents,
            memo: planned.memo.clone(),
            state: RecordState::Planned,
            start_sequence: None,
            end_sequence: None,
        }
    }
}

impl EarlierPayment {
    /// Whether it is saved or running.
    pub fn has_moved_money(&self) -> bool {
        matches!(self.state, RecordState::Started | RecordState::Recovered)
    }

    /// Returns an upper bound of `start_sequence`.
    pub fn get_latest_start(&self) -> u64 {
        self.start_sequence.or(self.end_sequence).unwrap_or(u64::MAX)
    }

    /// Returns the name in the memo, if the id follows from it.
    pub fn find_batch(&self) -> Option<BatchName> {
        self.memo.parse::<BatchName>().ok()?.match_payment(self.payee, self.id, &self.memo)
    }

    /// Returns what `--after` calls the payment: the name of its batch, or else its id. A payment that was
    /// recovered from a channel has no memo, but its id shows whether one of `predecessors` made it.
    pub fn get_origin(&self, predecessors: &[BatchName]) -> BatchName {
        let lacks_memo = self.state == RecordState::Recovered && self.memo.is_empty();
        let find_predecessor =
            || predecessors.iter().find(|it| lacks_memo && it.covers_id(self.payee, self.id));
        (self.find_batch().or_else(|| find_predecessor().cloned()))
            .unwrap_or_else(|| self.id.to_string().parse().expect("an id has letters or digits"))
    }
}

/// Returns the payees of the `other_payments` that may have started after the first of `batch_payments`.
pub fn list_later_payees(
    batch_payments: &[EarlierPayment],
    other_payments: &[EarlierPayment],
) -> HashSet<NodeKey> {
    let recorded = batch_payments.iter().filter(|it| it.state != RecordState::Planned);
    // `None` is the lowest, and stands for a start that may precede every other payment.
    let Some(start) = recorded.map(|it| it.start_sequence).min() else { return HashSet::new() };
    let others = other_payments.iter().filter(|it| it.state != RecordState::Failed);
    others.filter(|it| Some(it.get_latest_start()) > start).map(|it| it.payee).collect()
}
