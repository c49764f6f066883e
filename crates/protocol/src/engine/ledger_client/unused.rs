//! Tells a channel that was never used from one whose copy is lost. Both are at version 0 (L8).

use crate::channel::{Channel, CloseIntent};
use crate::engine::Scope;
use crate::lock::ChannelId;

/// Notes that channel `id` is new to a channel list that was not restored.
pub(super) fn record_opening(scope: &mut Scope<'_>, id: ChannelId) {
    scope.services.edit_channel_metadata(id, |it| it.is_known_since_opening = true);
}

/// Agrees to the peer's close of each channel that this store has known since its opening, and for
/// which neither end shows a later state.
pub(super) fn close_unused_channels(scope: &mut Scope<'_>) {
    let is_unused = |it: &&Channel| {
        it.close_intent == CloseIntent::None
            && it.copy.state.version == 0
            && it.has_peer_submitted()
            && !it.is_behind_ledger()
    };
    for id in Vec::from_iter(scope.channels.iter().filter(is_unused).map(|it| it.id)) {
        if scope.services.get_channel_metadata(id).is_known_since_opening {
            scope.channels.close_channel(id, false).expect("the channel is known");
        }
    }
}
