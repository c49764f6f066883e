//! `address`, `wallet`, and `status` without an id.

use std::io::{self, IsTerminal};
use std::time::Duration;

use anyhow::Context as _;
use meshpay_daemon::qr;
use meshpay_protocol::Identity;
use meshpay_protocol::text::{Contact, attach_name};
use meshpay_runtime::model::{
    Channel, ChannelPhase, LedgerRoute, RefillStatus, format_amount, get_variant_name,
};
use meshpay_runtime::{TokenFile, TokenScope};
use serde_json::json;

use super::output::{format_field, format_local_time, format_table};
use super::payee::Payees;
use super::{Context, Outcome};

/// How long `address` waits for the node's route hints.
const HINT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct AddressArgs {
    /// Also print a QR code
    #[arg(long, conflicts_with = "json")]
    qr: bool,
}

#[derive(clap::Args)]
pub struct LinkArgs {
    /// Print the link to a till, with the token of this name (see `meshpay token`)
    #[arg(long, value_name = "NAME")]
    till: Option<String>,
}

/// Returns `text`, after its QR code if `has_qr_code`.
pub fn format_scannable_text(text: &str, has_qr_code: bool) -> Vec<String> {
    let code = has_qr_code.then(|| qr::render_blocks(text).ok()).flatten();
    // White on black from the fixed part of the palette, whatever the terminal's theme.
    let (set_colors, reset_colors) =
        if io::stdout().is_terminal() { ("\x1b[38;5;231;48;5;16m", "\x1b[0m") } else { ("", "") };
    let lines = code.iter().flat_map(|code| code.lines());
    lines.map(|line| format!("{set_colors}{line}{reset_colors}")).chain([text.to_owned()]).collect()
}

pub(super) async fn show_address(context: &Context, args: AddressArgs) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?.with_timeout(HINT_TIMEOUT);
    let (address, key) = match client.get_info().await {
        Ok(info) => (info.address, info.key),
        Err(error) if error.is_transient() => {
            context.printer.print_note(
                "The node is not running or does not answer, so this address has no hints that \
                 speed up the search for a route. It is valid all the same.",
            );
            let home = context.home.locate_home()?;
            let (key, kind) =
                (Identity::from_seed(&*home.read_seed()?).key(), home.read_config()?.kind);
            let text = Contact { key, kind, locator: Vec::new(), hints: Vec::new() }.to_string();
            match home.read_name()? {
                Some(name) => (attach_name(&text, &name)?, key),
                None => (text, key),
            }
        }
        Err(error) => return Err(error.into()),
    };
    let short_address = key.to_address();
    let result = json!({ "address": address, "short_address": short_address, "key": key });
    context.printer.print_result(&result, || format_scannable_text(&address, args.qr))?;
    Ok(Outcome::Success)
}

pub fn describe_warnings(warnings: &[String]) -> impl Iterator<Item = String> {
    warnings.iter().map(|warning| format!("warning: {warning}"))
}

/// Returns one line per open lock of `channel`.
pub fn describe_locks(channel: &Channel) -> impl Iterator<Item = String> {
    channel.locks.iter().map(|lock| {
        let (amount, id, peer) = (format_amount(lock.amount_cents), channel.id, channel.peer);
        let owner = if lock.is_outgoing { "your" } else { "the peer's" };
        format!(
            "{amount} of {owner} funds is locked in channel {id} with {peer}. {}",
            lock.explanation
        )
    })
}

fn describe_refused_refill(channel: &Channel) -> Option<String> {
    let refill = channel.refill.as_ref().filter(|it| it.status == RefillStatus::Refused)?;
    (channel.phase != ChannelPhase::Closed)
        .then(|| format!("Channel {}: {}", channel.id, refill.explanation))
}

fn describe_ledger_route(route: LedgerRoute) -> &'static str {
    match route {
        LedgerRoute::Direct => "this device's own connection",
        LedgerRoute::Gateway => "through a gateway",
        LedgerRoute::OfflineGateway => "through a gateway, once that has a connection",
        LedgerRoute::None => "none known",
    }
}

pub(super) async fn show_node(context: &Context) -> anyhow::Result<Outcome> {
    let client = context.create_client(Duration::ZERO)?;
    let (info, payments) = tokio::try_join!(client.get_info(), client.list_active_payments())?;
    let warnings = match context.printer.is_json {
        true => Vec::new(),
        false => {
            let (funds, channels) = tokio::try_join!(client.get_funds(), client.list_channels())?;
            funds
                .warnings
                .into_iter()
                .chain(channels.iter().filter_map(describe_refused_refill))
                .collect()
        }
    };
    let payees = Payees::load(context)?;
    context.printer.print_result(&json!({ "node": info, "active_payments": payments }), || {
        let last_sync = Some(info.ledger_time).filter(|&time| time > 0).map(format_local_time);
        let mut lines = vec![
            format_field(
                "Node",
                format!("{} ({})", info.short_address, get_variant_name(info.kind)),
            ),
            format_field("Account key", info.key),
            format_field("Links", info.statistics.link_count),
            format_field("Channels", info.statistics.channel_count),
            format_field("Open locks", info.statistics.open_lock_count),
            format_field("Ledger data of", last_sync.as_deref().unwrap_or("never")),
            format_field("Ledger route", describe_ledger_route(info.ledger_route)),
        ];
        lines.extend(info.ledger_key.map(|key| format_field("Ledger key", key)));
        if !info.links.is_empty() {
            let rows = info.links.iter().map(|link| {
                let medium = if link.is_internet { "internet" } else { "local" };
                [
                    payees.format_node(link.key),
                    get_variant_name(link.kind),
                    link.address.clone(),
                    medium.into(),
                ]
            });
            lines.extend([
                String::new(),
                format_table(["NEIGHBOR", "KIND", "ADDRESS", "LINK"], &[], rows),
            ]);
        }
        if !payments.is_empty() {
            let rows = payments.iter().map(|payment| {
                let (status, amount) = (get_variant_name(payment.status), payment.amount_cents);
                [
                    payment.id.to_string(),
                    status,
                    format_amount(amount),
                    payees.format_node(payment.payee_key),
                ]
            });
            lines.extend([
                String::new(),
                format_table(["PAYMENT", "STATUS", "AMOUNT", "PAYEE"], &[2], rows),
            ]);
        }
        lines.into_iter().chain(describe_warnings(&warnings)).collect()
    })?;
    Ok(Outcome::Success)
}

pub(super) async fn show_page_link(context: &Context, args: LinkArgs) -> anyhow::Result<Outcome> {
    let home = context.home.locate_home()?;
    let client = context.create_client(Duration::ZERO)?;
    let (address, fragment, permission) = match args.till {
        None => {
            let (address, token) = client.locate_page().await?;
            (address, format!("token={token}"), "spend your money")
        }
        Some(name) => {
            let tokens = TokenFile::new(&home).list_tokens()?;
            let token = tokens.iter().find(|it| it.name == name && it.scope == TokenScope::Till);
            let token = token.with_context(|| {
                format!("no till has the token {name:?}: run `meshpay token create --scope till`")
            })?;
            let fragment = format!("token={}&scope=till", token.format_secret());
            (client.verify_address().await?, fragment, "sell, but not spend")
        }
    };
    // A browser sends no fragment, so the token is in no request line.
    let url = format!("http://{address}/#{fragment}");
    context
        .printer
        .print_note(&format!("Open this link on this device. Whoever has it can {permission}."));
    context.printer.print_result(&json!({ "url": url }), || vec![url.clone()])?;
    Ok(Outcome::Success)
}
