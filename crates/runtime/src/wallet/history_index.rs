//! What is derived from the whole history: sales and refunds by time, and which payment returns
//! which. The history only grows, so each entry is read once in a boot.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering;

use meshpay_node::api::{Request, Response};
use meshpay_protocol::{
    self as protocol, Activity, Amount, NodeKey, PaymentId, PaymentStatus, Terms,
};
use tokio::sync::MutexGuard;

use super::refunds::is_refund_memo;
use super::{Answer, Wallet, call_node};
use crate::model::{HistoryEntry, HistoryQuery, TakingsInterval, derive_payment_ids};

/// A refund that release 0.2 paid after more failed attempts than this is listed as an ordinary payment.
const MAX_REFUND_FAILURE_COUNT: u64 = 31;

/// The sequence of a payment's history entry, and the payment's id.
type PaymentEntry = (u64, PaymentId);

/// The payer, the payee and the amount of a payment.
type Group = (NodeKey, NodeKey, Amount);
/// The start of a payment's interval, and its index in [`Interval::payments`].
type Location = (u64, usize);

/// What the takings need of a saved or received payment.
pub(super) struct IndexedPayment {
    pub sequence: u64,
    pub time: u64,
    pub amount_cents: u64,
    pub is_received: bool,
    pub is_refund: bool,
    pub has_invoice: bool,
}

impl IndexedPayment {
    pub fn is_sale(&self) -> bool {
        self.is_received && !self.is_refund
    }
}

/// The entries of one [`TakingsInterval`].
pub(super) struct Interval {
    payments: Vec<IndexedPayment>,
    /// Covers every entry of the interval, and others if the clock has been set back.
    pub sequences: Range<u64>,
}

#[derive(Default)]
pub(super) struct HistoryIndex {
    /// By start time.
    intervals: BTreeMap<u64, Interval>,
    /// The payments that no opposite payment of their amount has followed, and whether each predates release 0.3.
    unmatched: HashMap<Group, Vec<(PaymentEntry, bool)>>,
    /// The payments without an invoice that returned no earlier one, by their series.
    refund_candidates: HashMap<Group, HashMap<PaymentId, (PaymentId, Location)>>,
    /// The candidates that return a running payment, which may still fail.
    provisional_refunds: Vec<Location>,
    /// Present once the history has a payment.
    own_key: Option<NodeKey>,
    /// The other payments, by their refund's series and each of its ids in release 0.2, with their group's index.
    refund_ids: HashMap<PaymentId, (usize, PaymentEntry)>,
    group_indexes: HashMap<Group, usize>,
    /// The id of the refund, by the sequence of the payment that it returns.
    refunded_by: HashMap<u64, PaymentId>,
    /// The id of the returned payment, by the sequence of the refund.
    refund_of: HashMap<u64, PaymentId>,
    /// The series of the refunds so far, and of those that would return a failed payment. The token of
    /// such a series proves no further refund.
    spent_refund_series: HashSet<PaymentId>,
    /// The failed payments that are not in `spent_refund_series` yet, since that needs `own_key`.
    failed_ids: Vec<PaymentId>,
    /// The id and the sequence of each sent or received payment.
    payments: BTreeSet<(PaymentId, u64)>,
    /// The number of saved payments of invoices, by payee.
    purchase_counts: HashMap<NodeKey, u32>,
    entry_count: u64,
    /// Identifies the boot whose store was read.
    boot_count: u64,
}

impl HistoryIndex {
    /// The intervals that start in `times`, oldest first.
    pub fn iter_intervals(&self, times: Range<u64>) -> impl DoubleEndedIterator<Item = &Interval> {
        self.intervals.range(times.start..times.end.max(times.start)).map(|(_, it)| it)
    }

