//! What rosters have already given, by the ledger's statements, and what one more would add.

use std::collections::{HashMap, HashSet};

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshpay_ledger::provision::ChannelPlan;
use meshpay_ledger::wire::{Cause, DepositId, Statement};
use meshpay_ledger::{Client, ClientError};
use meshpay_protocol::codec::hash;
use meshpay_protocol::state::{Opening, Party};
use meshpay_protocol::{Amount, ChannelId, Identity, NodeKey};

use super::REQUEST_CONCURRENCY;
use super::table::{Member, Roster};
use super::wallets::Wallet;

/// A roster funds each account once, under this id.
pub fn derive_deposit_id(account: NodeKey) -> DepositId {
    DepositId(hash("roster-deposit", &account).truncate())
}

/// What rosters have given to one account.
#[derive(Default)]
struct Grant {
    funds: Option<Amount>,
    channels: HashSet<ChannelId>,
}

impl Grant {
    fn from_statement(account: NodeKey, statement: Statement) -> Self {
        let (mut grant, deposit_id) = (Self::default(), derive_deposit_id(account));
        for entry in statement.entries {
            match entry.cause {
                Cause::Deposit(id) if id == deposit_id => {
                    grant.funds = entry.change_cents.try_into().ok().map(Amount);
                }
                Cause::Provision(id) => drop(grant.channels.insert(id)),
                _ => {}
            }
        }
        grant
    }
}

/// Has an entry for every account.
pub struct Grants(HashMap<NodeKey, Grant>);

impl Grants {
    pub async fn fetch(client: &Client, operator: &Identity) -> Result<Self, ClientError> {
        let grants = stream::iter(client.list_accounts(operator).await?).map(async |account| {
            let statement = client.get_statement(operator, account.key).await?;
            Ok((account.key, Grant::from_statement(account.key, statement)))
        });
        grants.buffer_unordered(REQUEST_CONCURRENCY).try_collect().await.map(Self)
    }

    /// Counts the accounts that got money from a roster, and are none of `wallets`.
    pub fn count_unlisted_accounts(&self, wallets: &[Wallet]) -> usize {
        let keys: HashSet<NodeKey> = wallets.iter().map(|wallet| wallet.contact.key).collect();
        let granted = self.0.iter().filter(|(_, it)| it.funds.is_some() || !it.channels.is_empty());
        granted.filter(|(key, _)| !keys.contains(key)).count()
    }

    /// Returns the money that `roster` would create, or how it contradicts an earlier one.
    pub fn sum_new_money(&self, roster: &Roster, wallets: &[Wallet]) -> anyhow::Result<Amount> {
        let members = roster.members.iter().zip(wallets);
        let funds = members.map(|(member, wallet)| self.compute_new_funds(member, wallet));
        let deposits =
            roster.channels.iter().map(|it| self.compute_new_deposits(it, roster, wallets));
        funds.chain(deposits).sum()
    }

    fn compute_new_funds(&self, member: &Member, wallet: &Wallet) -> anyhow::Result<Amount> {
        let (Member { name, funds, key, .. }, grant) = (member, self.0.get(&wallet.contact.key));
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
        let [first, second] = [0, 1].map(|end| {
            let contact = &ends[end].contact;
            Party { key: contact.key, kind: contact.kind, deposit: plan.deposits[end] }
        });
        let opening = Opening::new(first, second, 0);
        if let [Some(first), Some(second)] = ends.map(|it| self.0.get(&it.contact.key)) {
            // A statement omits a deposit of zero.
            if [first, second].iter().any(|it| it.channels.contains(&opening.to_channel_id())) {
                return Ok(Amount::ZERO);
            }
            ensure!(
                first.channels.is_disjoint(&second.channels),
                "a roster has opened the channel of {name:?} with {peer:?} with other deposits"
            );
        }
        ensure!(
            ends.iter().all(|it| it.local.is_some()),
            "the channel of {name:?} with {peer:?} is new or has other deposits, which needs the \
             keys in both homes; fund the wallets, and let them run `meshpay channel open`"
        );
        Ok(opening.sum_deposits())
    }
}
