//! What the node's records say of each recipient of a batch.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};

use crate::model::{
    BatchFailure, BatchRow, BatchRowStatus, HistoryEntry, HistoryKind, HistoryState, Payment,
    PaymentStatus, Text,
};
use meshpay_protocol::{NodeKey, PaymentId};

use super::name::BatchName;
use super::recipients::Recipient;
use super::records::{EarlierPayment, RecordState, list_later_payees};
use super::runs::PlannedPayment;
use super::{BatchError, BatchOptions};
use crate::client::{WalletClient, for_each_entry, wait_for_verification};

/// Where one recipient of a batch stands.
#[derive(Clone)]
pub enum Status {
    /// No payment can still succeed. `next_id` is valid when the run starts.
    Due {
        next_id: PaymentId,
        failure: Option<BatchFailure>,
    },
    /// A payment may have started, and is not known to be final.
    Running {
        id: PaymentId,
        amount_cents: u64,
    },
    Paid {
        id: PaymentId,
        amount_cents: u64,
        fee_cents: Option<u64>,
        receipt: Option<String>,
    },
}

impl Status {
    pub(super) fn from_payment(payment: Payment) -> Self {
        let Payment { id, amount_cents, fee_cents, receipt, failure, .. } = payment;
        match payment.status {
            PaymentStatus::Saved => Self::Paid { id, amount_cents, fee_cents, receipt },
            PaymentStatus::Failed => {
                Self::Due { next_id: id, failure: failure.as_ref().map(BatchFailure::from) }
            }
            _ => Self::Running { id, amount_cents },
        }
    }

    /// Returns the row of `recipient`, without a forecast.
    pub fn describe_row(&self, recipient: &Recipient) -> BatchRow {
        let row = BatchRow {
            address: recipient.address.clone(),
            amount_cents: self.get_amount_cents(recipient),
            ..BatchRow::default()
        };
        match self.clone() {
            Self::Due { failure: None, .. } => row,
            Self::Due { failure, .. } => {
                BatchRow { status: BatchRowStatus::Failed, failure, ..row }
            }
            Self::Running { id, .. } => {
                BatchRow { status: BatchRowStatus::Running, payment_id: Some(id), ..row }
            }
            Self::Paid { id, fee_cents, receipt, .. } => BatchRow {
                status: BatchRowStatus::Paid,
                payment_id: Some(id),
                fee_cents,
                receipt,
                ..row
            },
        }
    }

    /// Returns the amount of the recipient's payment, which the list may no longer have.
    pub(super) fn get_amount_cents(&self, recipient: &Recipient) -> u64 {
        match *self {
            Self::Due { .. } => recipient.amount_cents,
            Self::Running { amount_cents, .. } | Self::Paid { amount_cents, .. } => amount_cents,
        }
    }
}

/// Returns the entries of this node's final payments to each of `recipients`, and adds those to any payee to
/// `payments`: a batch may have started with recipients that the list lacks.
async fn collect_entries<C: WalletClient>(
    client: &C,
    recipients: &[Recipient],
    payments: &mut Vec<EarlierPayment>,
) -> Result<HashMap<NodeKey, Vec<HistoryEntry>>, C::Error> {
    let mut entries: HashMap<_, _> = recipients.iter().map(|it| (it.key, Vec::new())).collect();
    for_each_entry(client, |entry| {
        let (Some(payee), Some(id)) = (entry.counterparty_key, parse_payment_id(&entry)) else {
            return;
        };
        let state = match (entry.kind, entry.fee_cents) {
            (HistoryKind::Sent, Some(_)) => RecordState::Started,
            (HistoryKind::Sent, None) => RecordState::Recovered,
            (HistoryKind::Failed, _) => RecordState::Failed,
            _ => return,
        };
        payments.push(EarlierPayment {
            id,
            payee,
            amount_cents: entry.amount_cents,
            memo: entry.memo.clone(),
            state,
            start_sequence: entry.start_sequence,
            end_sequence: Some(entry.sequence),
        });
        if let Some(list) = entries.get_mut(&payee) {
            list.push(entry);
        }
    })
    .await?;
    Ok(entries)
}

fn parse_payment_id(entry: &HistoryEntry) -> Option<PaymentId> {
    entry.id.as_ref()?.parse().ok()
}

