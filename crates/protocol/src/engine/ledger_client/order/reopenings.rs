//! Keeps the ledger's statements about channels, and returns them with the certificates of void ones.

use std::collections::BTreeMap;

use crate::codec::encode;
use crate::engine::Scope;
use crate::engine::channel_set::ChannelSet;
use crate::keys::NodeKey;
use crate::ledger::{
    AccountView, Action, ClosedChannel, LedgerStatus, Reopening, Signed, SkippedGenerations,
};
use crate::limits::MAX_SYNC_REQUEST_BYTES;
use crate::lock::ChannelId;
use crate::store::{Key, StoreError};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Reopenings {
    /// The content of [`Key::SkippedGenerations`].
    skipped: BTreeMap<ChannelId, Signed<SkippedGenerations>>,
    /// The [`Key::ClosedChannel`] of each void channel that has one.
    closed: BTreeMap<ChannelId, Signed<ClosedChannel>>,
}

impl Reopenings {
    /// Call it after the channels are loaded.
    pub fn load(scope: &Scope<'_>) -> Result<Self, StoreError> {
        let mut closed = BTreeMap::new();
        for id in scope.channels.iter().filter(|it| it.listing.status.is_void()).map(|it| it.id) {
            closed.extend(scope.load(Key::ClosedChannel(id))?.map(|statement| (id, statement)));
        }
        Ok(Self { skipped: scope.load(Key::SkippedGenerations)?.unwrap_or_default(), closed })
    }

    /// Stores the statements in `view`, and deletes those that it contradicts. Call it before the channels
    /// take over its listings.
    pub fn handle_view(
        &mut self,
        scope: &mut Scope<'_>,
        view: &AccountView,
    ) -> Result<(), StoreError> {
        let statuses = BTreeMap::from_iter(
            view.channels
                .iter()
                .map(|it| (it.certificate.body.opening.to_channel_id(), &it.status)),
        );
        let mut skipped = self.skipped.clone();
        skipped.retain(|id, _| !statuses.contains_key(id));
        skipped.extend(
            view.skipped_generations.iter().map(|it| (it.body.opening.to_channel_id(), it.clone())),
        );
        if skipped != self.skipped {
            scope.services.outbox.put(Key::SkippedGenerations, &skipped);
            self.skipped = skipped;
        }
        self.closed.clear();
        for id in Vec::from_iter(scope.channels.iter().filter(|it| it.is_closed()).map(|it| it.id))
        {
            let (key, status) = (Key::ClosedChannel(id), statuses.get(&id));
            if matches!(status, Some(LedgerStatus::Closed(_))) {
                continue;
            }
            match (scope.load(key)?, status) {
                (Some(statement), None) => _ = self.closed.insert(id, statement),
                // The ledger funds the channel again, so it may get further payments.
                (Some(_), Some(_)) => scope.services.outbox.delete(key),
                (None, _) => {}
            }
        }
        for statement in &view.closed_channels {
            if encode(statement).len() <= MAX_SYNC_REQUEST_BYTES {
                let key = Key::ClosedChannel(statement.body.opening.to_channel_id());
                scope.services.outbox.put(key, statement);
            }
        }
        Ok(())
    }

    /// Asks the ledger to fund the void channels again, except those that the pair has forfeited.
    /// A provisioned one needs the operator's new money.
    pub fn list_actions(&self, channels: &ChannelSet, ledger_key: Option<NodeKey>) -> Vec<Action> {
        let (mut actions, mut byte_count) = (Vec::new(), 0);
        for channel in channels.iter_fundable(ledger_key) {
            let certificate = channel.listing.certificate.clone();
            if certificate.is_provisioned()
                || self.skipped.values().any(|it| it.body.contains(&certificate.body.opening))
            {
                continue;
            }
            let closed = self.closed.get(&channel.id).filter(|statement| {
                byte_count += encode(statement).len();
                byte_count <= MAX_SYNC_REQUEST_BYTES
            });
            let (skipped, closed) = (self.skipped.get(&channel.id).cloned(), closed.cloned());
            actions.push(Action::Reopen(Box::new(Reopening { certificate, skipped, closed })));
        }
        actions
    }
}
