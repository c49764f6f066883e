//! Keeps the ledger's statement of each channel, and returns those that the ledger has lost (X2, X3).

use std::collections::{BTreeMap, BTreeSet};

use super::SyncTicket;
use crate::channel::Channel;
use crate::codec::{Digest, encode};
use crate::engine::channel_set::ChannelSet;
use crate::engine::{Defect, Scope};
use crate::ledger::{
    AccountView, Attestation, ChannelStatement, LedgerStatus, ListedChannel, Signed,
    StatementStatus, hash_statement,
};
use crate::limits::MAX_SYNC_REQUEST_BYTES;
use crate::lock::ChannelId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Statements {
    /// See [`ChannelList::attestations`](crate::ledger::ChannelList::attestations).
    pub attestations: BTreeMap<ChannelId, Signed<Attestation>>,
    /// The channels that the next sync returns to the ledger.
    lost_ids: BTreeSet<ChannelId>,
    /// The channels of which a peer has shown a later status since the last answer, each with the number of syncs that
    /// this boot had signed by then.
    overtaken_ids: BTreeMap<ChannelId, u64>,
}

/// The channels for which the node knows more than a view.
#[derive(Default)]
pub(super) struct Comparison {
    /// The channels that keep their listing. Every other one takes the view's, or becomes void.
    pub kept_ids: BTreeSet<ChannelId>,
    /// A channel that shows the ledger's records to be old, if the ledger does not know that yet.
    pub lost_id: Option<ChannelId>,
    /// Whether the ledger has every statement of this node.
    pub is_complete: bool,
}

impl Statements {
    pub fn new(attestations: BTreeMap<ChannelId, Signed<Attestation>>) -> Self {
        Self { attestations, ..Self::default() }
    }

    /// Notes that a peer has advanced channel `id`, so that the answers to the first `sync_count` syncs may lack that.
    pub fn mark_overtaken(&mut self, id: ChannelId, sync_count: u64) {
        self.overtaken_ids.insert(id, sync_count);
    }

    /// Keeps `attestation` if it is for the current outcome of `channel`. Returns whether it is new.
    pub fn insert_attestation(
        &mut self,
        channel: &Channel,
        attestation: &Signed<Attestation>,
    ) -> bool {
        hash_listing(channel) == attestation.body.statement_id
            && self.attestations.insert(channel.id, attestation.clone()).as_ref()
                != Some(attestation)
    }

    /// Lists the ids of the statements that need no new attestation.
    pub fn list_attested(&self) -> Vec<Digest> {
        self.attestations.values().map(|it| it.body.statement_id).collect()
    }

    /// Returns the lost statements that fit into the sync that is about to be signed.
    pub fn list_lost_statements(&self, channels: &ChannelSet) -> Vec<ChannelStatement> {
        let mut byte_count = 0;
        let statements = self.lost_ids.iter().map(|id| self.build_statement(&channels[*id]));
        let fitting = statements.take_while(|statement| {
            let has_capacity = byte_count < MAX_SYNC_REQUEST_BYTES;
            byte_count += encode(statement).len();
            has_capacity
        });
        fitting.collect()
    }

    /// Compares the node's channels with `listings`, which are those of `signed` with complete funding sets.
    pub fn compare_view(
        &mut self,
        scope: &Scope<'_>,
        ticket: &SyncTicket,
        signed: &Signed<AccountView>,
        listings: &BTreeMap<ChannelId, &ListedChannel>,
    ) -> Comparison {
        let mut comparison = Comparison { is_complete: true, ..Comparison::default() };
        let mut overtaken_ids = std::mem::take(&mut self.overtaken_ids);
        overtaken_ids.retain(|_, sync_count| ticket.index < *sync_count);
        self.lost_ids.clear();
        for channel in
            scope.channels.iter().filter(|it| it.get_listing().certificate.signer == signed.signer)
        {
            let listing = listings.get(&channel.id).copied();
            listing.inspect(|it| self.compare_refills(scope, signed, channel, it, &mut comparison));
            let listed = listing.map(|it| &it.status);
            if !is_ahead(channel.get_status(), listed)
                || scope.services.config.has_defect(Defect::NoStatements)
            {
                continue;
            }
            let statement = self.build_statement(channel);
            if listed.is_some() && statement.close.is_none() {
                // Nothing proves the lost step. After a recovery the node repeats it, and X6 holds its locks.
                if signed.body.epoch.is_none() {
                    comparison.lost_id = Some(channel.id);
                }
                continue;
            }
            let status = signed.body.statements.get(&statement.to_id());
            if status != Some(&StatementStatus::Decided) {
                comparison.kept_ids.insert(channel.id);
            }
            comparison.is_complete &= status.is_some();
            if status.is_none() && !overtaken_ids.contains_key(&channel.id) {
                comparison.lost_id = Some(channel.id);
                self.lost_ids.insert(channel.id);
            }
        }
        comparison
    }

    /// Returns the refills of `channel` to the ledger, if its `listing` in `view` lacks one (D5).
    ///
    /// A refill from the peer may have overtaken `view`, so only one from an earlier view shows the records to be old.
    fn compare_refills(
        &mut self,
        scope: &Scope<'_>,
        view: &Signed<AccountView>,
        channel: &Channel,
        listing: &ListedChannel,
        comparison: &mut Comparison,
    ) {
        let listed_totals = listing.get_refill_totals();
        // A close without a refill leaves the same balances as a close that pays it back.
        if listing.status.get_outcome().is_some()
            || !channel.collect_refills().exceeds(listed_totals)
            || channel.has_forged_refill(listed_totals, &view.signer)
            || view.body.statements.contains_key(&self.build_statement(channel).to_id())
            || scope.services.config.has_defect(Defect::NoRefillStatement)
        {
            return;
        }
        comparison.is_complete = false;
        self.lost_ids.insert(channel.id);
        if channel.get_listing().refills.exceeds(listed_totals) {
            comparison.lost_id = Some(channel.id);
        }
    }

    /// Whether the next sync has statements to return.
    pub fn has_lost_statements(&self) -> bool {
        !self.lost_ids.is_empty()
    }

    pub fn build_statement(&self, channel: &Channel) -> ChannelStatement {
        let close = match (channel.get_status(), self.attestations.get(&channel.id)) {
            (LedgerStatus::Closed(outcome), Some(attestation))
                if attestation.body.statement_id == hash_listing(channel) =>
            {
                Some((outcome.clone(), attestation.clone()))
            }
            _ => None,
        };
        let certificate = channel.get_listing().certificate.clone();
        ChannelStatement { certificate, close, refills: channel.collect_refills() }
    }
}

fn hash_listing(channel: &Channel) -> Digest {
    hash_statement(&channel.copy.opening, channel.get_status().get_outcome())
}

/// Whether `known` shows a step of the ledger that `listed` lacks.
pub(super) fn is_ahead(known: &LedgerStatus, listed: Option<&LedgerStatus>) -> bool {
    match (known, listed) {
        _ if known.is_void() => false,
        (LedgerStatus::Closed(known), Some(LedgerStatus::Closed(listed))) => {
            !listed.includes(known)
        }
        (LedgerStatus::Closed(_), _)
        | (LedgerStatus::Disputed(_), Some(LedgerStatus::Open))
        | (_, None) => true,
        _ => false,
    }
}