/// Fails if `batch` would count the payments of another batch as its own. `own_payments` are those
/// with its ids. Earlier releases let two such batches start; each can still finish alone.
fn check_name<E>(
    batch: &BatchName,
    own_payments: &[EarlierPayment],
    is_recipient: impl Fn(&NodeKey) -> bool,
) -> Result<(), BatchError<E>> {
    let started = own_payments.iter().filter(|it| it.has_moved_money());
    let names = Vec::from_iter(started.filter_map(|it| Some((it.payee, it.memo.parse().ok()?))));
    let is_new = names.iter().all(|(_, name)| batch.differs_in_symbols(name));
    for (_, name) in names.iter().filter(|(key, _)| is_new || is_recipient(key)) {
        if batch.differs_in_symbols(name) {
            let message = format!(
                "nothing was paid: --batch {} differs from the earlier batch {} only in symbols, so \
             both have the same payment ids. To continue that batch, pass its name; for a new one, \
             change a letter or a digit",
                batch.to_quoted(),
                name.to_quoted()
            );
            return Err(BatchError::refuse(Text::ErrorBatchName, message));
        }
    }
    Ok(())
}

/// Fails if the new `batch` differs from an earlier one only in where its words end, unless `predecessors` name
/// that one. Their ids differ, and must: "1/11" and "11/1" may be two batches.
fn check_separators<E>(
    batch: &BatchName,
    other_payments: &[EarlierPayment],
    predecessors: &[BatchName],
) -> Result<(), BatchError<E>> {
    let compact_slug = batch.to_compact_slug();
    let mut is_similar_by_memo = HashMap::new();
    for payment in other_payments.iter().filter(|it| it.state != RecordState::Failed) {
        let is_similar = *is_similar_by_memo.entry(&payment.memo).or_insert_with(|| {
            payment.memo.parse::<BatchName>().is_ok_and(|name| {
                name.to_compact_slug() == compact_slug
                    && predecessors
                        .iter()
                        .all(|it| it.to_canonical_slug() != name.to_canonical_slug())
            })
        });
        if is_similar && let Some(name) = payment.find_batch() {
            let (batch, name) = (batch.to_quoted(), name.to_quoted());
            let message = format!(
                "nothing was paid: --batch {batch} differs from the earlier batch {name} only in spacing or \
                 punctuation. To continue that batch, pass --batch {name}; if this is a new one, add --after {name}"
            );
            return Err(BatchError::refuse(Text::ErrorBatchName, message));
        }
    }
    Ok(())
}

fn find_status(
    batch: &BatchName,
    key: NodeKey,
    entries: &[HistoryEntry],
    active_payments: &HashMap<PaymentId, u64>,
) -> Status {
    let describe_paid = |id, entry: &HistoryEntry| {
        let HistoryEntry { amount_cents, fee_cents, receipt, .. } = entry.clone();
        Status::Paid { id, amount_cents, fee_cents, receipt }
    };
    // A store that has lost history can have a saved retry without the failures before it.
    let series_id = batch.derive_ids(key, 0)[0].to_retry(0);
    for entry in entries.iter().filter(|entry| entry.kind == HistoryKind::Sent) {
        // Only a payment that was recovered from its receipt lacks the fee.
        let is_legacy =
            |id| entry.fee_cents.is_none() && batch.iter_legacy_ids(key).any(|it| it == id);
        if let Some(id) = parse_payment_id(entry)
            && (id.to_retry(0) == series_id || is_legacy(id))
        {
            return describe_paid(id, entry);
        }
    }
    let (mut failure, mut failure_count) = (None, 0);
    loop {
        let ids = batch.derive_ids(key, failure_count);
        let find_entry = |id: PaymentId| {
            let text = Some(id.to_string());
            entries.iter().find(|entry| entry.id == text)
        };
        let has_record =
            |id: &PaymentId| find_entry(*id).is_some() || active_payments.contains_key(id);
        let id = ids.into_iter().find(has_record).unwrap_or(ids[0]);
        match (find_entry(id), active_payments.get(&id)) {
            (Some(HistoryEntry { failure: Some(cause), .. }), _) => {
                (failure, failure_count) = (Some(BatchFailure::from(cause)), failure_count + 1);
            }
            (Some(entry), _) => return describe_paid(id, entry),
            (None, Some(&amount_cents)) => return Status::Running { id, amount_cents },
            // The row may have skipped its first id, by `skip_first_ids`.
            (None, None) if failure_count == 0 && has_record(&batch.derive_ids(key, 1)[0]) => {
                failure_count = 1;
            }
            (None, None) => return Status::Due { next_id: id, failure },
        }
    }
}

