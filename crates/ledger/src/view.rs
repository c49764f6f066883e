//! What the ledger tells an account holder. The state builds it, and the caller signs it.

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::{NodeKind, Timestamp};
use meshpay_protocol::codec::Digest;
use meshpay_protocol::ledger::{
    AccountView, Attestation, ChannelList, LedgerStatus, ListedChannel, Rejection, Revision,
    Signed, SyncRequest, hash_statement,
};
use meshpay_protocol::{ChannelId, Credential, Identity, NodeKey};

use crate::records::Stage;
use crate::state::LedgerState;

/// An [`AccountView`] before its signatures.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnsignedView {
    /// Its fields with a signature of their own are empty.
    view: AccountView,
    credential_kind: Option<NodeKind>,
    revision: Option<Revision>,
    attestations: Vec<(ChannelId, Attestation)>,
}

impl UnsignedView {
    /// Whether the ledger has an account for the requester.
    pub fn has_account(&self) -> bool {
        self.view.balance.is_some()
    }

    /// About the size of the encoded view.
    pub fn count_bytes(&self) -> usize {
        postcard::serialized_size(&self.view).expect("a view has a known length")
    }

    /// Signs the view and its parts with the ledger's `identity`. This needs no state, so any thread can do it.
    pub fn sign(self, identity: &Identity) -> Signed<AccountView> {
        let Self { mut view, credential_kind, revision, attestations } = self;
        view.credential =
            credential_kind.map(|kind| Credential::issue(identity, view.account, kind));
        view.revision = revision.map(|revision| Signed::sign(identity, revision));
        view.attestations =
            attestations.into_iter().map(|(id, it)| (id, Signed::sign(identity, it))).collect();
        Signed::sign(identity, view)
    }
}

impl LedgerState {
    /// Builds the answer to `request`, whose actions have resulted in `filed` and `rejections`.
    pub(crate) fn build_view(
        &self,
        request: &Signed<SyncRequest>,
        filed: Vec<Digest>,
        rejections: Vec<Rejection>,
    ) -> UnsignedView {
        let mut channels = self.list_channels(&request.signer);
        prune_funding(&mut channels, &request.body.known_funding);
        let ids = self.accounts.get(&request.signer).into_iter().flat_map(|it| &it.channels);
        let fences = ids.clone().filter_map(|id| Some((*id, *self.fences.get(id)?)));
        let ranks = ids.clone().filter_map(|id| Some((*id, *self.submitted_ranks.get(id)?)));
        let view = AccountView {
            account: request.signer,
            nonce: request.body.nonce,
            time: self.time,
            balance: self.accounts.get(&request.signer).map(|account| account.balance),
            credential: None,
            channels,
            submitted_ranks: ranks.collect(),
            fences: fences.collect(),
            proposals: self.list_proposals(&request.signer),
            membership: (self.build_changed_membership(request.signer, &request.body.actions))
                .map(Box::new),
            filed,
            funding_filings: self.answer_filing_queries(&request.body.actions),
            signatures: self.answer_signature_queries(&request.body.actions),
            filed_locks: self.list_filed_locks(&request.signer),
            refused_refills: self.list_refused_refills(request.signer, &request.body.actions),
            rejections,
            attestations: BTreeMap::new(),
            epoch: self.get_epoch(),
            is_recovering: self.is_recovering(),
            complete_peers: self.list_complete_peers(&request.signer),
            statements: self.list_statement_statuses(&request.signer),
            sequence: self.get_last_sync(&request.signer).map_or(0, |it| it.sequence),
            revision: None,
            is_time_lower_bound: self.is_time_lower_bound,
            running_time: Timestamp(self.time.0.saturating_sub(self.step_total_s)),
        };
        let attested = BTreeSet::from_iter(&request.body.attested);
        let attestations = ids.filter_map(|id| Some((*id, self.build_attestation(*id)?)));
        // Old records must not be confirmed.
        let is_serving = !self.is_recovering();
        UnsignedView {
            view,
            credential_kind: self.find_credential_kind(request.signer),
            revision: self.get_revision(),
            attestations: attestations
                .filter(|(_, it)| is_serving && !attested.contains(&it.statement_id))
                .collect(),
        }
    }

    /// Builds the attestation of channel `id`, if it is closed.
    fn build_attestation(&self, id: ChannelId) -> Option<Attestation> {
        let channel = &self.channels[&id];
        let Stage::Closed(outcome) = &channel.stage else { return None };
        Some(Attestation {
            statement_id: hash_statement(channel.get_opening(), Some(outcome)),
            submitted_ranks: self.submitted_ranks.get(&id).copied(),
        })
    }

    /// Builds the channel list with which a new node of `account` needs no sync.
    pub(crate) fn build_channel_list(&self, account: NodeKey, identity: &Identity) -> ChannelList {
        ChannelList {
            ledger_key: Some(self.key),
            ledger_time: self.time,
            account_balance: self.get_balance(&account),
            channels: self.list_channels(&account),
            credential: self.issue_credential(account, identity),
            ..ChannelList::default()
        }
    }
}

/// Prunes each funding set in `channels` whose root hash is one of `known`.
fn prune_funding(channels: &mut [ListedChannel], known: &[Digest]) {
    let known = BTreeSet::from_iter(known);
    for channel in channels {
        let LedgerStatus::Closed(outcome) = &mut channel.status else { continue };
        for set in &mut outcome.funding {
            if set.get_digest().is_some_and(|digest| known.contains(&digest)) {
                *set = set.to_pruned();
            }
        }
    }
}