    /// The payments in `times`, by interval and then by sequence.
    pub fn iter_payments(
        &self,
        times: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = &IndexedPayment> {
        let first_start = times.start - times.start % TakingsInterval::DURATION_S;
        let payments = self.iter_intervals(first_start..times.end).flat_map(|it| &it.payments);
        payments.filter(move |payment| times.contains(&payment.time))
    }

    /// The sum of the received payments in `times` that are refunds only by their tokens.
    pub fn sum_unlinked_refunds(&self, times: Range<u64>) -> u64 {
        let refunds = self.iter_payments(times).filter(|it| it.is_refund && it.is_received);
        refunds
            .filter(|it| !self.refund_of.contains_key(&it.sequence))
            .map(|it| it.amount_cents)
            .sum()
    }

    /// The number of invoices of `payee` that this wallet has paid.
    pub fn count_purchases(&self, payee: NodeKey) -> u32 {
        self.purchase_counts.get(&payee).copied().unwrap_or(0)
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
        self.returns_payment_of((terms.payer, terms.payee, terms.amount), id)
    }

    fn returns_payment_of(&self, group: Group, id: PaymentId) -> bool {
        let originals = self.unmatched.get(&group);
        self.find_original(id).is_some()
            || originals.into_iter().flatten().any(|((_, original_id), _)| {
                original_id.to_refund(group.0).to_retry(0) == id.to_retry(0)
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
                PaymentStatus::Failed(..) => {
                    self.failed_ids.push(payment.order.id);
                    None
                }
                _ => None,
            },
            _ => None,
        };
        self.payments.extend(payment.map(|(_, terms)| (terms.payment_id, sequence)));
        let start = time.0 - time.0 % TakingsInterval::DURATION_S;
        let interval = (self.intervals.entry(start))
            .or_insert_with(|| Interval { payments: Vec::new(), sequences: sequence..sequence });
        interval.sequences.end = sequence + 1;
        let Some((is_received, terms)) = payment else { return };
        if !is_received && terms.invoice_id.is_some() {
            *self.purchase_counts.entry(terms.payee).or_default() += 1;
        }
        self.own_key = Some(if is_received { terms.payee } else { terms.payer });
        let has_token = matches!(&activity, Activity::Received { memo, .. }
            if terms.invoice_id.is_none() && memo == Activity::REFUND_MEMO);
        let is_first_with_token = has_token && self.spend_refund_token(terms);
        // The store may have lost the sale, which the id of its refund does not reveal.
        let has_refund_memo = matches!(&activity, Activity::Sent(payment)
            if terms.invoice_id.is_none() && is_refund_memo(&payment.order.memo));
        let is_refund =
            self.match_refund(sequence, terms) || is_first_with_token || has_refund_memo;
        let (time, amount_cents) = (time.0, terms.amount.0);
        let payments = &mut self.intervals.get_mut(&start).expect("inserted above").payments;
        payments.push(IndexedPayment {
            sequence,
            time,
            amount_cents,
            is_received,
            is_refund,
            has_invoice: terms.invoice_id.is_some(),
        });
        let location = (start, payments.len() - 1);
        if !self.refund_of.contains_key(&sequence) {
            let original = (terms.payment_id, terms.blinding.is_none());
            let group = (terms.payer, terms.payee, terms.amount);
            if let Some((refund_id, refund_location)) = self.find_earlier_refund(group, original) {
                self.set_original(refund_location, Some(terms.payment_id));
                self.refunded_by.insert(sequence, refund_id);
            } else if terms.invoice_id.is_none() {
                let candidates = self.refund_candidates.entry(group).or_default();
                candidates.insert(terms.payment_id.to_retry(0), (terms.payment_id, location));
            }
        }
    }

    /// Returns whether the token in the received `terms` is used for the first time, and is not that of a
    /// failed payment. A vendor also reads the token of a payment that it never gets.
    fn spend_refund_token(&mut self, terms: &Terms) -> bool {
        let failed = self.failed_ids.drain(..).map(|id| id.to_refund(terms.payee).to_retry(0));
        self.spent_refund_series.extend(failed);
        self.spent_refund_series.insert(terms.payment_id.to_retry(0))
    }

    /// Returns whether the payment with `terms` returns an earlier one. A refund's id is derived
    /// from that payment, so both ends recognize it without a message.
    fn match_refund(&mut self, sequence: u64, terms: &Terms) -> bool {
        let Terms { payer, payee, amount, payment_id, invoice_id, blinding, .. } = *terms;
        let opposite = (payee, payer, amount);
        if invoice_id.is_none()
            && let Some(originals) = self.unmatched.remove(&opposite)
        {
            let group_count = self.group_indexes.len();
            let group_index = *self.group_indexes.entry(opposite).or_insert(group_count);
            for (original, is_legacy) in originals {
                let ids = list_refund_ids(payee, original.1, is_legacy);
                self.refund_ids.extend(ids.into_iter().map(|id| (id, (group_index, original))));
            }
        }
        if let Some((group_index, (original_sequence, original_id))) =
            self.find_original(payment_id)
            && self.group_indexes.get(&opposite) == Some(&group_index)
            && !self.refund_of.contains_key(&original_sequence)
        {
            self.refunded_by.insert(original_sequence, payment_id);
            self.refund_of.insert(sequence, original_id);
            return true;
        }
        let originals = self.unmatched.entry((payer, payee, amount)).or_default();
        originals.push(((sequence, payment_id), blinding.is_none()));
        false
    }

    /// The earlier entry that returns the payment `id` of `group`. A refund is recorded first if the
    /// payment's receipt or countersignature is late.
    fn find_earlier_refund(
        &self,
        (payer, payee, amount): Group,
        (id, is_legacy): (PaymentId, bool),
    ) -> Option<(PaymentId, Location)> {
        let candidates = self.refund_candidates.get(&(payee, payer, amount))?;
        let ids = list_refund_ids(payer, id, is_legacy);
        let &(refund_id, (start, index)) =
            ids.iter().find_map(|it| candidates.get(&it.to_retry(0)))?;
        // A payment that was itself refunded stays a sale.
        let sequence = self.intervals[&start].payments[index].sequence;
        (!self.refunded_by.contains_key(&sequence)).then_some((refund_id, (start, index)))
    }

    /// Marks the payment at `location` as the refund of `original_id`, or with `None` as no refund.
    fn set_original(&mut self, (start, index): Location, original_id: Option<PaymentId>) {
        let payment =
            &mut self.intervals.get_mut(&start).expect("no interval is removed").payments[index];
        payment.is_refund = original_id.is_some();
        match original_id {
            Some(id) => self.refund_of.insert(payment.sequence, id),
            None => self.refund_of.remove(&payment.sequence),
        };
    }

    /// Marks the refund of `payment`, whose receipt has yet to arrive, until the next update.
    fn mark_provisional_refund(
        &mut self,
        protocol::Payment { order, status, .. }: &protocol::Payment,
    ) {
        if matches!(status, PaymentStatus::Committed { .. } | PaymentStatus::Recovering)
            && let Some(payer) = self.own_key
            && let group = (payer, order.payee, order.amount)
            && let Some((_, (start, index))) = self.find_earlier_refund(group, (order.id, false))
            && !self.intervals[&start].payments[index].is_refund
            && !self.returns_payment_of((order.payee, payer, order.amount), order.id)
        {
            self.set_original((start, index), Some(order.id));
            self.provisional_refunds.push((start, index));
        }
    }
}

/// The series of the refund to `payer` of its payment `id`. If that `is_legacy`, also the refund's ids
/// in release 0.2, which cannot have refunded a later payment.
fn list_refund_ids(payer: NodeKey, id: PaymentId, is_legacy: bool) -> Vec<PaymentId> {
    let subject = id.to_string();
    let derive_ids = |failure_count| derive_payment_ids("refund", payer, failure_count, &subject);
    let failure_counts = (1..=MAX_REFUND_FAILURE_COUNT).take_while(|_| is_legacy);
    let legacy_ids = failure_counts.map(|failure_count| derive_ids(failure_count)[1]);
    legacy_ids.chain([derive_ids(0)[0].to_retry(0)]).collect()
}

impl Wallet {
    /// Returns the index with the entries that are new. Cancel-safe.
    pub(super) async fn update_history_index(&self) -> Answer<MutexGuard<'_, HistoryIndex>> {
        let mut index = self.history_index.lock().await;
        // Read first, so that a payment that ends meanwhile is in the history.
        let active = call_node!(self, Request::ListActivePayments, Response::Payments);
        let request = Request::ListHistory { before: None, limit: 1 };
        let newest = call_node!(self, request, Response::History);
        let total_count = newest.first().map_or(0, |entry| entry.sequence + 1);
        let boot_count = self.handle.boot_count.load(Ordering::Relaxed);
        if index.boot_count != boot_count {
            *index = HistoryIndex { boot_count, ..HistoryIndex::default() };
        }
        for location in std::mem::take(&mut index.provisional_refunds) {
            index.set_original(location, None);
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
        active.iter().for_each(|payment| index.mark_provisional_refund(payment));
        Ok(index)
    }
}

#[cfg(test)]
mod tests {
    use meshpay_base::Timestamp;
    use meshpay_protocol::{Blinding, Receipt, SecretHash, Signature, TermsBlinding};

