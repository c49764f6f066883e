//! What rosters have already given, by the ledger's statements, and what one more would add.

use std::collections::{HashMap, HashSet};

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshpay_base::Address;
use meshpay_ledger::provision::ChannelPlan;
use meshpay_ledger::wire::{Cause, DepositId};
use meshpay_ledger::{Client, ClientError};
use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::LedgerStatus;
use meshpay_protocol::limits::MAX_CHANNEL_COUNT;
use meshpay_protocol::state::{Opening, Party};
use meshpay_protocol::{Amount, ChannelId, Identity, NodeKey};

use super::REQUEST_CONCURRENCY;
use super::table::{Member, Roster};
use super::wallets::Wallet;

/// A roster funds each account once, under this id.
pub fn derive_deposit_id(account: NodeKey) -> DepositId {
    DepositId(hash("roster-deposit", &account).truncate())
}

/// The opening of `plan`, whose nodes are indices into `wallets`.
pub fn build_opening(plan: &ChannelPlan, wallets: &[Wallet]) -> Opening {
    let [first, second] = [0, 1].map(|end| {
        let contact = &wallets[plan.nodes[end]].contact;
        Party { key: contact.key, kind: contact.kind, deposit: plan.deposits[end] }
    });
    Opening::new(first, second, 0)
}

/// What the ledger holds of one account.
struct Grant {
    /// What a roster has credited.
    funds: Option<Amount>,
    /// Every channel that the account ever had.
    channels: Vec<(Opening, LedgerStatus)>,
}

pub struct Grants {
    /// Has an entry for every account.
    accounts: HashMap<NodeKey, Grant>,
    addresses: HashSet<Address>,
    /// The channels that rosters have opened. Each is only in the statements of its ends with a deposit.
    roster_channels: HashSet<ChannelId>,
}

impl Grants {
    pub async fn fetch(client: &Client, operator: &Identity) -> Result<Self, ClientError> {
        let requests = stream::iter(client.list_accounts(operator).await?).map(async |account| {
            let statement = client.get_statement(operator, account.key).await?;
            let list = client.get_channel_list(operator, account.key).await?;
            Ok::<_, ClientError>((account.key, statement.entries, list.channels))
        });
        let mut responses = requests.buffer_unordered(REQUEST_CONCURRENCY);
        let (mut accounts, mut roster_channels) = (HashMap::new(), HashSet::new());
        while let Some((key, entries, listings)) = responses.try_next().await? {
            let (mut funds, deposit_id) = (None, derive_deposit_id(key));
            for entry in entries {
                match entry.cause {
                    Cause::Deposit(id) if id == deposit_id => {
                        funds = entry.change_cents.try_into().ok().map(Amount);
                    }
                    Cause::Provision(id) => drop(roster_channels.insert(id)),
                    _ => {}
                }
            }
            let channels = listings.into_iter().map(|it| (it.certificate.body.opening, it.status));
            accounts.insert(key, Grant { funds, channels: channels.collect() });
        }
        let addresses = accounts.keys().map(|key| key.to_address()).collect();
        Ok(Self { accounts, addresses, roster_channels })
    }

    fn list_channels(&self, account: NodeKey) -> &[(Opening, LedgerStatus)] {
        self.accounts.get(&account).map_or(&[], |grant| &grant.channels)
    }

    fn is_from_roster(&self, opening: &Opening) -> bool {
        self.roster_channels.contains(&opening.to_channel_id())
    }

    /// Whether a node has opened or begun to close a channel of `account`.
    pub fn has_node_activity(&self, account: NodeKey) -> bool {
        (self.list_channels(account).iter())
            .any(|(opening, status)| *status != LedgerStatus::Open || !self.is_from_roster(opening))
    }

    /// Counts the accounts that got funds or a channel from a roster, and are none of `wallets`.
    pub fn count_unlisted_accounts(&self, wallets: &[Wallet]) -> usize {
        let keys: HashSet<NodeKey> = wallets.iter().map(|wallet| wallet.contact.key).collect();
        let granted = self.accounts.iter().filter(|(_, it)| {
            it.funds.is_some() || it.channels.iter().any(|(it, _)| self.is_from_roster(it))
        });
        granted.filter(|(key, _)| !keys.contains(key)).count()
    }

    /// Returns the money that `roster` would create, or how it contradicts an earlier one.
    pub fn sum_new_money(&self, roster: &Roster, wallets: &[Wallet]) -> anyhow::Result<Amount> {
        let members = roster.members.iter().zip(wallets);
        let funds = members.map(|(member, wallet)| self.compute_new_funds(member, wallet));
        let mut channel_counts =
            Vec::from_iter(wallets.iter().map(|it| self.list_channels(it.contact.key).len()));
        let deposits = roster.channels.iter().map(|plan| {
            let deposits = self.compute_new_deposits(plan, roster, wallets)?;
            for index in plan.nodes {
                channel_counts[index] += usize::from(deposits > Amount::ZERO);
                ensure!(
                    channel_counts[index] <= MAX_CHANNEL_COUNT,
                    "{:?} would have more than {MAX_CHANNEL_COUNT} channels, closed ones included",
                    roster.members[index].name
                );
            }
            Ok(deposits)
        });
        funds.chain(deposits).sum()
    }

    fn compute_new_funds(&self, member: &Member, wallet: &Wallet) -> anyhow::Result<Amount> {
        let (Member { name, funds, key, .. }, grant) =
            (member, self.accounts.get(&wallet.contact.key));
        ensure!(
            grant.is_some() || !self.addresses.contains(&wallet.contact.key.to_address()),
            "the address of {name:?} belongs to another key; create a new wallet for that name"
        );
        ensure!(
            *funds == Amount::ZERO || grant.is_some() || key.is_some() || wallet.local.is_some(),
            "{name:?} is in addresses.csv, but has no home and no account at this ledger; give \
             its address in the roster, or remove it from that file for a new wallet"
        );
        let Some(earlier) = grant.and_then(|it| it.funds) else { return Ok(*funds) };
        ensure!(
            [Amount::ZERO, earlier].contains(funds),
            "{name:?} has funds of {funds}, but got {earlier}; a roster funds each wallet once, \
             so use `ledger fund` or `ledger correct`"
        );
        Ok(Amount::ZERO)
    }

    fn compute_new_deposits(
        &self,
        plan: &ChannelPlan,
        roster: &Roster,
        wallets: &[Wallet],
    ) -> anyhow::Result<Amount> {
        let ends = plan.nodes.map(|index| &wallets[index]);
        let [name, peer] = plan.nodes.map(|index| &roster.members[index].name);
        let [first, second] = ends.map(|it| &it.contact);
        let opening = build_opening(plan, wallets);
        let mut earlier = self.list_channels(first.key).iter().map(|(opening, _)| opening);
        if let Some(earlier) = earlier.find(|it| it.find_side(&second.key).is_some()) {
            ensure!(
                self.is_from_roster(earlier),
                "{name:?} and {peer:?} have opened channel {} themselves, and a roster opens only \
                 a pair's first channel; remove that peer and its deposits from the row",
                earlier.to_channel_id()
            );
            ensure!(
                *earlier == opening,
                "a roster has opened the channel of {name:?} with {peer:?} with other deposits"
            );
            return Ok(Amount::ZERO);
        }
        ensure!(
            ends.iter().all(|it| it.local.is_some()),
            "the channel of {name:?} with {peer:?} is new, which needs the \
             keys in both homes; fund the wallets, and let them run `meshpay channel open`"
        );
        Ok(opening.sum_deposits())
    }
}
