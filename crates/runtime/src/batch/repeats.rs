//! Tells a new round of payments from a rerun under a mistyped name.
//!
//! Both have the same file, so a new round names its predecessor with `--after`. A mistyped rerun
//! still names the round before, which is no longer the newest.

use std::collections::{HashMap, HashSet};

use crate::model::PayeeRecord;
use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_protocol::{NodeKey, PaymentId};

use super::name::BatchName;
use super::recipients::Recipient;

/// A payment of this wallet to a recipient of the file, outside the batch that runs.
pub struct EarlierPayment<'a> {
    pub id: PaymentId,
    pub payee: NodeKey,
    pub amount_cents: u64,
    pub memo: &'a str,
    /// Its position in the history. A running or planned payment follows all entries.
    pub sequence: u64,
    pub has_failed: bool,
}

impl EarlierPayment<'_> {
    /// Returns what `--after` calls the payment: the name of its batch, or else its id. A payment that was
    /// recovered from its receipt has no memo, but its id shows whether one of `predecessors` made it.
    fn get_origin(&self, predecessors: &[BatchName]) -> BatchName {
        let name = self.memo.parse::<BatchName>().ok();
        let name = name.and_then(|name| name.match_payment(self.payee, self.id, self.memo));
        let mut candidates = predecessors.iter().filter(|_| self.memo.is_empty());
        let name =
            name.or_else(|| candidates.find(|it| it.covers_id(self.payee, self.id)).cloned());
        name.unwrap_or_else(|| self.id.to_string().parse().expect("an id has letters or digits"))
    }
}

/// The payments that equal a due row, and the start of each batch.
pub struct Repeats {
    /// The sequence, the payee and the origin of each, newest first.
    payments: Vec<(u64, NodeKey, BatchName)>,
    /// The first sequence of each origin, by its canonical slug.
    starts: HashMap<String, u64>,
    /// The ids of the earlier payments with a memo. The sequence of any other may be that of its recovery.
    known_ids: HashSet<PaymentId>,
}