    use super::*;

    const KEYS: [NodeKey; 2] = [NodeKey([1; 32]), NodeKey([2; 32])];

    /// Adds a payment from `KEYS[payer]`. One of release 0.2 has no blinding.
    fn add_payment(index: &mut HistoryIndex, payer: usize, id: PaymentId, has_blinding: bool) {
        add_payment_with_memo(index, payer, id, has_blinding, "");
    }

    fn add_payment_with_memo(
        index: &mut HistoryIndex,
        payer: usize,
        id: PaymentId,
        has_blinding: bool,
        memo: &str,
    ) {
        let terms = Terms {
            payer: KEYS[payer],
            payee: KEYS[1 - payer],
            payment_id: id,
            invoice_id: None,
            hash: SecretHash([0; 20]),
            amount: Amount(100),
            deadline: Timestamp(0),
            blinding: has_blinding.then_some(TermsBlinding::Attempt(Blinding([0; 16]))),
            refund_token: None,
        };
        let receipt = Box::new(Receipt { terms, signature: Signature([0; 64]) });
        let activity = Activity::Received { receipt, memo: memo.to_owned() };
        let sequence = index.payments.len() as u64;
        index.add_entry(protocol::HistoryEntry { sequence, time: Timestamp(0), activity });
    }

    #[test]
    fn token_of_a_failed_purchase_proves_no_refund() {
        let [failed_id, lost_id] = [1, 2].map(|byte| PaymentId([byte; 16]));
        let mut index = HistoryIndex { failed_ids: vec![failed_id], ..HistoryIndex::default() };
        for id in [failed_id, lost_id] {
            add_payment_with_memo(
                &mut index,
                1,
                id.to_refund(KEYS[0]),
                true,
                Activity::REFUND_MEMO,
            );
        }
        assert_eq!(Vec::from_iter(index.iter_payments(0..1).map(|it| it.is_refund)), [false, true]);
    }

    #[test]
    fn only_a_sale_of_version_2_gets_the_refund_ids_of_that_release() {
        let mut index = HistoryIndex::default();
        for number in 0..100 {
            add_payment(&mut index, 0, PaymentId([number; 16]), number > 0);
        }
        let sale_id = PaymentId([0; 16]);
        let [_, legacy_id] = derive_payment_ids("refund", KEYS[0], 31, &sale_id.to_string());
        add_payment(&mut index, 1, legacy_id, false);
        assert_eq!(index.refund_of[&100], sale_id);
        assert!(index.refund_ids.len() < 200, "{} ids", index.refund_ids.len());
    }
}
