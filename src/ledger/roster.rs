//! `ledger setup`: wallets, funds and channels in bulk. Every check precedes the first change, and
//! every change is idempotent, so a run that was interrupted is repeated as it is.

mod grants;
mod lock;
mod members;
mod register;
pub mod table;
mod wallets;

use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use meshpay_base::NodeKind;
use meshpay_ledger::Client;
use meshpay_ledger::limits::MAX_AGREEMENT_COUNT;
use meshpay_ledger::provision::{ChannelPlan, Town, build_channel_credits};
use meshpay_ledger::wire::Deposit;
use meshpay_ledger::wire::members::Member;
use meshpay_platform::directory::{
    check_owner, create_private_directory, restrict_homes_directory,
};
use meshpay_protocol::ledger::{ChannelList, LedgerStatus};
use meshpay_protocol::state::Opening;
use meshpay_protocol::{Amount, Identity};
use meshpay_runtime::Config;
use rayon::prelude::*;

use self::grants::{Custody, Grants, build_opening, derive_deposit_id};
use self::lock::{create_homes_lock, lock_homes, lock_ledger_key};
use self::members::{
    RoleOptions, describe_gaps, describe_role_changes, list_changed_members, store_members,
};
use self::register::Register;
use self::table::{Roster, read_roster};
use self::wallets::{Wallet, find_wallets};
use super::exit_code::Unconfirmed;
use super::{DEFAULT_ADDRESS, OperatorArgs};
use crate::amount::parse_amount;
use crate::console::{print_diagnostic, print_line};

/// The requests in flight. The ledger commits those that wait together.
const REQUEST_CONCURRENCY: usize = 128;
/// How long the ledger may take to answer on an address of its own machine.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct SetupArgs {
    #[command(flatten)]
    operator: OperatorArgs,
    /// A CSV file with the column name, and any of kind, address, funds, peer, deposit, peer_deposit,
    /// private, daily_takings and max_takings
    roster: PathBuf,
    /// The directory that gets one home per name, and addresses.csv. Keep that file: it tells a
    /// later run who has a wallet
    #[arg(long, value_name = "DIR")]
    homes: PathBuf,
    /// Confirm that the new wallets and channels do not replace those of an earlier roster that this
    /// one omits
    #[arg(long)]
    additional: bool,
    #[command(flatten)]
    roles: RoleOptions,
    /// The money that the roster should give: all funds and deposits, also those of rows that an
    /// earlier run has applied. Take it from the budget, so that a row of subtotals cannot pass
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    total: Option<u64>,
    /// Make every check, and print the totals. This needs no --total
    #[arg(long)]
    dry_run: bool,
}