/// Returns the status of each recipient, and the wallet's other payments, `planned` included.
pub async fn find_statuses<C: WalletClient>(
    client: &C,
    BatchOptions { batch, after: predecessors, .. }: &BatchOptions,
    recipients: &[Recipient],
    planned: &[PlannedPayment],
) -> Result<(Vec<Status>, Vec<EarlierPayment>), BatchError<C::Error>> {
    // Read first, so that a payment that ends meanwhile is in the history.
    let payments = client.list_active_payments().await.map_err(BatchError::Call)?;
    let active_payments = payments.iter().map(|it| (it.id, it.amount_cents)).collect();
    let mut earlier_payments = Vec::from_iter(
        (payments.iter().map(EarlierPayment::from)).chain(planned.iter().map(EarlierPayment::from)),
    );
    let entries = collect_entries(client, recipients, &mut earlier_payments).await;
    let entries = entries.map_err(BatchError::Call)?;
    // The batch's own running payment may fail before the history is read, and is then no duplicate.
    let (own, others): (Vec<_>, Vec<_>) = earlier_payments.into_iter().partition(|payment| {
        batch.match_payment(payment.payee, payment.id, &payment.memo).is_some()
    });
    check_name(batch, &own, |key| entries.contains_key(key))?;
    if !own.iter().any(EarlierPayment::has_moved_money) {
        check_separators(batch, &others, predecessors)?;
    }
    let memos = entries.values().flatten().map(|entry| &entry.memo);
    let spellings = batch.list_spellings(memos.chain(payments.iter().map(|it| &it.memo)));
    let find_furthest_status = |Recipient { key, .. }: &Recipient| {
        let statuses =
            spellings.iter().map(|name| find_status(name, *key, &entries[key], &active_payments));
        let furthest = statuses.min_by_key(|status| match status {
            Status::Paid { .. } => 0,
            Status::Running { .. } => 1,
            Status::Due { .. } => 2,
        });
        furthest.expect("a name has its canonical spelling")
    };
    let mut statuses = Vec::from_iter(recipients.iter().map(find_furthest_status));
    skip_first_ids(batch, recipients, &mut statuses, list_later_payees(&own, &others));
    Ok((statuses, others))
}

/// Makes the first payment to each of `payees` a retry, because the wallet has paid them since `batch` started.
/// After a disk loss, a first id then shows that no other payment lies between its batch's start and itself.
fn skip_first_ids(
    batch: &BatchName,
    recipients: &[Recipient],
    statuses: &mut [Status],
    payees: HashSet<NodeKey>,
) {
    for (Recipient { key, .. }, status) in recipients.iter().zip(statuses) {
        if let Status::Due { next_id, .. } = status
            && payees.contains(key)
            && batch.is_first_id(*key, *next_id)
        {
            *next_id = next_id.to_retry(1);
        }
    }
}

/// Returns for each recipient whether the node has a record of every payment to it.
pub async fn verify_histories<C: WalletClient>(
    client: &C,
    recipients: &[Recipient],
) -> Result<Vec<HistoryState>, C::Error> {
    let histories = vec![Cell::new(HistoryState::Unverified); recipients.len()];
    let read_unverified = async || {
        let is_complete = client.get_info().await?.known_channel_history == HistoryState::Complete;
        for (history, recipient) in histories.iter().zip(recipients) {
            if is_complete {
                history.set(HistoryState::Complete);
            } else if history.get() == HistoryState::Unverified {
                history.set(client.get_known_channel_history(recipient.key).await?);
            }
        }
        Ok(Vec::from_iter(histories.iter().map(Cell::get)))
    };
    wait_for_verification(read_unverified, |it| !it.contains(&HistoryState::Unverified)).await
}

/// Returns why the run must not start, unless the history of every recipient that is due is complete.
pub fn describe_history_doubt(
    statuses: &[Status],
    histories: &[HistoryState],
) -> Option<&'static str> {
    let has_due_row = |state| {
        let mut rows = statuses.iter().zip(histories);
        rows.any(|(status, history)| matches!(status, Status::Due { .. }) && *history == state)
    };
    if has_due_row(HistoryState::Lost) {
        return Some(
            "this run paid nothing: this wallet has lost history, so it cannot tell whom the batch has \
         paid. Remove the recipients that an earlier result file shows as paid, check with those \
         that it shows as running, and add --force",
        );
    }
    has_due_row(HistoryState::Unverified).then_some(
        "this run paid nothing: this wallet cannot confirm whom the batch has paid, as a channel peer has \
         not answered since the node started, it has restarted with a reservation at a recipient, or it \
         has not synced with the ledger since its home was copied. Run it again when they are in reach; if the \
         batch is new or the wallet's data is not from a backup, add --force"
    )
}
