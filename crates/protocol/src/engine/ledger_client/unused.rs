//! Tells a channel that was never used from one whose copy is lost. Both are at version 0 (L8).

use crate::channel::{Channel, CloseIntent};
use crate::engine::Scope;
use crate::lock::ChannelId;
use crate::store::{Key, StoreError};

/// Notes that channel `id` is new to a channel list that was not restored.
pub(super) fn record_opening(scope: &mut Scope<'_>, id: ChannelId) {
    scope.services.outbox.put(Key::OpenedChannel(id), &());
}

/// Agrees to the peer's close of each channel that this store has known since its opening, and for
/// which neither end shows a later state.
pub(super) fn close_unused_channels(scope: &mut Scope<'_>) -> Result<(), StoreError> {
    let is_unused = |it: &&Channel| {
        it.close_intent == CloseIntent::None
            && it.copy.state.version == 0
            && it.has_peer_submitted()
            && !it.is_behind_ledger()
    };
    for id in Vec::from_iter(scope.channels.iter().filter(is_unused).map(|it| it.id)) {
        if scope.load::<()>(Key::OpenedChannel(id))?.is_some() {
            scope.channels.close_channel(id, false).expect("the channel is known");
        }
    }
    Ok(())
}