impl Repeats {
    /// `due_cents` has the amount of each row that the run would pay.
    pub fn find<'a>(
        due_cents: &HashMap<NodeKey, u64>,
        earlier_payments: impl Iterator<Item = EarlierPayment<'a>>,
        predecessors: &[BatchName],
    ) -> Self {
        let (mut payments, mut starts) = (Vec::new(), HashMap::new());
        let mut known_ids = HashSet::new();
        for payment in earlier_payments {
            known_ids
                .extend((!payment.has_failed && !payment.memo.is_empty()).then_some(payment.id));
            let origin = payment.get_origin(predecessors);
            let start = starts.entry(origin.to_canonical_slug()).or_insert(payment.sequence);
            *start = payment.sequence.min(*start);
            if !payment.has_failed && due_cents.get(&payment.payee) == Some(&payment.amount_cents) {
                payments.push((payment.sequence, payment.payee, origin));
            }
        }
        payments.sort_by_key(|(sequence, ..)| std::cmp::Reverse(*sequence));
        Self { payments, starts, known_ids }
    }

    /// Returns why `batch` must not pay `recipient`, if its `records` have an equal payment that the wallet has
    /// lost and `predecessors` do not account for. A predecessor accounts for its own payments, and for those
    /// whose deadline precedes the earliest possible start of its first attempt. A retry can be later than the
    /// next batch. A payment that the recipient still settles may have any amount.
    pub fn describe_lost_repeat(
        &self,
        recipient: &Recipient,
        records: &[PayeeRecord],
        batch: &BatchName,
        predecessors: &[BatchName],
    ) -> Option<String> {
        let is_named = |record: &PayeeRecord| {
            predecessors.iter().any(|name| name.covers_id(recipient.key, record.id))
        };
        let is_first_attempt = |record: &&PayeeRecord| {
            predecessors.iter().any(|name| name.is_first_id(recipient.key, record.id))
        };
        let deadlines = records.iter().filter(is_first_attempt).filter_map(|it| it.deadline);
        let start = deadlines.max().map(|deadline| deadline.saturating_sub(MAX_TIMEOUT.as_secs()));
        let unconfirmed = records.iter().filter(|record| {
            record.amount_cents.is_none_or(|cents| cents == recipient.amount_cents)
                && record.deadline.is_none_or(|deadline| Some(deadline) >= start)
                && !self.known_ids.contains(&record.id)
                && !is_named(record)
        });
        let newest_id = unconfirmed.max_by_key(|record| record.deadline)?.id;
        // The request then only recovers the row's receipt.
        let is_paid = records.iter().any(|record| batch.covers_id(recipient.key, record.id));
        (!is_paid).then(|| {
            format!(
                "the recipient got the same amount with payment {newest_id}, which this wallet has lost. If \
                 --batch is mistyped, correct it. To pay once more, add --after with that payment's batch or id"
            )
        })
    }

    /// Iterates over the payees of the equal payments that follow the history entry `sequence`.
    pub fn iter_later_payees(&self, sequence: u64) -> impl Iterator<Item = NodeKey> {
        self.payments.iter().take_while(move |it| it.0 > sequence).map(|(_, payee, _)| *payee)
    }

    /// Returns the payee and the origin of each equal payment that `predecessors` do not account for,
    /// newest first. A predecessor accounts for its own payments, and for all that precede its first.
    fn list_unconfirmed(&self, predecessors: &[BatchName]) -> Vec<(NodeKey, &BatchName)> {
        let slugs = Vec::from_iter(predecessors.iter().map(BatchName::to_canonical_slug));
        let start = slugs.iter().filter_map(|slug| self.starts.get(slug)).max();
        let later = self.payments.iter().filter(|(sequence, ..)| Some(sequence) >= start);
        later
            .map(|(_, payee, origin)| (*payee, origin))
            .filter(|(_, origin)| !slugs.contains(&origin.to_canonical_slug()))
            .collect()
    }

    /// Returns why the run must not start, unless `predecessors` account for every equal payment.
    pub fn describe_refusal(&self, predecessors: &[BatchName]) -> Option<String> {
        let unconfirmed = self.list_unconfirmed(predecessors);
        let newest = unconfirmed.first()?.1.to_string();
        let mut required = Vec::new();
        while let Some(&(_, origin)) = self.list_unconfirmed(&required).first() {
            required.push(origin.clone());
        }
        let options =
            String::from_iter(required.iter().map(|it| format!(" --after {:?}", it.to_string())));
        let (source, first_remedy) = match newest.parse::<PaymentId>() {
            Ok(_) => (
                format!("the single payment {newest}"),
                "If that settled the row, remove it".into(),
            ),
            Err(_) => (
                format!("the batch {newest:?}"),
                format!("To continue that batch, pass --batch {newest:?}"),
            ),
        };
        Some(format!(
            "{} of the recipients already got the same amount, last from {source}. {first_remedy}. \
             To pay them once more, pass{options}",
            unconfirmed.iter().map(|(payee, _)| payee).collect::<HashSet<_>>().len()
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `history` has the batch and the recipient of each payment, oldest first. Recipients 1 and 2 are due.
    fn describe_refusal(history: &[(&str, u8)], predecessors: &[&str]) -> Option<String> {
        let payments = history.iter().zip(0..).map(|(&(memo, recipient), sequence)| {
            let payee = NodeKey([recipient; 32]);
            let name = memo.to_lowercase().parse::<BatchName>().unwrap();
            let id = name.derive_ids(payee, 0)[0];
            EarlierPayment { id, payee, amount_cents: 5, memo, sequence, has_failed: false }
        });
        let due_cents = HashMap::from([1, 2].map(|recipient| (NodeKey([recipient; 32]), 5)));
        let predecessors = Vec::from_iter(predecessors.iter().map(|it| it.parse().unwrap()));
        Repeats::find(&due_cents, payments, &predecessors).describe_refusal(&predecessors)
    }

    #[test]
    fn newest_batch_accounts_for_the_older_ones() {
        let history = [("Week 1", 1), ("Week 1", 2), ("Week 2", 1)];
        assert_eq!(describe_refusal(&history, &["week-2"]), None);
        for predecessors in [&[][..], &["Week 1"], &["Week 9"]] {
            let refusal = describe_refusal(&history, predecessors).unwrap();
            assert!(refusal.ends_with("pass --after \"Week 2\""), "{refusal}");
        }
    }

    #[test]
    fn interleaved_batches_must_both_be_named() {
        let history = [("Week 1", 1), ("Week 2", 1), ("Week 2", 2), ("Week 1", 2)];
        assert_eq!(describe_refusal(&history, &["Week 1", "Week 2"]), None);
        for predecessor in ["Week 1", "Week 2"] {
            let refusal = describe_refusal(&history, &[predecessor]).unwrap();
            assert!(refusal.ends_with("--after \"Week 1\" --after \"Week 2\""), "{refusal}");
        }
    }

    #[test]
    fn lost_retry_of_a_predecessor_accounts_for_no_other_batch() {
        let (key, names) = (NodeKey([1; 32]), ["week 1", "week 2", "weak 2"]);
        let [first, second, mistyped] = names.map(|name| name.parse::<BatchName>().unwrap());
        let recipient = Recipient { name: "".into(), address: "".into(), key, amount_cents: 5 };
        let repeats = Repeats::find(&HashMap::new(), std::iter::empty(), &[]);
        for (failure_count, is_refused) in [(0, false), (1, true)] {
            let ids = [second.derive_ids(key, 0)[0], first.derive_ids(key, failure_count)[0]];
            let records = [(ids[0], 10), (ids[1], 12)].map(|(id, day)| PayeeRecord {
                id,
                amount_cents: Some(5),
                deadline: Some(day * 86_400),
            });
            let predecessors = std::slice::from_ref(&first);
            let refusal =
                repeats.describe_lost_repeat(&recipient, &records, &mistyped, predecessors);
            assert_eq!(refusal.is_some(), is_refused, "after {failure_count} failures");
        }
    }

    #[test]
    fn payments_to_other_recipients_need_no_predecessor() {
        assert_eq!(describe_refusal(&[("Week 1", 3)], &[]), None);
    }
}