pub async fn set_up_town(args: SetupArgs) -> anyhow::Result<ExitCode> {
    let roster = read_roster(&args.roster)?;
    if args.total.is_some() || !args.dry_run {
        check_total(&roster, args.total.map(Amount)).context("nothing was changed")?;
    }
    let (_key_lock, homes_lock) = if args.dry_run {
        (None, None)
    } else {
        (Some(lock_ledger_key(&args.operator.data_directory)?), lock_homes(&args.homes)?)
    };
    let mut register = Register::load(&args.homes)?;
    let wallets = find_wallets(&roster.members, &args.homes, &register)?;
    let new_count = wallets.iter().filter(|wallet| wallet.new_seed.is_some()).count();
    print_line(describe_roster(&roster, new_count))?;
    describe_gaps(&roster).into_iter().for_each(|it| print_diagnostic(format!("warning: {it}")));
    let connect = async {
        let (client, operator) = args.operator.load_client()?;
        anyhow::Ok((Grants::fetch(&client, &operator).await?, client, operator))
    };
    let (grants, client, operator) = match connect.await {
        Err(error) if args.dry_run => {
            print_diagnostic(format!("warning: not compared with earlier rosters: {error:#}"));
            return Ok(ExitCode::SUCCESS);
        }
        result => result?,
    };
    (wallets.par_iter().try_for_each(|wallet| wallet.check_ledger(operator.key())))
        .context("nothing was changed")?;
    let interrupted_pairs = grants.find_interrupted_pairs(&roster, &wallets);
    let (wallet_count, omitted_wallet_count) =
        grants.count_wallet_changes(&wallets, &interrupted_pairs);
    ensure!(
        wallet_count == 0 || omitted_wallet_count == 0 || args.additional,
        "nothing was changed: earlier rosters gave money to {omitted_wallet_count} wallets that this run \
         cannot match to a name, so the {wallet_count} new ones may be the same people. List them under \
         their earlier names, and put the earlier {} back; if these are other people, add --additional",
        register.path.display()
    );
    let new_money = grants.sum_new_money(&roster, &wallets).context("nothing was changed")?;
    let (channel_count, omitted_channel_count) =
        grants.count_channel_changes(&roster, &wallets, &interrupted_pairs);
    ensure!(
        channel_count == 0 || omitted_channel_count == 0 || args.additional,
        "nothing was changed: this roster omits {omitted_channel_count} channels of earlier rosters, which \
         keep their money, so its {channel_count} new ones may fund the same people twice. List the \
         earlier channels as they were; if the new ones do not replace them, add --additional"
    );
    let ledger = match &args.operator.ledger {
        None if new_count > 0 => find_ledger_address(&operator).await?.to_string(),
        _ => args.operator.get_address().to_owned(),
    };
    let ledger = Some(
        ledger
            .parse()
            .map_err(anyhow::Error::msg)
            .context("--ledger goes into each config.toml")?,
    );
    for changes in describe_role_changes(&roster, &wallets, &grants.members, args.roles) {
        print_diagnostic(format!("warning: {changes}"));
    }
    print_line(format!("It creates {new_money} of new money."))?;
    if args.dry_run {
        return Ok(ExitCode::SUCCESS);
    }

    let udp_listen = Some((Ipv4Addr::UNSPECIFIED, 0).into());
    let config = Config { ledger, udp_listen, ..Config::default() };
    create_private_directory(&args.homes)
        .with_context(|| format!("cannot create {}", args.homes.display()))?;
    restrict_homes_directory(&args.homes)
        .with_context(|| format!("--homes {}", args.homes.display()))?;
    let _homes_lock = match homes_lock {
        None => create_homes_lock(&args.homes)?,
        lock => lock,
    };
    let apply_roster = async {
        wallets.par_iter().try_for_each(|wallet| create_home(wallet, &config, &operator))?;
        for (member, wallet) in roster.members.iter().zip(&wallets) {
            register.add_contact(&member.name, wallet.contact.clone());
        }
        register.store()?;
        let select_plans = |custody| {
            let plans =
                roster.channels.iter().filter(|it| grants.find_custody(it, &wallets) == custody);
            Vec::from_iter(plans.copied())
        };
        let town = build_town(&select_plans(Custody::Operator), &wallets);
        let plans = select_plans(Custody::Members);
        let planned = Vec::from_iter(plans.iter().map(|plan| build_opening(plan, &wallets)));
        // After an interruption, a later run recognizes a credit only if the ledger knows the channel's other end.
        let ends: HashSet<_> = planned.iter().flat_map(|it| it.parties).map(|it| it.key).collect();
        let mut new_members =
            list_changed_members(&roster, &wallets, &[], &grants.members, args.roles);
        new_members.retain(|it| ends.contains(&it.key) && !grants.is_known_wallet(&it.key));
        new_members.iter_mut().for_each(|it| it.version = Member::PROVISIONAL_VERSION);
        let mut stored_members = grants.members.clone();
        stored_members.extend(new_members.iter().map(|it| (it.key, it.clone())));
        store_members(new_members, &client, &operator).await?;
        // The money precedes the plan, so that no wallet accepts a channel from its other funds.
        fund_accounts(&roster, &wallets, &planned, &client, &operator).await?;
        let members =
            list_changed_members(&roster, &wallets, &planned, &stored_members, args.roles);
        store_members(members, &client, &operator).await?;
        for plans in town.channels.chunks(MAX_AGREEMENT_COUNT) {
            let batch = town.sign_agreements(plans);
            client.provision(&operator, batch).await.context("cannot open the channels")?;
        }
        // The home of a wallet that has run elsewhere is an old copy, and must not look current.
        let unused = wallets.iter().filter(|it| !grants.has_node_activity(it.contact.key));
        update_first_lists(unused, &client, &operator).await?;
        print_line(describe_result(&roster, &wallets, &grants, &register))?;
        anyhow::Ok(ExitCode::SUCCESS)
    };
    let message = "the roster may be partly applied; repeat the command before you move a home";
    apply_roster.await.context(Unconfirmed(message.into()))
}

/// `grants` are those from before the run.
fn describe_result(
    roster: &Roster,
    wallets: &[Wallet],
    grants: &Grants,
    register: &Register,
) -> String {
    let (mut planned_count, mut closed_count) = (0, 0);
    for plan in &roster.channels {
        match grants.find_newest_status(&build_opening(plan, wallets)) {
            None if grants.find_custody(plan, wallets) == Custody::Members => planned_count += 1,
            None | Some(LedgerStatus::Open) => {}
            Some(_) => closed_count += 1,
        }
    }
    let mut lines = vec![format!(
        "{} accounts are funded and {} channels are opened. The addresses are in {}.",
        roster.members.iter().filter(|it| it.funds > Amount::ZERO).count(),
        roster.channels.len() - planned_count - closed_count,
        register.path.display()
    )];
    lines.extend((planned_count > 0).then(|| {
        format!(
            "{planned_count} channels are planned, and their deposits are in the accounts. Each opens \
             once both ends have run `meshpay town join`; `meshpay town check` shows who has not."
        )
    }));
    lines.extend((closed_count > 0).then(|| {
        format!(
            "{closed_count} channels are closed or closing. A roster opens only a pair's first channel, \
             so their ends open new ones with `meshpay channel open`."
        )
    }));
    lines.join("\n")
}

