//! What rosters have already given, by the ledger's statements, and what one more would add.

use std::collections::{HashMap, HashSet};

use anyhow::ensure;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshpay_base::Address;
use meshpay_ledger::provision::{ChannelPlan, build_channel_credits, derive_channel_deposit_id};
use meshpay_ledger::wire::recovery::RecoveryCommand;
use meshpay_ledger::wire::{Cause, Command, DepositId, Reply, members};
use meshpay_ledger::{Client, ClientError, RequestError};
use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::LedgerStatus;
use meshpay_protocol::limits::MAX_CHANNEL_COUNT;
use meshpay_protocol::state::{Opening, Party};
use meshpay_protocol::{Amount, ChannelId, Identity, NodeKey};
use rayon::prelude::*;

use super::REQUEST_CONCURRENCY;
use super::table::{Member, Roster};
use super::wallets::Wallet;

/// A roster funds each account once, under this id.
pub fn derive_deposit_id(account: NodeKey) -> DepositId {
    DepositId(hash("roster-deposit", &account).truncate())
}

/// The keys of a channel's ends, in ascending order.
pub type Pair = [NodeKey; 2];

fn create_pair(mut keys: [NodeKey; 2]) -> Pair {
    keys.sort_unstable();
    keys
}

/// How the channel of a roster's row opens.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Custody {
    /// The operator signs with the keys in both homes.
    Operator,
    /// The operator credits the deposits to the accounts, and the ends accept the channel.
    Members,
    /// An earlier roster has opened it, and a home has moved since.
    Opened,
}

/// The opening of `plan`, whose nodes are indices into `wallets`.
pub fn build_opening(plan: &ChannelPlan, wallets: &[Wallet]) -> Opening {
    let [first, second] = [0, 1].map(|end| {
        let contact = &wallets[plan.nodes[end]].contact;
        Party { key: contact.key, kind: contact.kind, deposit: plan.deposits[end] }
    });
    Opening { is_private: plan.is_private, ..Opening::new(first, second, 0) }
}

/// What the ledger holds of one account.
struct Grant {
    /// Each credit of new money.
    deposits: HashMap<DepositId, Amount>,
    /// Every channel that the account ever had.
    channels: Vec<(Opening, LedgerStatus)>,
}

pub struct Grants {
    /// Has an entry for every account.
    accounts: HashMap<NodeKey, Grant>,
    addresses: HashSet<Address>,
    /// The channels that rosters have opened. Each is only in the statements of its ends with a deposit.
    roster_channels: HashSet<ChannelId>,
    /// The other channels that the ledger has booked since the start of its first recovery. They include
    /// the planned ones of a lost roster, whose deposits have left the accounts without their credits.
    recovered_channels: HashSet<ChannelId>,
    pub members: HashMap<NodeKey, members::Member>,
}

impl Grants {
    pub async fn fetch(client: &Client, operator: &Identity) -> Result<Self, ClientError> {
        let command = Command::Recovery(RecoveryCommand::GetStatus);
        let Reply::Recovery(recovery) = client.send_command(operator, command).await? else {
            return Err(ClientError::UnexpectedReply);
        };
        // A ledger without accounts would accept the credits, although its channels are yet to return.
        if recovery.as_ref().is_some_and(|status| status.is_recovering) {
            return Err(ClientError::Rejected(RequestError::Recovering));
        }
        let recovery_time = recovery.map(|status| status.first_start_time);
        let requests = stream::iter(client.list_accounts(operator).await?).map(async |account| {
            let statement = client.get_statement(operator, account.key).await?;
            let list = client.get_channel_list(operator, account.key).await?;
            Ok::<_, ClientError>((account.key, statement.entries, list.channels))
        });
        let mut responses = requests.buffer_unordered(REQUEST_CONCURRENCY);
        let (mut accounts, mut roster_channels) = (HashMap::new(), HashSet::new());
        let mut recovered_channels = HashSet::new();
        while let Some((key, entries, listings)) = responses.try_next().await? {
            let mut deposits = HashMap::new();
            for entry in entries {
                match entry.cause {
                    Cause::Deposit(id) => {
                        deposits.extend(entry.change_cents.try_into().map(|it| (id, Amount(it))));
                    }
                    Cause::Provision(id) => drop(roster_channels.insert(id)),
                    Cause::Opening(id) if recovery_time.is_some_and(|time| time <= entry.time) => {
                        recovered_channels.insert(id);
                    }
                    _ => {}
                }
            }
            let channels = listings.into_iter().map(|it| (it.certificate.body.opening, it.status));
            accounts.insert(key, Grant { deposits, channels: channels.collect() });
        }
        recovered_channels.retain(|id| !roster_channels.contains(id));
        let addresses = accounts.keys().map(|key| key.to_address()).collect();
        let members = client.list_members(operator).await?.into_iter();
        let members = members.map(|summary| (summary.member.key, summary.member)).collect();
        Ok(Self { accounts, addresses, roster_channels, recovered_channels, members })
    }

