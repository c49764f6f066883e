//! `channel refill`.

use std::fs::File;

use anyhow::{Context as _, ensure};
use meshpay_daemon::{Client, ClientError};
use meshpay_protocol::ChannelId;
use meshpay_runtime::model::{
    Channel, ErrorBody, ErrorCode, Refill, RefillChannelRequest, RefillStatus, format_amount,
};

use super::{Context, Outcome, parse_amount};

/// After a recovery of the ledger, the first sync only delivers the wallet's statements.
const MAX_SYNC_COUNT: usize = 2;

#[derive(clap::Args)]
pub(super) struct RefillArgs {
    /// The channel's id
    id: ChannelId,
    /// What to add, such as 50.00 or 5000c. It replaces a refill that is still queued
    #[arg(value_parser = parse_amount, required_unless_present = "to")]
    amount: Option<u64>,
    /// Raise the sum of all your deposits in the channel to this instead, which is safe to repeat
    #[arg(long, value_name = "DEPOSIT", value_parser = parse_amount, conflicts_with = "amount")]
    to: Option<u64>,
}

/// Queues the refill, and reports what the next syncs make of it.
pub(super) async fn refill_channel(
    context: &Context,
    client: &Client,
    RefillArgs { id, amount, to }: RefillArgs,
) -> anyhow::Result<Outcome> {
    ensure!(amount != Some(0), "the amount of a refill must be at least 0.01");
    // This names the cause if the node or the channel is missing.
    get_channel(client, id).await?;
    let _lock = lock_refills(context)?;
    let old_channel = get_channel(client, id).await?;
    let deposit_cents =
        to.unwrap_or(old_channel.own_deposit_cents.saturating_add(amount.unwrap_or(0)));
    let mut channel = client.refill_channel(id, RefillChannelRequest { deposit_cents }).await?;
    if let Some(note) = describe_replacement(&old_channel, deposit_cents) {
        context.printer.print_note(&note);
    }
    for _ in 0..MAX_SYNC_COUNT {
        if find_queued_refill(&channel, deposit_cents).is_none() {
            break;
        }
        // The refill is stored, so no later error may say that the command had no effect.
        let sync_result = client.visit_ledger().await;
        channel = get_channel(client, id).await.unwrap_or(channel);
        if let Err(error) = sync_result {
            context.printer.print_note(&format!("The ledger has not answered: {error}"));
            break;
        }
    }
    // Only the deposit tells the outcome, since a kiosk's policy or another client may have replaced the request.
    let (outcome, line) = if channel.own_deposit_cents >= deposit_cents {
        let [deposit, balance] =
            [channel.own_deposit_cents, channel.own_balance_cents].map(format_amount);
        let line = format!(
            "Your deposits in channel {id} total {deposit}, and your balance there is {balance}."
        );
        (Outcome::Success, line)
    } else if let Some(refill) = find_queued_refill(&channel, deposit_cents) {
        (Outcome::Undecided, refill.explanation.clone())
    } else {
        let refusal = channel.refill.filter(|refill| refill.status == RefillStatus::Refused);
        let message = refusal.map_or_else(
            || {
                format!(
                    "The refill was refused or replaced: your deposits in channel {id} total {}, not {}. \
                     Check your account with `meshpay balance`.",
                    format_amount(channel.own_deposit_cents),
                    format_amount(deposit_cents)
                )
            },
            |refill| refill.explanation,
        );
        return Err(ClientError::Api(ErrorBody::new(ErrorCode::Conflict, message)).into());
    };
    context.printer.print_outcome(&channel, || vec![line]);
    Ok(outcome)
}

/// Waits for the other runs of this command on the home, since each adds to the deposit that it has read.
/// Every client can open the token's file. Dropping the result unlocks it.
fn lock_refills(context: &Context) -> anyhow::Result<File> {
    let path = context.home.locate_home()?.get_token_path();
    let file = File::open(&path).and_then(|file| file.lock().map(|()| file));
    file.with_context(|| format!("cannot lock {}", path.display()))
}

/// Describes what a request for `deposit_cents` does to the queued refill of `channel`, unless it repeats that.
fn describe_replacement(channel: &Channel, deposit_cents: u64) -> Option<String> {
    let queued_cents = channel.refill.as_ref()?.amount_cents?;
    let added_cents = deposit_cents.saturating_sub(channel.own_deposit_cents);
    let mut note = format!("This replaces the queued refill of {}.", format_amount(queued_cents));
    if added_cents < queued_cents {
        note +=
            " A gateway that holds that one can deliver it until this device's next ledger sync.";
    }
    (added_cents != queued_cents).then_some(note)
}

/// Returns the queued refill of `channel`, if it raises the own deposit to at least `deposit_cents`.
fn find_queued_refill(channel: &Channel, deposit_cents: u64) -> Option<&Refill> {
    let missing_cents = deposit_cents.saturating_sub(channel.own_deposit_cents);
    channel.refill.as_ref().filter(|it| missing_cents > 0 && it.amount_cents >= Some(missing_cents))
}

async fn get_channel(client: &Client, id: ChannelId) -> Result<Channel, ClientError> {
    let mut channels = client.list_channels().await?.into_iter();
    channels.find(|channel| channel.id == id).ok_or_else(|| {
        ClientError::Api(ErrorBody::new(ErrorCode::NotFound, format!("no channel has id {id}")))
    })
}
