//! Orders a node's syncs and the ledger's answers, so that neither an old sync nor an old database
//! passes for a new one.

mod reopenings;

use std::collections::{BTreeMap, BTreeSet};

use meshpay_base::Timestamp;
use minicbor::{Decode, Encode};

use self::reopenings::Reopenings;
use super::ViewError;
use crate::amount::Amount;
use crate::engine::channel_set::ChannelSet;
use crate::engine::{Effect, Scope, Services};
use crate::ledger::{
    AccountView, Action, ExpiredLocks, LedgerStatus, ListedChannel, LostEnd, Revision, Signed,
    SyncRequest,
};
use crate::limits::OFF_LEDGER_MARGIN;
use crate::lock::ChannelId;
use crate::store::{Key, StoreError};

/// The sequences per second of the ledger's time.
const SEQUENCE_RATE: u64 = 1 << 16;
/// The lost ends in one sync, which must stay far below the size limit of a request.
const MAX_LOST_END_COUNT: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
struct OrderRecord {
    #[n(0)]
    sequence: u64,
    #[n(1)]
    revision: Option<Signed<Revision>>,
    /// The [`AccountView::expired_locks`] of the last view.
    #[n(2)]
    expired_locks: Option<Signed<ExpiredLocks>>,
    /// Those of earlier views that list a lock which the last one lacks. Every sync returns them.
    #[n(3)]
    lost_expiries: Vec<Signed<ExpiredLocks>>,
    /// The [`AccountView::restore_time`] of the last view. Every sync confirms it.
    #[n(4)]
    restore_time: Option<Timestamp>,
    /// The outgoing funding locks whose end the ledger has lost. Every sync returns them.
    #[n(5)]
    lost_ends: Vec<LostEnd>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct SyncOrder {
    record: OrderRecord,
    /// That of each channel when the running sync was signed. A peer can show a later one before the answer arrives.
    progress: BTreeMap<ChannelId, Progress>,
    reopenings: Reopenings,
}

/// How far the ledger has come with a channel. It never decreases, unless the ledger loses records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Progress {
    Unfunded,
    Open,
    Disputed,
    /// With the sum of the payouts. Every decision of the ledger pays something.
    Closed(Amount),
}

impl From<&LedgerStatus> for Progress {
    fn from(status: &LedgerStatus) -> Self {
        match status {
            _ if status.is_void() => Self::Unfunded,
            LedgerStatus::Open => Self::Open,
            LedgerStatus::Disputed(_) => Self::Disputed,
            LedgerStatus::Closed(outcome) => Self::Closed(outcome.payouts.into_iter().sum()),
        }
    }
}

impl SyncOrder {
    pub fn load(scope: &Scope<'_>) -> Result<Self, StoreError> {
        Ok(Self {
            record: scope.load(Key::SyncOrder)?.unwrap_or_default(),
            progress: BTreeMap::new(),
            reopenings: Reopenings::load(scope)?,
        })
    }

    /// Whether the store holds a revision from an answer of the ledger.
    pub fn has_revision(&self) -> bool {
        self.record.revision.is_some()
    }

    /// Gives `sync_request` its sequence, the last revision and what its signer has lost, and signs it.
    pub fn sign_sync_request(
        &mut self,
        services: &mut Services,
        channels: &ChannelSet,
        mut sync_request: SyncRequest,
    ) -> Signed<SyncRequest> {
        if sync_request.actions.iter().any(Action::changes_proposal) {
            // The time puts it after the syncs of a lost store that are still under way.
            let floor = services.clock.get_signed_time().0.saturating_mul(SEQUENCE_RATE);
            self.record.sequence = self.record.sequence.max(floor).saturating_add(1);
            services.outbox.put(Key::SyncOrder, &self.record);
        }
        self.progress =
            channels.iter().map(|it| (it.id, Progress::from(&it.listing.status))).collect();
        let OrderRecord { sequence, revision, lost_expiries, restore_time, mut lost_ends, .. } =
            self.record.clone();
        let ledger_key = revision.as_ref().map(|it| it.signer);
        sync_request.actions.extend(self.reopenings.list_actions(channels, ledger_key));
        sync_request
            .actions
            .extend(lost_expiries.into_iter().map(Box::new).map(Action::RestoreExpiries));
        lost_ends.retain(|end| is_end_lost(channels, end));
        if restore_time.is_some() || !lost_ends.is_empty() {
            sync_request.actions.push(Action::ConfirmRestore { restore_time, ends: lost_ends });
        }
        Signed::sign(
            &services.identity,
            SyncRequest { sequence: Some(sequence), revision, ..sync_request },
        )
    }

