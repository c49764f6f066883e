//! `channel open`, `list`, `close` and `sync`.

use std::time::Duration;

use meshpay_daemon::model::{
    Channel, ChannelPhase, OpenChannelRequest, format_amount, get_variant_name,
};
use meshpay_protocol::ChannelId;

use super::output::{format_local_time, format_table};
use super::overview::describe_locks;
use super::{Context, Outcome, parse_amount};

#[derive(clap::Args)]
pub struct ChannelArgs {
    #[command(subcommand)]
    command: ChannelCommand,
}

#[derive(clap::Subcommand)]
enum ChannelCommand {
    /// Move funds from the ledger account into a channel; needs the ledger
    Open {
        /// The peer's address (mpa1...)
        peer: String,
        /// Your deposit, such as 50.00 or 5000c
        #[arg(value_parser = parse_amount)]
        deposit: u64,
        /// The peer's deposit. Unless it is 0, the peer must run the mirrored command
        #[arg(long, value_name = "AMOUNT", default_value = "0", value_parser = parse_amount)]
        peer_deposit: u64,
    },
    /// List the channels
    List,
    /// Close a channel. The ledger pays it out at the node's next visit
    Close {
        /// The channel's id
        id: ChannelId,
        /// Close without the peer. The ledger then pays after 30 days
        #[arg(long)]
        force: bool,
    },
    /// Visit the ledger now, to complete opens and closes, and list the channels
    Sync,
}

pub(super) async fn manage_channels(
    context: &Context,
    args: ChannelArgs,
) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    match args.command {
        ChannelCommand::Open { peer, deposit, peer_deposit } => {
            let request = OpenChannelRequest {
                peer,
                deposit_cents: deposit,
                peer_deposit_cents: peer_deposit,
            };
            let response = client.open_channel(&request).await?;
            context.printer.print_result(&response, || match response.channel {
                Some(_) => vec![format!("Channel {} is open.", response.id)],
                None => vec![describe_proposal(response.id, &request)],
            })?;
        }
        ChannelCommand::Close { id, force } => {
            let channel = client.close_channel(id, force).await?;
            context.printer.print_result(&channel, || vec![describe_close(&channel, force)])?;
        }
        command @ (ChannelCommand::List | ChannelCommand::Sync) => {
            if matches!(command, ChannelCommand::Sync) {
                // The node learns of proposals at one visit, and agrees to them at the next.
                client.visit_ledger().await?;
                client.visit_ledger().await?;
            }
            let channels = client.list_channels().await?;
            context.printer.print_result(&channels, || describe_channels(&channels))?;
        }
    }
    Ok(Outcome::Success)
}

fn describe_proposal(id: ChannelId, request: &OpenChannelRequest) -> String {
    let command = match request.peer_deposit_cents {
        0 => "meshpay channel sync".to_owned(),
        cents => format!(
            "meshpay channel open YOUR_ADDRESS {} --peer-deposit {}",
            format_amount(cents),
            format_amount(request.deposit_cents)
        ),
    };
    format!("Proposed channel {id}. It opens when the peer runs `{command}`.")
}

fn describe_close(channel: &Channel, force: bool) -> String {
    let progress = match (channel.phase, force) {
        (ChannelPhase::Closed, _) => "is closed",
        (ChannelPhase::Disputed, _) => "is in its dispute window",
        (_, true) => "is closing; the ledger pays it out 30 days after the node's next visit",
        (_, false) => "is closing; the ledger pays it out once the peer has agreed",
    };
    format!("Channel {} {progress}.", channel.id)
}

fn describe_channels(channels: &[Channel]) -> Vec<String> {
    if channels.is_empty() {
        return vec!["No channels. Open one with `meshpay channel open`.".into()];
    }
    let rows = channels.iter().map(|channel| {
        let end = channel.dispute_ends_at.map(|time| format!(" until {}", format_local_time(time)));
        [
            channel.id.to_string(),
            format!("{} ({})", channel.peer, get_variant_name(channel.peer_kind)),
            format_amount(channel.own_payout_cents.unwrap_or(channel.own_balance_cents)),
            format_amount(channel.peer_payout_cents.unwrap_or(channel.peer_balance_cents)),
            get_variant_name(channel.phase) + &end.unwrap_or_default(),
        ]
    });
    let table = format_table(["CHANNEL", "PEER", "YOURS", "THEIRS", "PHASE"], &[2, 3], rows);
    [table].into_iter().chain(channels.iter().flat_map(describe_locks)).collect()
}
