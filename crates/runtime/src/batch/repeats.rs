//! Tells a new round of payments from a rerun under a mistyped name.
//!
//! Both have the same file, so a new round names its predecessor with `--after`. A mistyped rerun
//! still names the round before, which is no longer the newest. A predecessor accounts for its own
//! payments, and for those that are proven to have started before it.

#[cfg(test)]
mod sequence_tests;

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use meshpay_protocol::limits::MAX_TIMEOUT;
use meshpay_protocol::{NodeKey, PaymentId};

use super::name::BatchName;
use super::recipients::Recipient;
use super::records::{EarlierPayment, RecordState};
use crate::model::{HistoryState, PayeeRecord};

/// A saved, running or planned payment with the payee and the amount of a due row.
struct EqualPayment {
    latest_start: u64,
    payee: NodeKey,
    origin: BatchName,
    /// The canonical slug of `origin`.
    slug: String,
}

/// What the wallet's records prove about the payments that a run could repeat.
pub struct Repeats {
    /// Newest first.
    payments: Vec<EqualPayment>,
    /// The start of each origin with a record, by its canonical slug. `None` unless each of its payments has one.
    starts: HashMap<String, Option<u64>>,
    /// Unless the history is complete: for each batch, the payees of the due rows to which it has made an equal attempt.
    /// A loss may hide the batch's start, but the check of the attempt has accounted for what preceded it.
    checked_payees: Option<HashMap<String, HashSet<NodeKey>>>,
    /// The payments whose start this store has recorded, or that another run plans.
    started_ids: HashSet<PaymentId>,
}

impl Repeats {
    /// `due_cents` has the amount of each row that the run would pay. `earlier_payments` are all of the wallet's
    /// outside the batch that runs.
    pub fn find(
        due_cents: &HashMap<NodeKey, u64>,
        earlier_payments: &[EarlierPayment],
        predecessors: &[BatchName],
        history: HistoryState,
    ) -> Self {
        let mut repeats = Self {
            payments: Vec::new(),
            starts: HashMap::new(),
            checked_payees: (history != HistoryState::Complete).then(HashMap::new),
            started_ids: HashSet::new(),
        };
        let named_ids: HashSet<PaymentId> =
            predecessors.iter().filter_map(|name| name.to_string().parse().ok()).collect();
        for payment @ &EarlierPayment { id, payee, state, .. } in earlier_payments {
            let origin = payment.get_origin(predecessors);
            let slug = origin.to_canonical_slug();
            let is_in_batch = slug != id.to_string();
            if matches!(state, RecordState::Planned | RecordState::Started) {
                repeats.started_ids.insert(id);
            }
            if state != RecordState::Planned {
                let start = repeats.starts.entry(slug.clone()).or_insert(payment.start_sequence);
                *start = payment.start_sequence.min(*start);
                // A refusal can name both a recovered payment's id and its batch.
                if is_in_batch && named_ids.contains(&id) {
                    repeats.starts.insert(id.to_string(), None);
                }
            }
            if due_cents.get(&payee) != Some(&payment.amount_cents) {
                continue;
            }
            if is_in_batch && let Some(payees) = &mut repeats.checked_payees {
                payees.entry(slug.clone()).or_default().insert(payee);
            }
            if state != RecordState::Failed {
                let latest_start = payment.get_latest_start();
                repeats.payments.push(EqualPayment { latest_start, payee, origin, slug });
            }
        }
        repeats.payments.sort_by_key(|payment| Reverse(payment.latest_start));
        repeats
    }

    /// Whether the wallet had the payment `id`, or planned it, when the run read its records.
    pub fn has_started_payment(&self, id: PaymentId) -> bool {
        self.started_ids.contains(&id)
    }

