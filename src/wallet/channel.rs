//! `channel open`, `accept`, `refill`, `list`, `close` and `sync`.

use std::time::Duration;

use meshpay_daemon::{Client, ClientError};
use meshpay_protocol::ChannelId;
use meshpay_protocol::text::Contact;
use meshpay_runtime::model::{
    Channel, ChannelPhase, CloseChannelRequest, ErrorBody, ErrorCode, OpenChannelRequest,
    OpenChannelResponse, format_amount, get_variant_name,
};

use super::output::{format_local_time, format_table};
use super::overview::describe_locks;
use super::payee::Payees;
use super::refill::{RefillArgs, refill_channel};
use super::{Context, Outcome, parse_amount};

#[derive(clap::Args)]
pub struct ChannelArgs {
    #[command(subcommand)]
    command: ChannelCommand,
}

#[derive(clap::Subcommand)]
enum ChannelCommand {
    /// Propose to move funds from the ledger account into a channel; needs the ledger or a gateway
    Open {
        /// The peer's address (mpa1...)
        peer: String,
        /// Your deposit, such as 50.00 or 5000c
        #[arg(value_parser = parse_amount)]
        deposit: u64,
        /// The peer's deposit. Unless it is 0, the peer must accept the proposal
        #[arg(long, value_name = "AMOUNT", default_value = "0", value_parser = parse_amount)]
        peer_deposit: u64,
    },
    /// Accept a peer's proposal, which moves both deposits; needs the ledger or a gateway
    Accept {
        /// The proposal's id
        id: ChannelId,
    },
    /// Move more of the ledger account into an open channel. Without the ledger, the refill is queued
    Refill(RefillArgs),
    /// List the channels and proposals
    List,
    /// Close a channel, or withdraw or decline a proposal. The ledger pays out once both ends agree
    Close(CloseArgs),
    /// Sync with the ledger now, to complete opens and closes, and list the channels
    Sync,
}

#[derive(clap::Args)]
struct CloseArgs {
    /// The id of the channel or proposal
    #[arg(required_unless_present = "all")]
    id: Option<ChannelId>,
    /// Close every channel, and withdraw your proposals
    #[arg(long, conflicts_with = "id")]
    all: bool,
    /// Close even if the peer never agrees. The ledger then pays after 30 days, or 31 with open locks, and up to 30 more if the peer syncs late
    #[arg(long)]
    force: bool,
    /// Force the close of a channel that has not resumed, whose stored state may be old
    #[arg(long, requires = "force")]
    accept_risk: bool,
}

pub(super) async fn manage_channels(
    context: &Context,
    args: ChannelArgs,
) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    match args.command {
        ChannelCommand::Open { peer, deposit: deposit_cents, peer_deposit: peer_deposit_cents } => {
            let request = OpenChannelRequest { peer, deposit_cents, peer_deposit_cents };
            let response = client.open_channel(&request).await?;
            context
                .printer
                .print_outcome(&response, || describe_opening(&response, peer_deposit_cents > 0));
            let channels = client.list_channels().await.unwrap_or_default();
            context.printer.print_warnings(describe_crossing(&request, &channels).as_slice());
        }
        ChannelCommand::Accept { id } => {
            match client.visit_ledger().await {
                // A proposal that the node already knows can be accepted in the same window.
                Err(ClientError::Api(error))
                    if error.code == ErrorCode::Queued && has_channel(&client, id).await? => {}
                result => _ = result?,
            }
            let response = client.accept_proposal(id).await?;
            context.printer.print_outcome(&response, || describe_opening(&response, true));
        }
        ChannelCommand::Refill(args) => return refill_channel(context, &client, args).await,
        ChannelCommand::Close(CloseArgs { id, force, accept_risk, .. }) => {
            let request = CloseChannelRequest { force, accept_risk };
            match id {
                Some(id) => {
                    let channel = client.close_channel(id, request).await?;
                    context
                        .printer
                        .print_outcome(&channel, || vec![describe_close(&channel, force)]);
                }
                None => return close_all_channels(context, &client, request).await,
            }
        }
        command @ (ChannelCommand::List | ChannelCommand::Sync) => {
            if matches!(command, ChannelCommand::Sync) {
                // The node learns of proposals and closes at one sync, and answers them at the next.
                client.visit_ledger().await?;
                client.visit_ledger().await?;
            }
            let (channels, payees) = (client.list_channels().await?, Payees::load(context)?);
            context.printer.print_result(&channels, || describe_channels(&channels, &payees))?;
        }
    }
    Ok(Outcome::Success)
}

async fn has_channel(client: &Client, id: ChannelId) -> Result<bool, ClientError> {
    Ok(client.list_channels().await?.iter().any(|channel| channel.id == id))
}

