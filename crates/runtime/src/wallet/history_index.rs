//! What is derived from the whole history: sales and refunds by time, and which payment returns
//! which. The history only grows, so each entry is read once in a boot.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering;

use meshpay_node::api::{Request, Response};
use meshpay_protocol::{
    self as protocol, Activity, Amount, NodeKey, PaymentId, PaymentStatus, Terms,
};
use tokio::sync::MutexGuard;

use super::{Answer, Wallet, call_node};
use crate::model::{HistoryEntry, HistoryQuery, TakingsInterval, derive_payment_ids};

/// A refund that release 0.2 paid after more failed attempts than this is listed as an ordinary payment.
const MAX_REFUND_FAILURE_COUNT: u64 = 31;

/// The sequence of a payment's history entry, and the payment's id.
type PaymentEntry = (u64, PaymentId);

/// The entries of one [`TakingsInterval`].
pub(super) struct Interval {
    pub takings: TakingsInterval,
    pub sale_sequences: Vec<u64>,
    /// Covers every entry of the interval, and others if the clock has been set back.
    pub sequences: Range<u64>,
}

#[derive(Default)]
pub(super) struct HistoryIndex {
    /// By start time.
    intervals: BTreeMap<u64, Interval>,
    /// The payments that no opposite payment of their amount has followed, by payer and payee.
    unmatched: HashMap<(NodeKey, NodeKey, Amount), Vec<PaymentEntry>>,
    /// The other payments, by their refund's series and each of its ids in release 0.2, with their group's index.
    refund_ids: HashMap<PaymentId, (usize, PaymentEntry)>,
    group_indexes: HashMap<(NodeKey, NodeKey, Amount), usize>,
    /// The id of the refund, by the sequence of the payment that it returns.
    refunded_by: HashMap<u64, PaymentId>,
    /// The id of the returned payment, by the sequence of the refund.
    refund_of: HashMap<u64, PaymentId>,
    /// The id and the sequence of each sent or received payment.
    payments: BTreeSet<(PaymentId, u64)>,
    entry_count: u64,
    /// Identifies the boot whose store was read.
    boot_count: u64,
}

impl HistoryIndex {
    /// The intervals that start in `times`, oldest first.
    pub fn iter_intervals(&self, times: Range<u64>) -> impl DoubleEndedIterator<Item = &Interval> {
        self.intervals.range(times.start..times.end.max(times.start)).map(|(_, it)| it)
    }

    /// The sequences below `before` of the payments with `id`, newest first.
    pub fn find_sequences(&self, id: PaymentId, before: u64) -> Vec<u64> {
        self.payments.range((id, 0)..(id, before)).rev().map(|(_, sequence)| *sequence).collect()
    }

    /// The ids among `ids` of sent or received payments.
    pub fn list_payment_ids(&self, ids: RangeInclusive<PaymentId>) -> Vec<PaymentId> {
        self.payments.range((*ids.start(), 0)..=(*ids.end(), u64::MAX)).map(|(id, _)| *id).collect()
    }

    /// Whether `id` is that of the refund of a payment with the payer, payee and amount of `terms`.
    pub fn is_refund_id(&self, terms: &Terms, id: PaymentId) -> bool {
        let originals = self.unmatched.get(&(terms.payer, terms.payee, terms.amount));
        self.find_original(id).is_some()
            || originals.into_iter().flatten().any(|(_, original_id)| {
                let ids = derive_payment_ids("refund", terms.payer, 0, &original_id.to_string());
                ids[0].to_retry(0) == id.to_retry(0)
            })
    }

    /// The entry of `refund_ids` for `id` or for its series.
    fn find_original(&self, id: PaymentId) -> Option<(usize, PaymentEntry)> {
        self.refund_ids.get(&id).or_else(|| self.refund_ids.get(&id.to_retry(0))).copied()
    }

    /// Converts `entry`, and marks it if it is a refund or is refunded.
    pub fn describe_entry(&self, entry: protocol::HistoryEntry) -> HistoryEntry {
        HistoryEntry {
            refund_of: self.refund_of.get(&entry.sequence).copied(),
            refunded_by: self.refunded_by.get(&entry.sequence).copied(),
            ..entry.into()
        }
    }

