//! The check for repeats among the payments that a recipient lists, and that the wallet may have lost.

use std::collections::HashSet;

use futures_util::{StreamExt, stream};
use meshpay_protocol::limits::MAX_TIMEOUT;

use super::repeats::Repeats;
use super::{Batch, Forecast, MAX_FAILURE_COUNT, Recipient};
use crate::client::{CallError, WalletClient};
use crate::model::{ErrorCode, Failure, FailureParty, Message, PayeeRecord, PaymentStatus, Text};

/// The ids that the failure of one row names.
const MAX_LISTED_ID_COUNT: usize = 10;

/// Returns why the batch must not pay `recipient`, if its `records` have a payment that the row may repeat.
pub async fn describe_lost_repeat<C: WalletClient>(
    &Batch { client, options, .. }: &Batch<'_, C>,
    repeats: &Repeats,
    recipient: &Recipient,
    records: &[PayeeRecord],
) -> Result<Option<String>, C::Error> {
    let (mut ids, mut newest_deadline) = (Vec::new(), None);
    for record in
        repeats.list_unconfirmed_records(recipient, records, &options.batch, &options.after)
    {
        // Naming the newest payment accounts for those that are older by more than a day.
        let age_s =
            newest_deadline.zip(record.deadline).map(|(newest, deadline)| newest - deadline);
        if age_s > Some(MAX_TIMEOUT.as_secs()) || ids.len() == MAX_LISTED_ID_COUNT {
            break;
        }
        if repeats.has_started_payment(record.id) || !is_new_payment(client, record).await? {
            ids.push(record.id.to_string());
            newest_deadline = newest_deadline.or(record.deadline);
        }
    }
    Ok((!ids.is_empty()).then(|| {
        format!(
            "the row may repeat the payment {}, which this wallet has lost or cannot date. If \
             --batch is mistyped, correct it. To pay once more, add --after with each such payment's batch or id",
            ids.join(" or ")
        )
    }))
}

/// Whether the node has made the payment of `record` itself, since the run read its records.
async fn is_new_payment<C: WalletClient>(
    client: &C,
    record: &PayeeRecord,
) -> Result<bool, C::Error> {
    match client.get_payment(record.id).await {
        Ok(payment) => Ok(payment.start_sequence.is_some()
            && !matches!(payment.status, PaymentStatus::Failed | PaymentStatus::Unknown)),
        Err(error) => match error.to_body().code {
            ErrorCode::NotFound | ErrorCode::Unrecorded => Ok(false),
            _ => Err(error),
        },
    }
}

/// Asks the recipients for their records, until `repeats` has proof that every predecessor has started.
/// Returns whether a dry run has left recipients unasked.
pub async fn find_lost_predecessors<C: WalletClient>(
    &Batch { client, options, recipients, .. }: &Batch<'_, C>,
    repeats: &mut Repeats,
) -> bool {
    let mut answers = stream::iter(recipients)
        .map(async |it| (it.key, client.list_payee_records(it.key, options.timeout).await))
        .buffer_unordered(options.parallel_count.into());
    // A run waits for each absent recipient anyway, so only a dry run gives up.
    let (mut failure_count, mut answer_count) = (0, 0);
    while (!options.is_dry_run || failure_count < MAX_FAILURE_COUNT)
        && repeats.find_unknown_predecessor(&options.after).is_some()
        && let Some((payee, answer)) = answers.next().await
    {
        answer_count += 1;
        match answer {
            Ok(records) => repeats.add_listed_predecessors(payee, &records, &options.after),
            Err(_) => failure_count += 1,
        }
    }
    options.is_dry_run && answer_count < recipients.len()
}

/// Asks each of `recipients` for the payments that the wallet may have lost, as their rows will.
pub async fn find_lost_repeats<C: WalletClient>(
    batch @ &Batch { client, options, .. }: &Batch<'_, C>,
    repeats: &Repeats,
    recipients: impl Iterator<Item = &Recipient> + Clone,
) -> Forecast {
    let mut unasked = HashSet::<_>::from_iter(recipients.clone().map(|it| it.key));
    let check_recipient = async |recipient: &Recipient| {
        let records = client.list_payee_records(recipient.key, options.timeout).await?;
        describe_lost_repeat(batch, repeats, recipient, &records).await
    };
    let mut answers = stream::iter(recipients)
        .map(async |it| (it, check_recipient(it).await))
        .buffer_unordered(options.parallel_count.into());
    let mut forecast = Forecast::default();
    while forecast.doubts.len() < MAX_FAILURE_COUNT
        && let Some((recipient, answer)) = answers.next().await
    {
        unasked.remove(&recipient.key);
        match answer {
            Ok(cause) => {
                forecast.failures.extend(cause.map(|it| (recipient.key, build_repeat_failure(it))));
            }
            Err(error) => _ = forecast.doubts.insert(recipient.key, error.to_string()),
        }
    }
    let cause = format!(
        "its payments were not listed, since {MAX_FAILURE_COUNT} other recipients did not answer"
    );
    forecast.doubts.extend(unasked.into_iter().map(|key| (key, cause.clone())));
    forecast
}

fn build_repeat_failure(message: String) -> Failure {
    let next_step = Message::from(Text::CorrectBatchName);
    Failure {
        reason: "repeats_lost_payment".to_owned(),
        cause: Text::RepeatsLostPayment.into(),
        message,
        remedy: next_step.text.clone(),
        next_step,
        party: Some(FailureParty::Payer),
        relay: None,
        locked_cents: None,
    }
}