    /// Fails if `signed` contradicts what its signer had confirmed before the sync, unless it admits a
    /// loss of records. Returns the channels of which it has forgotten the opening, the close or a payout.
    pub fn accept_view(
        &mut self,
        scope: &mut Scope<'_>,
        signed: &Signed<AccountView>,
    ) -> Result<BTreeSet<ChannelId>, ViewError> {
        let view = &signed.body;
        let listed = view
            .channels
            .iter()
            .map(|it| (it.certificate.body.opening.to_channel_id(), Progress::from(&it.status)));
        let listed = BTreeMap::from_iter(listed);
        let mut reverted = std::mem::take(&mut self.progress);
        reverted.retain(|id, progress| {
            scope.channels[*id].listing.certificate.signer == signed.signer
                && listed.get(id).copied().unwrap_or(Progress::Unfunded) < *progress
        });
        // The ledger has checked a revision. Without one, only the time rules out a later loss.
        let is_admitted = view.loss_time.is_some_and(|time| {
            self.record.revision.is_some() || scope.services.clock.get_signed_time() <= time
        });
        if let Some(id) = reverted.keys().next().filter(|_| !is_admitted) {
            let time = view.time.max(scope.services.clock.get_signed_time());
            return Err(ViewError::OldDatabase { channel: *id, time });
        }
        self.reopenings.handle_view(scope, view)?;
        let known_expiries = self.record.lost_expiries.iter().chain(&self.record.expired_locks);
        let lost_expiries = known_expiries.filter(|known| {
            view.expired_locks.as_ref().is_none_or(|it| !known.body.0.is_subset(&it.body.0))
        });
        let record = OrderRecord {
            sequence: self.record.sequence.max(view.sequence),
            revision: view.revision.clone(),
            expired_locks: view.expired_locks.clone(),
            lost_expiries: lost_expiries.cloned().collect(),
            restore_time: view.restore_time,
            lost_ends: self.list_lost_ends(scope.channels, view),
        };
        // The sync held only the filings that are due within one margin of the previous one (L3).
        let may_lack_filings = !listed.is_empty()
            && scope.services.clock.get_signed_time() + OFF_LEDGER_MARGIN < view.time;
        let is_unconfirmed =
            view.restore_time.is_some_and(|it| Some(it) != self.record.restore_time);
        if !reverted.is_empty() || may_lack_filings || is_unconfirmed {
            scope.services.outbox.push(Effect::LedgerSyncNeeded);
        }
        if record != self.record {
            scope.services.outbox.put(Key::SyncOrder, &record);
            self.record = record;
        }
        Ok(reverted.into_keys().collect())
    }

    /// The earlier ends that are still lost, and the ended outgoing funding locks of each channel for
    /// which `view` has another set. Call it before the channels take over the listings of `view`.
    fn list_lost_ends(&self, channels: &ChannelSet, view: &AccountView) -> Vec<LostEnd> {
        let earlier = self.record.lost_ends.iter().filter(|end| is_end_lost(channels, end));
        let mut ends = Vec::from_iter(earlier.cloned());
        for channel in channels.iter().filter(|it| view.restore_time.is_some() && it.is_closed()) {
            let side = channel.copy.side;
            let known = channel.get_funding_set(side);
            let is_listed = |listing: &ListedChannel| {
                listing.certificate == channel.listing.certificate
                    && matches!(&listing.status, LedgerStatus::Closed(outcome)
                        if outcome.funding[side].get_digest() == known.get_digest())
            };
            if !known.is_empty() && !view.channels.iter().any(is_listed) {
                ends.extend(known.iter_ended(0).map(|(index, entry)| LostEnd {
                    channel: channel.id,
                    offerer: side,
                    index,
                    condition: entry.lock.condition,
                    claim: entry.claim.clone(),
                }));
            }
        }
        ends.truncate(MAX_LOST_END_COUNT);
        ends
    }
}

/// Whether the lock of `end` is pending in its channel's outcome, or may be in a repeated close.
fn is_end_lost(channels: &ChannelSet, end: &LostEnd) -> bool {
    channels.get(end.channel).is_some_and(|channel| {
        !channel.is_closed()
            || channel.listing.status.is_void()
            || channel.get_funding_set(end.offerer).get_open(end.index).is_some()
    })
}