    fn add_entry(
        &mut self,
        protocol::HistoryEntry { sequence, time, activity }: protocol::HistoryEntry,
    ) {
        let payment = match &activity {
            Activity::Received { receipt, .. } => Some((true, &receipt.terms)),
            Activity::Sent(payment) => match &payment.status {
                PaymentStatus::Saved { receipt, .. } => Some((false, &receipt.terms)),
                _ => None,
            },
            _ => None,
        };
        self.payments.extend(payment.map(|(_, terms)| (terms.payment_id, sequence)));
        let is_refund = payment.is_some_and(|(_, terms)| self.match_refund(sequence, terms))
            || matches!(&activity, Activity::Received { receipt, memo }
                if receipt.terms.invoice_id.is_none() && memo == Activity::REFUND_MEMO);
        let time = time.0 - time.0 % TakingsInterval::DURATION_S;
        let interval = self.intervals.entry(time).or_insert_with(|| Interval {
            takings: TakingsInterval { time, ..TakingsInterval::default() },
            sale_sequences: Vec::new(),
            sequences: sequence..sequence,
        });
        interval.sequences.end = sequence + 1;
        match payment {
            Some((true, terms)) if !is_refund => {
                interval.takings.count += 1;
                interval.takings.amount_cents += terms.amount.0;
                interval.sale_sequences.push(sequence);
            }
            Some((false, terms)) if is_refund => {
                interval.takings.refund_count += 1;
                interval.takings.refund_cents += terms.amount.0;
            }
            _ => {}
        }
    }

    /// Returns whether the payment with `terms` returns an earlier one. A refund's id is derived
    /// from that payment, so both ends recognize it without a message.
    fn match_refund(&mut self, sequence: u64, terms: &Terms) -> bool {
        let Terms { payer, payee, amount, payment_id, invoice_id, .. } = *terms;
        let opposite = (payee, payer, amount);
        if invoice_id.is_none()
            && let Some(originals) = self.unmatched.remove(&opposite)
        {
            let group_count = self.group_indexes.len();
            let group_index = *self.group_indexes.entry(opposite).or_insert(group_count);
            for original in originals {
                let subject = original.1.to_string();
                self.refund_ids.extend((0..=MAX_REFUND_FAILURE_COUNT).flat_map(|failure_count| {
                    let ids = derive_payment_ids("refund", payee, failure_count, &subject);
                    [ids[0].to_retry(0), ids[1]].map(|id| (id, (group_index, original)))
                }));
            }
        }
        if let Some((group_index, (original_sequence, original_id))) =
            self.find_original(payment_id)
            && self.group_indexes.get(&opposite) == Some(&group_index)
        {
            self.refunded_by.insert(original_sequence, payment_id);
            self.refund_of.insert(sequence, original_id);
            return true;
        }
        self.unmatched.entry((payer, payee, amount)).or_default().push((sequence, payment_id));
        false
    }
}

impl Wallet {
    /// Returns the index with the entries that are new. Cancel-safe.
    pub(super) async fn update_history_index(&self) -> Answer<MutexGuard<'_, HistoryIndex>> {
        let mut index = self.history_index.lock().await;
        let request = Request::ListHistory { before: None, limit: 1 };
        let newest = call_node!(self, request, Response::History);
        let total_count = newest.first().map_or(0, |entry| entry.sequence + 1);
        let boot_count = self.handle.boot_count.load(Ordering::Relaxed);
        if index.boot_count != boot_count {
            *index = HistoryIndex { boot_count, ..HistoryIndex::default() };
        }
        while index.entry_count < total_count {
            let end = total_count.min(index.entry_count + HistoryQuery::MAX_LIMIT as u64);
            let limit = (end - index.entry_count) as usize;
            let request = Request::ListHistory { before: Some(end), limit };
            for entry in call_node!(self, request, Response::History).into_iter().rev() {
                index.add_entry(entry);
            }
            index.entry_count = end;
        }
        Ok(index)
    }
}