/// Credits the roster's funds, and the deposits of the `planned` channels.
async fn fund_accounts(
    roster: &Roster,
    wallets: &[Wallet],
    planned: &[Opening],
    client: &Client,
    operator: &Identity,
) -> anyhow::Result<()> {
    let funds = roster.members.iter().zip(wallets).map(|(member, wallet)| {
        let account = wallet.contact.key;
        Deposit { id: derive_deposit_id(account), account, amount: member.funds }
    });
    let credits = funds.chain(planned.iter().flat_map(build_channel_credits));
    let deposits =
        stream::iter(credits.filter(|it| it.amount > Amount::ZERO)).map(async |deposit| {
            client.deposit(operator, deposit).await.map(drop).with_context(|| {
                let index = wallets.iter().position(|wallet| wallet.contact.key == deposit.account);
                format!(
                    "cannot fund {:?}",
                    roster.members[index.expect("a member has the account")].name
                )
            })
        });
    deposits.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await
}

/// No rule tells a subtotal from a wallet with the same amount, so the operator states the sum.
fn check_total(roster: &Roster, total: Option<Amount>) -> anyhow::Result<()> {
    let (funds, deposits) = (roster.sum_funds(), roster.sum_deposits());
    let sum = funds.saturating_add(deposits);
    ensure!(
        total.is_some() || sum == Amount::ZERO,
        "pass --total AMOUNT, the sum of the funds and deposits that the roster should give. Take \
         it from your budget: it shows whether the file holds a row of totals or a wrong amount"
    );
    let total = total.unwrap_or(Amount::ZERO);
    ensure!(
        total == sum,
        "--total is {total}, but the roster gives {sum}: {funds} in funds and {deposits} in \
         deposits. Look for rows of totals or subtotals, and for wrong or missing amounts"
    );
    Ok(())
}

fn describe_roster(roster: &Roster, new_count: usize) -> String {
    let (in_accounts, in_channels) = (roster.sum_funds(), roster.sum_deposits());
    format!(
        "The roster has {} wallets, {new_count} of them new, with {in_accounts} in accounts and {in_channels} in {} channels.",
        roster.members.len(),
        roster.channels.len()
    )
}

/// Returns the address at which other devices reach the ledger on this machine's default port.
async fn find_ledger_address(operator: &Identity) -> anyhow::Result<SocketAddr> {
    let (default, mut addresses): (SocketAddr, _) = (DEFAULT_ADDRESS.parse()?, Vec::new());
    for interface in if_addrs::get_if_addrs().context("cannot list the network interfaces")? {
        let address = SocketAddr::new(interface.ip(), default.port());
        let client = Client::new(address).with_timeout(PROBE_TIMEOUT);
        if address.is_ipv4() && !interface.is_loopback() && client.audit(operator).await.is_ok() {
            addresses.push(address);
        }
    }
    match addresses[..] {
        [address] => Ok(address),
        [] => {
            print_diagnostic(format!(
                "warning: the ledger answers only at {default}, so the homes reach it only on this machine"
            ));
            Ok(default)
        }
        _ => bail!("the ledger answers at {addresses:?}; pass the one for the devices as --ledger"),
    }
}

fn create_home(wallet: &Wallet, config: &Config, operator: &Identity) -> anyhow::Result<()> {
    if let (Some((home, _)), Some(seed)) = (&wallet.local, &wallet.new_seed) {
        let list = ChannelList { ledger_key: Some(operator.key()), ..ChannelList::default() };
        let kind = wallet.contact.kind;
        let config = Config { kind, accept_roster: kind == NodeKind::Kiosk, ..config.clone() };
        home.restore(seed, &config, &list)?;
    }
    Ok(())
}

/// The wallets that have a home, and the `plans` between them.
fn build_town(plans: &[ChannelPlan], wallets: &[Wallet]) -> Town {
    let (mut town, mut indices) = (Town::default(), Vec::new());
    for wallet in wallets {
        indices.push(wallet.local.as_ref().map(|(_, identity)| {
            town.nodes.push((identity.clone(), wallet.contact.kind));
            town.nodes.len() - 1
        }));
    }
    town.channels.extend(plans.iter().filter_map(|it| {
        Some(ChannelPlan { nodes: [indices[it.nodes[0]]?, indices[it.nodes[1]]?], ..*it })
    }));
    town
}

/// Gives each of the user's homes whose node has never run its account as the ledger has it, so that it
/// needs no sync. Any other wallet learns of its channels and funds at its next sync.
async fn update_first_lists(
    wallets: impl Iterator<Item = &Wallet>,
    client: &Client,
    operator: &Identity,
) -> anyhow::Result<()> {
    let is_foreign = |home: &meshpay_runtime::Home| {
        home.get_directory().metadata().is_ok_and(|it| check_owner(&it, "the home").is_err())
    };
    let homes = wallets.flat_map(|it| &it.local).filter(|(home, _)| !is_foreign(home));
    let requests = stream::iter(homes).map(async |(home, identity)| {
        anyhow::Ok((home, client.get_channel_list(operator, identity.key()).await?))
    });
    let lists: Vec<_> = requests.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await?;
    Ok(lists.into_par_iter().try_for_each(|(home, list)| home.update_unused_channel_list(list))?)
}
