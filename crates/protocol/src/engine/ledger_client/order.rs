//! Orders a node's syncs and the ledger's answers, so that neither an old sync nor an old database
//! passes for a new one.

use minicbor::{Decode, Encode};

use crate::engine::{Effect, Services};
use crate::ledger::{AccountView, Action, RecoveryReport, Revision, Signed, SyncRequest};
use crate::limits::OFF_LEDGER_MARGIN;
use crate::store::Key;

/// The sequences per second of the ledger's time.
const SEQUENCE_RATE: u64 = 1 << 16;

/// Which requests a sync has, and so which sequence it gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SyncMode {
    /// It gets a new sequence if it changes a proposal or a deposit, or follows the cancellation of a refill (U5b).
    Normal,
    /// It has a request of an earlier boot, and keeps the store's sequence. The ledger therefore applies such requests
    /// only if it has seen neither the store's last sync nor a later one (U5a).
    Restored,
    /// A gateway carries it for a node without a pinned key (S9f). It has no refill, and voids no other sync.
    CloseOnly,
}

/// The content of [`Key::SyncOrder`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Encode, Decode)]
pub(in crate::engine) struct SyncOrder {
    #[n(0)]
    sequence: u64,
    /// The [`AccountView::revision`] of the last accepted view.
    #[n(1)]
    revision: Option<Signed<Revision>>,
    /// For the last recovery that has all of this node's statements. Format 4 used the numbers 2 to 5.
    #[n(6)]
    report: Option<RecoveryReport>,
    /// The value of `sequence` when a refill was last cancelled.
    #[n(7)]
    cancellation_sequence: Option<u64>,
}

impl SyncOrder {
    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    /// Whether the store holds a revision from an answer of the ledger.
    pub fn has_revision(&self) -> bool {
        self.revision.is_some()
    }

    /// Whether the ledger had not seen this node's highest sequence at `view`, so that a sync with it can still apply.
    pub fn has_pending_sync(&self, view: &AccountView) -> bool {
        view.sequence < self.sequence
    }

    /// Takes a sequence above those of all earlier syncs.
    pub fn raise_sequence(&mut self, services: &mut Services) {
        // The time puts it after the syncs of a lost store that are still under way.
        let floor = services.clock.get_signed_time().0.saturating_mul(SEQUENCE_RATE);
        self.sequence = self.sequence.max(floor).saturating_add(1);
        services.outbox.put(Key::SyncOrder, self);
    }

    /// Makes the next [`SyncMode::Normal`] sync exceed the sequence of a cancelled refill (U5b). Raising it at once
    /// would let the ledger apply a backup's other requests (U5a).
    pub fn record_cancellation(&mut self, services: &mut Services) {
        self.cancellation_sequence = Some(self.sequence);
        services.outbox.put(Key::SyncOrder, self);
    }

    /// Gives `request` the sequence for `mode`, the last revision and the last report, and signs it.
    pub fn sign_sync_request(
        &mut self,
        services: &mut Services,
        request: SyncRequest,
        mode: SyncMode,
    ) -> Signed<SyncRequest> {
        let has_change = self.cancellation_sequence == Some(self.sequence)
            || request.actions.iter().any(Action::changes_proposal);
        if mode == SyncMode::Normal && has_change {
            self.raise_sequence(services);
        }
        let Self { sequence, revision, report, .. } = self.clone();
        let sequence = Some(if mode == SyncMode::CloseOnly { 0 } else { sequence });
        Signed::sign(&services.identity, SyncRequest { sequence, revision, report, ..request })
    }

    /// Keeps the first `report` of its epoch, and asks for a sync that delivers it.
    pub fn set_report(&mut self, services: &mut Services, report: RecoveryReport) {
        if self.report.is_none_or(|it| it.epoch != report.epoch) {
            self.report = Some(report);
            services.outbox.put(Key::SyncOrder, self);
            services.outbox.push(Effect::LedgerSyncNeeded);
        }
    }

    /// Takes over the sequence and the revision of `view`. Call it before the clock takes its time.
    pub fn accept_view(&mut self, services: &mut Services, view: &AccountView) {
        // The sync held only the filings that are due within one margin of the previous one (L3).
        if !view.channels.is_empty()
            && services.clock.get_signed_time() + OFF_LEDGER_MARGIN < view.time
        {
            services.outbox.push(Effect::LedgerSyncNeeded);
        }
        if self.sequence < view.sequence || self.revision != view.revision {
            self.sequence = self.sequence.max(view.sequence);
            self.revision.clone_from(&view.revision);
            services.outbox.put(Key::SyncOrder, self);
        }
    }
}