    /// Returns those of `recipient`'s `records` that `batch` may repeat and that only the recipient can date, the
    /// latest deadline first. A lost payment of another amount counts if a spelling variant of `batch` made it.
    ///
    /// A predecessor accounts for its own payments, and for those whose deadline precedes the earliest
    /// possible start of its first attempt, if that has the row's amount. A retry can be later than the next batch,
    /// and the check of a row with another amount has ignored those payments.
    pub fn list_unconfirmed_records<'r>(
        &self,
        recipient: &Recipient,
        records: &'r [PayeeRecord],
        batch: &BatchName,
        predecessors: &[BatchName],
    ) -> Vec<&'r PayeeRecord> {
        let is_named = |record: &PayeeRecord| {
            predecessors.iter().any(|name| name.covers_id(recipient.key, record.id))
        };
        let is_lost = |record: &PayeeRecord| !self.started_ids.contains(&record.id);
        // The request then only recovers the row's receipt.
        if records.iter().any(|it| is_lost(it) && batch.covers_id(recipient.key, it.id)) {
            return Vec::new();
        }
        let has_lost_start = records.iter().any(|record| is_lost(record) && is_named(record));
        let is_first_attempt = |record: &&PayeeRecord| {
            record.amount_cents == Some(recipient.amount_cents)
                && predecessors.iter().any(|name| name.is_first_id(recipient.key, record.id))
        };
        let deadlines = records.iter().filter(is_first_attempt).filter_map(|it| it.deadline);
        let start = deadlines.max().map(|deadline| deadline.saturating_sub(MAX_TIMEOUT.as_secs()));
        let variants =
            if records.iter().any(is_lost) { batch.list_boundary_variants() } else { Vec::new() };
        let variant_series = HashSet::<_>::from_iter(
            variants.iter().map(|name| name.derive_ids(recipient.key, 0)[0].to_retry(0)),
        );
        let mut unconfirmed = Vec::from_iter(records.iter().filter(|record| {
            // With `has_lost_start`, the store has ordered its payments by a start that was not the first.
            let may_be_equal = (is_lost(record) || has_lost_start)
                && record.amount_cents.is_none_or(|cents| cents == recipient.amount_cents)
                && record.deadline.is_none_or(|deadline| Some(deadline) >= start);
            let is_variant = is_lost(record) && variant_series.contains(&record.id.to_retry(0));
            (may_be_equal || is_variant) && !is_named(record)
        }));
        unconfirmed.sort_by_key(|record| Reverse(record.deadline.unwrap_or(u64::MAX)));
        unconfirmed
    }

    /// Whether the predecessor with the canonical `slug` accounts for `payment`.
    fn accounts_for(&self, slug: &str, payment: &EqualPayment) -> bool {
        let has_checked = |payees: &HashMap<_, HashSet<_>>| {
            payees.get(slug).is_some_and(|payees| payees.contains(&payment.payee))
        };
        payment.slug == slug
            || self.starts.get(slug).is_some_and(|start| Some(payment.latest_start) < *start)
                && self.checked_payees.as_ref().is_none_or(has_checked)
    }

    /// Records that those of `predecessors` have started, at an unknown time, that have an id in `payee`'s `records`.
    pub fn add_listed_predecessors(
        &mut self,
        payee: NodeKey,
        records: &[PayeeRecord],
        predecessors: &[BatchName],
    ) {
        for name in predecessors {
            if records.iter().any(|record| name.covers_id(payee, record.id)) {
                self.starts.entry(name.to_canonical_slug()).or_insert(None);
            }
        }
    }

    /// Returns the first of `predecessors` without a record. If that batch started later, it would account for
    /// this run's payments, and the same command would pay them again under a mistyped name.
    pub fn find_unknown_predecessor<'p>(
        &self,
        predecessors: &'p [BatchName],
    ) -> Option<&'p BatchName> {
        predecessors.iter().find(|name| !self.starts.contains_key(&name.to_canonical_slug()))
    }

    /// Returns why the run must not start, unless `predecessors` account for every equal payment.
    pub fn describe_refusal(&self, predecessors: &[BatchName]) -> Option<String> {
        let slugs = Vec::from_iter(predecessors.iter().map(BatchName::to_canonical_slug));
        let is_unconfirmed =
            |payment: &&EqualPayment| !slugs.iter().any(|slug| self.accounts_for(slug, payment));
        let unconfirmed = Vec::from_iter(self.payments.iter().filter(is_unconfirmed));
        let newest = &unconfirmed.first()?.origin;
        let mut required = Vec::<&EqualPayment>::new();
        for payment in &self.payments {
            if !required.iter().any(|named| self.accounts_for(&named.slug, payment)) {
                required.push(payment);
            }
        }
        let options = required.iter().map(|it| format!(" --after {}", it.origin.to_quoted()));
        let (source, first_remedy) = match newest.to_string().parse::<PaymentId>() {
            Ok(id) => {
                (format!("the single payment {id}"), "If that settled the row, remove it".into())
            }
            Err(_) => (
                format!("the batch {}", newest.to_quoted()),
                format!("To continue that batch, pass --batch {}", newest.to_quoted()),
            ),
        };
        let source = match is_unconfirmed(&&self.payments[0]) {
            true => format!(", last from {source}"),
            false => format!(
                " from {source}, which is not proven to precede a name in --after. A batch proves no \
                 order if release 0.5 or earlier has paid it, or if the wallet may lack its first payments"
            ),
        };
        Some(format!(
            "{} of the recipients already got the same amount{source}. {first_remedy}. \
             To pay them once more, pass{}",
            unconfirmed.iter().map(|payment| payment.payee).collect::<HashSet<_>>().len(),
            String::from_iter(options)
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `history` has the batch and the recipient of each payment, oldest first. Recipients 1 and 2 are due.
    fn describe_refusal(history: &[(&str, u8)], predecessors: &[&str]) -> Option<String> {
        describe_refusal_with_starts(history, predecessors, true)
    }

    fn describe_refusal_with_starts(
        history: &[(&str, u8)],
        predecessors: &[&str],
        has_starts: bool,
    ) -> Option<String> {
        let payments = history.iter().zip(0..).map(|(&(memo, recipient), sequence)| {
            let payee = NodeKey([recipient; 32]);
            let name = memo.to_lowercase().parse::<BatchName>().unwrap();
            let id = name.derive_ids(payee, 0)[0];
            EarlierPayment {
                id,
                payee,
                amount_cents: 5,
                memo: memo.into(),
                state: RecordState::Started,
                start_sequence: has_starts.then_some(sequence),
                end_sequence: Some(sequence),
            }
        });
        let due_cents = HashMap::from([1, 2].map(|recipient| (NodeKey([recipient; 32]), 5)));
        let predecessors = Vec::from_iter(predecessors.iter().map(|it| it.parse().unwrap()));
        Repeats::find(&due_cents, &Vec::from_iter(payments), &predecessors, HistoryState::Complete)
            .describe_refusal(&predecessors)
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
    fn refusal_after_the_upgrade_does_not_call_an_older_batch_the_last() {
        let history = [("Week 1", 1), ("Week 2", 1)];
        let refusal = describe_refusal_with_starts(&history, &["Week 2"], false).unwrap();
        assert!(!refusal.contains("last from") && refusal.contains("release 0.5"), "{refusal}");
        assert!(refusal.ends_with("pass --after \"Week 2\" --after \"Week 1\""), "{refusal}");
        assert_eq!(describe_refusal_with_starts(&history, &["Week 1", "Week 2"], false), None);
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
        let repeats = Repeats::find(&HashMap::new(), &[], &[], HistoryState::Lost);
        for (failure_count, is_refused) in [(0, false), (1, true)] {
            let ids = [second.derive_ids(key, 0)[0], first.derive_ids(key, failure_count)[0]];
            let records = [(ids[0], 10), (ids[1], 12)].map(|(id, day)| PayeeRecord {
                id,
                amount_cents: Some(5),
                deadline: Some(day * 86_400),
            });
            let predecessors = std::slice::from_ref(&first);
            let unconfirmed =
                repeats.list_unconfirmed_records(&recipient, &records, &mistyped, predecessors);
            assert_eq!(!unconfirmed.is_empty(), is_refused, "after {failure_count} failures");
        }
    }

    #[test]
    fn later_payment_of_a_predecessor_with_another_amount_accounts_for_no_other_batch() {
        let (key, names) = (NodeKey([1; 32]), ["week 1", "week 2", "weak 2"]);
        let [first, second, mistyped] = names.map(|name| name.parse::<BatchName>().unwrap());
        let recipient = Recipient { name: "".into(), address: "".into(), key, amount_cents: 5 };
        let records = [(&second, 5, 10), (&first, 7, 12)].map(|(name, cents, day)| PayeeRecord {
            id: name.derive_ids(key, 0)[0],
            amount_cents: Some(cents),
            deadline: Some(day * 86_400),
        });
        let repeats = Repeats::find(&HashMap::new(), &[], &[], HistoryState::Lost);
        let unconfirmed =
            repeats.list_unconfirmed_records(&recipient, &records, &mistyped, &[first]);
        assert_eq!(Vec::from_iter(unconfirmed.iter().map(|it| it.id)), [records[0].id]);
    }

    #[test]
    fn payments_to_other_recipients_need_no_predecessor() {
        assert_eq!(describe_refusal(&[("Week 1", 3)], &[]), None);
    }
}
