//! Orders a node's visits and the ledger's answers, so that neither an old visit nor an old database
//! passes for a new one.

mod reopenings;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use self::reopenings::Reopenings;
use super::ViewError;
use crate::amount::Amount;
use crate::engine::channel_set::ChannelSet;
use crate::engine::outbox::Key;
use crate::engine::{Effect, Scope, Services};
use crate::ledger::{AccountView, Action, ExpiredLocks, LedgerStatus, Revision, Signed, Visit};
use crate::limits::OFF_LEDGER_MARGIN;
use crate::lock::ChannelId;
use crate::store::StoreError;

/// The sequences per second of the ledger's time.
const SEQUENCE_RATE: u64 = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct OrderRecord {
    sequence: u64,
    revision: Option<Signed<Revision>>,
    /// The [`AccountView::expired_locks`] of the last view.
    expired_locks: Option<Signed<ExpiredLocks>>,
    /// Those of earlier views that list a lock which the last one lacks. Every visit returns them.
    lost_expiries: Vec<Signed<ExpiredLocks>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct VisitOrder {
    record: OrderRecord,
    /// That of each channel when the running visit was signed. A peer can show a later one before the answer arrives.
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

impl VisitOrder {
    pub fn load(scope: &Scope<'_>) -> Result<Self, StoreError> {
        Ok(Self {
            record: scope.load(Key::VisitOrder)?.unwrap_or_default(),
            progress: BTreeMap::new(),
            reopenings: Reopenings::load(scope)?,
        })
    }

    /// Whether the store holds a revision from an answer of the ledger.
    pub fn has_revision(&self) -> bool {
        self.record.revision.is_some()
    }

    /// Gives `visit` its sequence, the last revision and what its signer has lost, and signs it.
    pub fn sign_visit(
        &mut self,
        services: &mut Services,
        channels: &ChannelSet,
        mut visit: Visit,
    ) -> Signed<Visit> {
        if visit.actions.iter().any(Action::changes_proposal) {
            // The time puts it after the visits of a lost store that are still under way.
            let floor = services.clock.get_signed_time().0.saturating_mul(SEQUENCE_RATE);
            self.record.sequence = self.record.sequence.max(floor).saturating_add(1);
            services.outbox.put(Key::VisitOrder, &self.record);
        }
        self.progress =
            channels.iter().map(|it| (it.id, Progress::from(&it.listing.status))).collect();
        let OrderRecord { sequence, revision, lost_expiries, .. } = self.record.clone();
        let ledger_key = revision.as_ref().map(|it| it.signer);
        visit.actions.extend(self.reopenings.list_actions(channels, ledger_key));
        visit.actions.extend(lost_expiries.into_iter().map(Box::new).map(Action::RestoreExpiries));
        Signed::sign(&services.identity, Visit { sequence: Some(sequence), revision, ..visit })
    }

    /// Fails if `signed` contradicts what its signer had confirmed before the visit, unless it admits a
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
        };
        // The visit held only the filings that are due within one margin of the previous one (L3).
        let may_lack_filings = !listed.is_empty()
            && scope.services.clock.get_signed_time() + OFF_LEDGER_MARGIN < view.time;
        if !reverted.is_empty() || may_lack_filings {
            scope.services.outbox.push(Effect::LedgerVisitNeeded);
        }
        if record != self.record {
            scope.services.outbox.put(Key::VisitOrder, &record);
            self.record = record;
        }
        Ok(reverted.into_keys().collect())
    }
}
