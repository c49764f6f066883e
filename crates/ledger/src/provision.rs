//! Opens the channels of a whole town, for rosters, simulations, clusters and tests.

use std::collections::BTreeMap;

use meshpay_base::{NodeKind, Timestamp};
use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::{Agreement, ChannelList, LedgerStatus, ListedChannel};
use meshpay_protocol::state::{Opening, Party};
use meshpay_protocol::{Amount, Identity, NodeKey};
use rayon::prelude::*;

use crate::limits::MAX_AGREEMENT_COUNT;
use crate::wire::{Deposit, DepositId, Provisioned};
use crate::{Client, ClientError, Ledger, RequestError};

/// The key seed of node `node_index` in the run with `run_seed`. Anyone can compute it, so it suits
/// experiments only.
pub fn derive_node_seed(run_seed: u64, node_index: u32) -> [u8; 32] {
    hash("experiment-node", &(run_seed, node_index)).0
}

/// The key seed of the ledger in the run with `run_seed`. It suits experiments only.
pub fn derive_ledger_seed(run_seed: u64) -> [u8; 32] {
    hash("experiment-ledger", &run_seed).0
}

/// The identities of nodes `0..node_count` from [`derive_node_seed`], computed in parallel.
pub fn derive_identities(run_seed: u64, node_count: u32) -> Vec<Identity> {
    let indices = (0..node_count).into_par_iter();
    indices.map(|index| Identity::from_seed(&derive_node_seed(run_seed, index))).collect()
}

/// A roster credits `account` once with its deposit for a planned channel with `peer`, under this id.
pub fn derive_channel_deposit_id(account: NodeKey, peer: NodeKey) -> DepositId {
    DepositId(hash("roster-channel-deposit", &(account, peer)).truncate())
}

/// The credits from which the ends of the planned channel `opening` pay their deposits.
pub fn build_channel_credits(opening: &Opening) -> [Deposit; 2] {
    let [first, second] = opening.parties;
    [(first, second), (second, first)].map(|(own, peer)| Deposit {
        id: derive_channel_deposit_id(own.key, peer.key),
        account: own.key,
        amount: own.deposit,
    })
}

/// One channel of a [`Town`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChannelPlan {
    /// Indices into [`Town::nodes`], in any order.
    pub nodes: [usize; 2],
    /// In the order of `nodes`.
    pub deposits: [Amount; 2],
    /// See [`Opening::is_private`].
    pub is_private: bool,
}

impl ChannelPlan {
    /// Returns the plan of a channel that is not private.
    pub fn new(nodes: [usize; 2], deposits: [Amount; 2]) -> Self {
        Self { nodes, deposits, is_private: false }
    }
}

/// Nodes and the channels to open between them. Its methods panic if a plan names a missing node.
#[derive(Clone, Debug, Default)]
pub struct Town {
    pub nodes: Vec<(Identity, NodeKind)>,
    pub channels: Vec<ChannelPlan>,
}

impl Town {
    /// The opening of `plan`. It gives the channel's id and the side of each node.
    pub fn build_opening(&self, plan: &ChannelPlan) -> Opening {
        let [first, second] = [0, 1].map(|end| {
            let (identity, kind) = &self.nodes[plan.nodes[end]];
            Party { key: identity.key(), kind: *kind, deposit: plan.deposits[end] }
        });
        Opening { is_private: plan.is_private, ..Opening::new(first, second, 0) }
    }

    /// Funds and opens every channel in `ledger`, and returns each node's channel list.
    pub fn provision(
        &self,
        ledger: &mut Ledger,
        now: Timestamp,
    ) -> Result<Vec<ChannelList>, RequestError> {
        let batches = self.channels.chunks(MAX_AGREEMENT_COUNT);
        let results = batches.map(|plans| ledger.provision(now, &self.sign_agreements(plans)));
        let results = results.collect::<Result<Vec<_>, _>>()?;
        Ok(self.build_channel_lists(ledger.key(), results))
    }

    /// The same as [`provision`](Self::provision), at the ledger process whose key is `operator`.
    /// It blocks the calling thread while it signs.
    pub async fn provision_remotely(
        &self,
        client: &Client,
        operator: &Identity,
    ) -> Result<Vec<ChannelList>, ClientError> {
        let mut results = Vec::new();
        for plans in self.channels.chunks(MAX_AGREEMENT_COUNT) {
            results.push(client.provision(operator, self.sign_agreements(plans)).await?);
        }
        Ok(self.build_channel_lists(operator.key(), results))
    }

    /// Signs the opening of each of `plans` with the keys of both ends.
    pub fn sign_agreements(&self, plans: &[ChannelPlan]) -> Vec<Agreement> {
        let sign = |plan: &ChannelPlan| {
            let opening = self.build_opening(plan);
            let digest = opening.to_digest();
            let mut identities = plan.nodes.map(|index| &self.nodes[index].0);
            identities.sort_by_key(|identity| identity.key());
            Agreement { opening, signatures: identities.map(|identity| identity.sign(&digest)) }
        };
        plans.par_iter().map(sign).collect()
    }

    fn build_channel_lists(
        &self,
        ledger_key: NodeKey,
        results: Vec<Provisioned>,
    ) -> Vec<ChannelList> {
        let empty = ChannelList {
            ledger_key: Some(ledger_key),
            ledger_time: results.last().map(|result| result.time).unwrap_or_default(),
            ..ChannelList::default()
        };
        let credentials = BTreeMap::from_iter(results.iter().flat_map(|it| it.credentials.clone()));
        let mut lists = Vec::from_iter(self.nodes.iter().map(|(identity, _)| ChannelList {
            credential: credentials.get(&identity.key()).copied(),
            ..empty.clone()
        }));
        let certificates = results.into_iter().flat_map(|result| result.certificates);
        for (plan, certificate) in self.channels.iter().zip(certificates) {
            let channel = ListedChannel::new(certificate, LedgerStatus::Open);
            for index in plan.nodes {
                lists[index].channels.push(channel.clone());
            }
        }
        lists
    }
}