/// Closes what can be closed, and reports a partial result as undecided.
async fn close_all_channels(
    context: &Context,
    client: &Client,
    request: CloseChannelRequest,
) -> anyhow::Result<Outcome> {
    let (mut channels, mut errors) = (Vec::new(), Vec::new());
    for channel in client.list_channels().await? {
        if channel.phase == ChannelPhase::Closed
            || channel.proposal.is_some_and(|it| !it.is_outgoing)
        {
            continue;
        }
        match client.close_channel(channel.id, request).await {
            Ok(channel) => channels.push(channel),
            Err(error) => {
                context.printer.print_note(&format!("Channel {}: {error}", channel.id));
                let has_answered = matches!(error, ClientError::Api(_));
                errors.push(error);
                if !has_answered {
                    break;
                }
            }
        }
    }
    context.printer.print_outcome(&channels, || {
        let lines = channels.iter().map(|channel| describe_close(channel, request.force));
        lines.chain(channels.is_empty().then(|| "No channel was closed.".into())).collect()
    });
    let Some(error) = errors.into_iter().max_by_key(ClientError::is_ambiguous) else {
        return Ok(Outcome::Success);
    };
    if channels.is_empty() {
        return Err(error.into());
    }
    let message = format!("only {} of the channels were closed: {error}", channels.len());
    context.printer.print_error(&ErrorBody::new(ErrorCode::Interrupted, message));
    Ok(Outcome::Undecided)
}

fn describe_opening(response: &OpenChannelResponse, needs_acceptance: bool) -> Vec<String> {
    let id = response.id;
    if response.channel.is_some() {
        return vec![format!("Channel {id} is open.")];
    }
    let command = if needs_acceptance { format!("accept {id}") } else { "sync".into() };
    vec![
        format!("Proposed channel {id}. It opens when the peer runs `meshpay channel {command}`."),
        format!("Until then, `meshpay channel close {id}` withdraws it."),
    ]
}

/// Says what becomes of a proposal of the peer that crosses `request`.
fn describe_crossing(request: &OpenChannelRequest, channels: &[Channel]) -> Option<String> {
    let peer_key = request.peer.parse::<Contact>().ok()?.key;
    let (id, proposal) = channels.iter().filter(|it| it.peer_key == peer_key).find_map(|it| {
        Some((it.id, it.proposal.as_ref().filter(|it| !it.is_outgoing && it.refusal.is_none())?))
    })?;
    Some(format!(
        "The peer has proposed channel {id} too, with its deposit of {}. One channel opens with both \
         deposits, unless a proposal asks for more than the other offers. Then accepting one drops \
         the other.",
        format_amount(proposal.peer_deposit_cents)
    ))
}

fn describe_close(channel: &Channel, force: bool) -> String {
    let progress = match (channel.phase, force) {
        (ChannelPhase::Withdrawn, _) => return format!("{}: {}", channel.id, channel.explanation),
        (ChannelPhase::Closed, _) => "is closed",
        (ChannelPhase::Disputed, _) => "is in its dispute window",
        (_, true) => {
            "is closing; the ledger pays it out once the peer has agreed, or else 30 days after \
             the node's next ledger sync (31 if a lock is open, and up to 30 more if the peer syncs late)"
        }
        (_, false) => "is closing; the ledger pays it out once the peer has agreed",
    };
    format!("Channel {} {progress}.", channel.id)
}

fn describe_channels(channels: &[Channel], payees: &Payees) -> Vec<String> {
    if channels.is_empty() {
        return vec!["No channels. Open one with `meshpay channel open`.".into()];
    }
    let rows = channels.iter().map(|channel| {
        let end = channel.dispute_ends_at.map(|time| format!(" until {}", format_local_time(time)));
        let (own_cents, peer_cents) = match &channel.proposal {
            Some(proposal) => (proposal.own_deposit_cents, proposal.peer_deposit_cents),
            None => (channel.own_balance_cents, channel.peer_balance_cents),
        };
        let peer = payees.format_node(channel.peer_key);
        [
            channel.id.to_string(),
            format!(
                "{peer} ({}{})",
                get_variant_name(channel.peer_kind),
                if channel.is_private { ", private" } else { "" }
            ),
            format_amount(own_cents),
            format_amount(peer_cents),
            get_variant_name(channel.phase) + &end.unwrap_or_default(),
        ]
    });
    let table = format_table(["CHANNEL", "PEER", "YOURS", "THEIRS", "PHASE"], &[2, 3], rows);
    let is_in_transition = |it: &&Channel| match it.phase {
        ChannelPhase::Open | ChannelPhase::Closed => false,
        ChannelPhase::Resuming => !it.is_private,
        _ => true,
    };
    let notes =
        channels.iter().filter(is_in_transition).map(|it| format!("{}: {}", it.id, it.explanation));
    let reserved = channels.iter().filter(|it| it.reserved_cents > 0).map(|it| {
        format!("{}: {} more is held for reservations.", it.id, format_amount(it.reserved_cents))
    });
    let refills = channels.iter().filter(|it| it.phase != ChannelPhase::Closed);
    let refills =
        refills.filter_map(|it| Some(format!("{}: {}", it.id, it.refill.as_ref()?.explanation)));
    [table]
        .into_iter()
        .chain(notes)
        .chain(refills)
        .chain(reserved)
        .chain(channels.iter().flat_map(describe_locks))
        .collect()
}