    fn list_channels(&self, account: NodeKey) -> &[(Opening, LedgerStatus)] {
        self.accounts.get(&account).map_or(&[], |grant| &grant.channels)
    }

    fn find_credit(&self, account: NodeKey, id: DepositId) -> Option<Amount> {
        self.accounts.get(&account)?.deposits.get(&id).copied()
    }

    /// The channels between the ends of `opening`, oldest first.
    fn iter_pair_channels(
        &self,
        opening: &Opening,
    ) -> impl Iterator<Item = &(Opening, LedgerStatus)> + use<'_> {
        // One end is often a kiosk with thousands of channels.
        let mut keys = opening.parties.map(|party| party.key);
        keys.sort_by_key(|key| self.list_channels(*key).len());
        self.list_channels(keys[0]).iter().filter(move |(it, _)| it.find_side(&keys[1]).is_some())
    }

    fn find_first_channel(&self, opening: &Opening) -> Option<&Opening> {
        self.iter_pair_channels(opening).next().map(|(first, _)| first)
    }

    /// The status of the newest channel between the ends of `opening`.
    pub fn find_newest_status(&self, opening: &Opening) -> Option<&LedgerStatus> {
        let newest = self.iter_pair_channels(opening).max_by_key(|(it, _)| it.generation);
        newest.map(|(_, status)| status)
    }

    /// Whether an earlier roster has planned `opening`, so that its deposits go to the accounts.
    fn is_planned(&self, opening: &Opening) -> bool {
        build_channel_credits(opening)
            .iter()
            .any(|it| self.find_credit(it.account, it.id).is_some())
            || self.recovered_channels.contains(&opening.to_channel_id())
    }

    /// A channel whose deposits are credited stays with its members, or it would be funded twice.
    pub fn find_custody(&self, plan: &ChannelPlan, wallets: &[Wallet]) -> Custody {
        let opening = build_opening(plan, wallets);
        if self.is_planned(&opening) {
            Custody::Members
        } else if plan.nodes.iter().all(|index| wallets[*index].local.is_some()) {
            Custody::Operator
        } else if self.find_first_channel(&opening).is_some() {
            Custody::Opened
        } else {
            Custody::Members
        }
    }

    fn is_from_roster(&self, opening: &Opening) -> bool {
        self.roster_channels.contains(&opening.to_channel_id())
    }

    /// Whether a node has opened or begun to close a channel of `account`.
    pub fn has_node_activity(&self, account: NodeKey) -> bool {
        (self.list_channels(account).iter())
            .any(|(opening, status)| *status != LedgerStatus::Open || !self.is_from_roster(opening))
    }

    /// Returns the ends of the channels whose deposits an interrupted run has credited without storing their plan,
    /// except those of `roster`. A credit's id is a hash of the two ends, so this tries each wallet as the peer of
    /// each credit that no plan explains.
    pub fn find_interrupted_pairs(&self, roster: &Roster, wallets: &[Wallet]) -> HashSet<Pair> {
        let listed =
            Vec::from_iter(roster.channels.iter().map(|plan| build_opening(plan, wallets)));
        let openings = self.members.values().flat_map(|member| &member.openings).chain(&listed);
        let explained_ids: HashSet<_> = (openings.flat_map(build_channel_credits).map(|it| it.id))
            .chain(self.accounts.keys().copied().map(derive_deposit_id))
            .collect();
        let peers: HashSet<_> = self.accounts.keys().chain(self.members.keys()).collect();
        let unexplained = (self.accounts.par_iter())
            .filter(|(_, grant)| grant.deposits.keys().any(|id| !explained_ids.contains(id)));
        let pairs = unexplained.flat_map_iter(|(account, grant)| {
            let has_credit = |peer: &&&NodeKey| {
                let id = derive_channel_deposit_id(*account, ***peer);
                grant.deposits.contains_key(&id) && !explained_ids.contains(&id)
            };
            peers.iter().filter(has_credit).map(|peer| create_pair([*account, **peer]))
        });
        pairs.collect()
    }

    /// Counts those of `wallets` that the ledger does not know, and the wallets that got funds or a
    /// channel from a roster and are none of `wallets`.
    pub fn count_wallet_changes(
        &self,
        wallets: &[Wallet],
        interrupted_pairs: &HashSet<Pair>,
    ) -> (usize, usize) {
        let keys: HashSet<NodeKey> = wallets.iter().map(|wallet| wallet.contact.key).collect();
        let granted = self.accounts.iter().filter(|(key, grant)| {
            grant.deposits.contains_key(&derive_deposit_id(**key))
                || grant.channels.iter().any(|(it, _)| self.is_from_roster(it))
                || self.members.get(key).is_some_and(|member| !member.openings.is_empty())
        });
        let granted: HashSet<_> =
            granted.map(|(key, _)| key).chain(interrupted_pairs.iter().flatten()).collect();
        let new_count = keys.iter().filter(|key| !self.is_known_wallet(key)).count();
        (new_count, granted.into_iter().filter(|key| !keys.contains(key)).count())
    }

    /// Counts the pairs of `roster` that no earlier roster has given a channel, and those that it omits.
    pub fn count_channel_changes(
        &self,
        roster: &Roster,
        wallets: &[Wallet],
        interrupted_pairs: &HashSet<Pair>,
    ) -> (usize, usize) {
        let get_pair = |opening: &Opening| create_pair(opening.parties.map(|party| party.key));
        let channels = self.accounts.values().flat_map(|grant| &grant.channels);
        let opened = channels.map(|(opening, _)| opening).filter(|it| self.is_from_roster(it));
        let planned = self.members.values().flat_map(|member| &member.openings);
        let earlier: HashSet<_> =
            opened.chain(planned).map(get_pair).chain(interrupted_pairs.iter().copied()).collect();
        let listed: HashSet<_> =
            roster.channels.iter().map(|plan| get_pair(&build_opening(plan, wallets))).collect();
        (listed.difference(&earlier).count(), earlier.difference(&listed).count())
    }

    pub fn is_known_wallet(&self, key: &NodeKey) -> bool {
        self.accounts.contains_key(key) || self.members.contains_key(key)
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

    /// Fails if only addresses.csv knows `wallet`. It may be that of another ledger, whose key is deleted.
    fn check_known_wallet(&self, member: &Member, wallet: &Wallet) -> anyhow::Result<()> {
        let (key, name) = (wallet.contact.key, &member.name);
        ensure!(
            self.is_known_wallet(&key) || member.key.is_some() || wallet.local.is_some(),
            "{name:?} is in addresses.csv, but has no home and no account at this ledger; give \
             its address in the roster, or remove it from that file for a new wallet"
        );
        Ok(())
    }

    fn compute_new_funds(&self, member: &Member, wallet: &Wallet) -> anyhow::Result<Amount> {
        let (Member { name, funds, .. }, grant) = (member, self.accounts.get(&wallet.contact.key));
        ensure!(
            grant.is_some() || !self.addresses.contains(&wallet.contact.key.to_address()),
            "the address of {name:?} belongs to another key; create a new wallet for that name"
        );
        if *funds > Amount::ZERO {
            self.check_known_wallet(member, wallet)?;
        }
        let Some(earlier) =
            self.find_credit(wallet.contact.key, derive_deposit_id(wallet.contact.key))
        else {
            return Ok(*funds);
        };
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
        let [name, peer] = plan.nodes.map(|index| &roster.members[index].name);
        let opening = build_opening(plan, wallets);
        for index in plan.nodes {
            self.check_known_wallet(&roster.members[index], &wallets[index])?;
        }
        let planned =
            self.members.get(&opening.parties[0].key).into_iter().flat_map(|it| &it.openings);
        let mut planned = planned.filter(|it| it.find_side(&opening.parties[1].key).is_some());
        let credits = build_channel_credits(&opening)
            .map(|it| (it.amount, self.find_credit(it.account, it.id)));
        ensure!(
            planned.all(|it| *it == opening)
                && credits.iter().all(|(new, old)| old.is_none_or(|old| old == *new)),
            "a roster has planned the channel of {name:?} with {peer:?} with other deposits"
        );
        if let Some(earlier) =
            self.find_first_channel(&opening).filter(|_| !self.is_planned(&opening))
        {
            let recovery_step = match self.recovered_channels.contains(&earlier.to_channel_id()) {
                true => {
                    ". If the ledger has lost this roster, then credit both deposits with `ledger fund`"
                }
                false => "",
            };
            ensure!(
                self.is_from_roster(earlier),
                "{name:?} and {peer:?} have opened channel {} themselves, and a roster opens only \
                 a pair's first channel; remove that peer and its deposits from the row{recovery_step}",
                earlier.to_channel_id()
            );
            ensure!(
                *earlier == opening,
                "a roster has opened the channel of {name:?} with {peer:?} with other deposits"
            );
            return Ok(Amount::ZERO);
        }
        // The adoption of a statement has created what an interrupted run had not credited.
        if self.is_from_roster(&opening) {
            return Ok(Amount::ZERO);
        }
        Ok(credits.into_iter().filter(|(_, old)| old.is_none()).map(|(new, _)| new).sum())
    }
}
