//! `town join` and `town share`.

use std::io::{self, BufRead, IsTerminal, Read};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use meshpay_daemon::ClientError;
use meshpay_runtime::model::{
    JoinRequest, Membership, PlannedChannel, PlannedChannelState, format_amount, get_variant_name,
};

use crate::amount::parse_amount;
use crate::console::print_diagnostic;
use crate::wallet::output::{escape_text, format_table};
use crate::wallet::{Context, Outcome};

const MAX_ANSWER_BYTES: u64 = 256;
const NO_MEMBERSHIP_TEXT: &str = "no roster lists this wallet yet: give the output of `meshpay address` to the \
    ledger's operator, and run `meshpay town join` after `meshpay ledger setup` has run";
const STATE_NOTES: [(PlannedChannelState, &str); 3] = [
    (
        PlannedChannelState::Accepted,
        "An accepted channel opens once its peer has accepted too; a kiosk does so within 2 minutes.",
    ),
    (
        PlannedChannelState::Replaced,
        "A replaced channel was opened with other deposits, which `meshpay channel list` shows; \
         `meshpay channel refill` adds to them.",
    ),
    (
        PlannedChannelState::Closed,
        "A closed channel does not open again; `meshpay channel open` opens a new one from your account.",
    ),
];

#[derive(clap::Args)]
pub struct JoinArgs {
    /// Accept without a question, if the channels take exactly this amount from the account
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    deposit: Option<u64>,
    /// Show the planned channels, and accept none
    #[arg(long, conflicts_with = "deposit")]
    dry_run: bool,
}

#[derive(clap::Args)]
pub struct ShareArgs {
    /// The new setting, which survives restarts. It is off by default
    setting: Option<Switch>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Switch {
    On,
    Off,
}

pub async fn join_town(context: &Context, args: JoinArgs) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    client.visit_ledger().await.map_err(|error| match error {
        ClientError::Api(body) => ClientError::Api(body.into_join_error()),
        error => error,
    })?;
    let membership = client.get_membership().await?.context(NO_MEMBERSHIP_TEXT)?;
    let channel_ids = Vec::from_iter(iter_offered(&membership).map(|channel| channel.id));
    if args.dry_run || channel_ids.is_empty() {
        context.printer.print_result(&membership, || describe_membership(&membership))?;
        return Ok(Outcome::Success);
    }
    let total = format_amount(membership.offered_deposit_cents);
    if let Some(deposit_cents) = args.deposit {
        ensure!(
            deposit_cents == membership.offered_deposit_cents,
            "nothing was accepted: --deposit is {}, but the channels take {total}; --dry-run lists them",
            format_amount(deposit_cents)
        );
    } else {
        print_diagnostic(describe_membership(&membership).join("\n"));
        ensure!(
            ask_consent()?,
            "nothing was accepted; answer yes in a terminal, or pass --deposit {total}"
        );
    }
    let membership = client.join_town(&JoinRequest { channel_ids }).await?;
    context.printer.print_outcome(&membership, || describe_membership(&membership));
    Ok(Outcome::Success)
}

fn ask_consent() -> anyhow::Result<bool> {
    if !io::stdin().is_terminal() {
        return Ok(false);
    }
    print_diagnostic("Accept these channels? [yes/no]");
    let mut answer = String::new();
    io::stdin()
        .lock()
        .take(MAX_ANSWER_BYTES)
        .read_line(&mut answer)
        .context("cannot read the answer")?;
    Ok(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"))
}

fn iter_offered(membership: &Membership) -> impl Iterator<Item = &PlannedChannel> {
    membership.channels.iter().filter(|channel| channel.state == PlannedChannelState::Offered)
}

fn describe_membership(membership: &Membership) -> Vec<String> {
    let (name, role) = (escape_text(&membership.name), get_variant_name(membership.role));
    let mut lines = vec![format!("The roster lists this wallet as the {role} {name}.")];
    if membership.channels.is_empty() {
        lines.push("It plans no channel that you need to accept.".into());
        return lines;
    }
    let rows = membership.channels.iter().map(|channel| {
        [
            channel.peer_name.as_deref().map_or_else(|| channel.peer.to_string(), escape_text),
            get_variant_name(channel.peer_role) + if channel.is_private { ", private" } else { "" },
            format_amount(channel.own_deposit_cents),
            format_amount(channel.peer_deposit_cents),
            get_variant_name(channel.state),
        ]
    });
    lines.push(format_table(
        ["PEER", "ROLE", "YOU DEPOSIT", "YOU CAN RECEIVE", "STATE"],
        &[2, 3],
        rows,
    ));
    if membership.channels.iter().any(|channel| channel.is_private) {
        lines.push(
            "A private channel pays only its peer, and shows the ledger that you two trade.".into(),
        );
    }
    if iter_offered(membership).next().is_some() {
        lines.push(format!(
            "Accepting moves {} of the {} in your account into these channels. That money stays yours.",
            format_amount(membership.offered_deposit_cents),
            format_amount(membership.account_cents)
        ));
    }
    let iter_in_state = |state| membership.channels.iter().filter(move |it| it.state == state);
    let accepted_cents: u64 =
        iter_in_state(PlannedChannelState::Accepted).map(|it| it.own_deposit_cents).sum();
    if accepted_cents > membership.account_cents {
        lines.push(format!(
            "The accepted channels take {}, but the account holds {}. The roster credits each \
             deposit only once, so pay the difference in at the ledger's operator. If the ledger \
             has lost records, the operator must repeat the roster instead.",
            format_amount(accepted_cents),
            format_amount(membership.account_cents)
        ));
    }
    let notes = STATE_NOTES.iter().filter(|(state, _)| iter_in_state(*state).next().is_some());
    lines.extend(notes.map(|(_, note)| (*note).to_owned()));
    lines
}

pub async fn manage_sharing(context: &Context, args: ShareArgs) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    let membership = match args.setting {
        Some(setting) => client.set_fill_level_sharing(setting == Switch::On).await?,
        None => client.get_membership().await?.context(NO_MEMBERSHIP_TEXT)?,
    };
    let text = match membership.is_fill_level_shared {
        true => {
            "The town's kiosks and its operator learn how full your channels are, in steps of 10%."
        }
        false => "This wallet does not report how full its channels are.",
    };
    context.printer.print_outcome(&membership, || vec![text.into()]);
    Ok(Outcome::Success)
}
