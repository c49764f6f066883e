//! `ledger setup`: wallets, funds and channels in bulk. Every step is idempotent, so a run that was
//! interrupted is repeated as it is.

mod table;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use meshpay_base::NodeKind;
use meshpay_ledger::provision::{ChannelPlan, Town};
use meshpay_ledger::wire::{Deposit, DepositId};
use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::text::Contact;
use meshpay_protocol::{Amount, Identity, NodeKey};
use meshpay_runtime::{Config, Home, Seed, read_channel_list};
use rayon::prelude::*;

use self::table::{Member, Roster, read_roster};
use super::OperatorArgs;
use crate::console::print_line;
use crate::wallet::output::escape_cell;

/// The deposits in flight. The ledger commits those that wait together.
const DEPOSIT_CONCURRENCY: usize = 128;
const ADDRESS_FILE: &str = "addresses.csv";

#[derive(clap::Args)]
pub struct SetupArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// A CSV file with the column name, and any of kind, address, funds, peer, deposit and peer_deposit
    roster: PathBuf,
    /// The directory that gets one home per name, and addresses.csv. Existing homes are kept
    #[arg(long, value_name = "DIR")]
    homes: PathBuf,
    /// Check the roster and print its totals
    #[arg(long)]
    dry_run: bool,
}

/// A member's wallet. It has a home unless the roster gives its address.
struct Wallet {
    contact: Contact,
    local: Option<(Home, Identity)>,
}

pub async fn set_up_town(args: SetupArgs) -> anyhow::Result<ExitCode> {
    let roster = read_roster(&args.roster)?;
    print_line(describe_roster(&roster, &args.homes))?;
    if args.dry_run {
        return Ok(ExitCode::SUCCESS);
    }
    let (client, operator) = args.operator.load_client()?;
    let ledger = args.operator.ledger.parse().context("--ledger goes into each config.toml")?;
    client.audit(&operator).await?;
    let udp_listen = Some((std::net::Ipv4Addr::UNSPECIFIED, 0).into());
    let config = Config { ledger: Some(ledger), udp_listen, ..Config::default() };
    meshpay_ledger::directory::create_private_directory(&args.homes)
        .with_context(|| format!("cannot create {}", args.homes.display()))?;
    let load = |member: &Member| load_wallet(member, &args.homes, &config, operator.key());
    let wallets: Vec<Wallet> =
        roster.members.par_iter().map(load).collect::<anyhow::Result<_>>()?;

    let funded =
        roster.members.iter().zip(&wallets).filter(|(member, _)| member.funds > Amount::ZERO);
    let deposits = stream::iter(funded).map(async |(member, wallet)| {
        let account = wallet.contact.key;
        let id = DepositId(hash("roster-deposit", &account).truncate());
        let result = client.deposit(&operator, Deposit { id, account, amount: member.funds }).await;
        result.with_context(|| {
            format!("cannot fund {:?}; a roster funds each wallet once", member.name)
        })
    });
    let balances: Vec<_> = deposits.buffer_unordered(DEPOSIT_CONCURRENCY).try_collect().await?;

    let (town, homes) = build_town(&roster, &wallets);
    let lists =
        town.provision_remotely(&client, &operator).await.context("cannot open the channels")?;
    homes.into_par_iter().zip(lists).try_for_each(|(home, list)| store_first_list(home, &list))?;
    let path = args.homes.join(ADDRESS_FILE);
    write_addresses(&path, &roster, &wallets)
        .with_context(|| format!("cannot write {}", path.display()))?;
    let (funded_count, channel_count) = (balances.len(), town.channels.len());
    print_line(format!(
        "{funded_count} accounts are funded and {channel_count} channels are open. The addresses are in {}.",
        path.display()
    ))?;
    Ok(ExitCode::SUCCESS)
}

fn describe_roster(Roster { members, channels }: &Roster, homes: &Path) -> String {
    let is_new =
        |it: &&Member| it.key.is_none() && !Home::new(homes.join(&it.name)).is_initialized();
    let in_accounts: Amount = members.iter().map(|member| member.funds).sum();
    let in_channels: Amount = channels.iter().flat_map(|channel| channel.deposits).sum();
    format!(
        "The roster has {} wallets, {} of them new, with {in_accounts} in accounts and {in_channels} in {} channels.",
        members.len(),
        members.iter().filter(is_new).count(),
        channels.len()
    )
}

/// Creates the member's home if it needs one and has none.
fn load_wallet(
    member: &Member,
    homes: &Path,
    config: &Config,
    ledger_key: NodeKey,
) -> anyhow::Result<Wallet> {
    let make_contact = |key, kind| Contact { key, kind, locator: Vec::new(), hints: Vec::new() };
    let kind = member.kind.unwrap_or(NodeKind::Phone);
    if let Some(key) = member.key {
        return Ok(Wallet { contact: make_contact(key, kind), local: None });
    }
    let home = Home::new(homes.join(&member.name));
    if !home.is_initialized() {
        let list = ChannelList { ledger_key: Some(ledger_key), ..ChannelList::default() };
        home.restore(&Seed::new(rand::random()), &Config { kind, ..config.clone() }, &list)?;
    }
    let (identity, kind) = (Identity::from_seed(&*home.read_seed()?), home.read_config()?.kind);
    ensure!(
        member.kind.is_none_or(|it| it == kind),
        "{:?} is a {kind:?} in its config.toml",
        member.name
    );
    Ok(Wallet { contact: make_contact(identity.key(), kind), local: Some((home, identity)) })
}

/// The wallets that have a home, and their channels.
fn build_town<'a>(roster: &Roster, wallets: &'a [Wallet]) -> (Town, Vec<&'a Home>) {
    let (mut town, mut homes, mut indices) = (Town::default(), Vec::new(), Vec::new());
    for wallet in wallets {
        indices.push(homes.len());
        if let Some((home, identity)) = &wallet.local {
            town.nodes.push((identity.clone(), wallet.contact.kind));
            homes.push(home);
        }
    }
    let plans = roster
        .channels
        .iter()
        .map(|it| ChannelPlan { nodes: it.nodes.map(|it| indices[it]), ..*it });
    town.channels.extend(plans);
    (town, homes)
}

/// Gives `list` to a wallet whose node has never run, so that it needs no ledger. Any other learns of
/// its channels at its next visit.
fn store_first_list(home: &Home, list: &ChannelList) -> anyhow::Result<()> {
    if !home.get_data_directory().exists()
        && read_channel_list(&home.get_channel_list_path())?.channels.len() < list.channels.len()
    {
        home.write_channel_list(list)?;
    }
    Ok(())
}

fn write_addresses(path: &Path, roster: &Roster, wallets: &[Wallet]) -> anyhow::Result<()> {
    let mut writer = csv::Writer::from_path(path)?;
    writer.write_record(["name", "address", "key"])?;
    for (member, Wallet { contact, .. }) in roster.members.iter().zip(wallets) {
        writer.write_record([
            escape_cell(&member.name),
            contact.to_string(),
            contact.key.to_string(),
        ])?;
    }
    Ok(writer.flush()?)
}
