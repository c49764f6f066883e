//! The stored form of a channel: one record for its replica, and one per funding lock, so that an
//! update writes only the funding locks that it changed.

use std::borrow::Cow;

use crate::channel::{Channel, ChannelCopyRecord, CloseIntent};
use crate::codec::{DecodeError, encode};
use crate::engine::outbox::Outbox;
use crate::funding::{FundingEntry, FundingSet};
use crate::lock::ChannelId;
use crate::state::Side;
use crate::store::{Key, Store, StoreError, scan_records};

/// Writes what has changed in `channel` since it was loaded or last stored.
pub(super) fn store_channel(outbox: &mut Outbox, channel: &mut Channel) {
    if let Some(hub) = channel.get_hub() {
        let stored = (&hub.record, &channel.copy.record, channel.close_intent);
        return outbox.put(Key::HubChannel(channel.id), &stored);
    }
    for side in Side::BOTH {
        let funding = &channel.copy.record.evidence.state.sides[side].funding;
        for change in channel.stored_funding[side].list_changes(funding) {
            let key = Key::FundingLock(channel.id, side, change.index.to_be_bytes());
            match change.new {
                Some(entry) => outbox.put(key, &(change.index, entry)),
                None => outbox.delete(key),
            }
        }
        channel.stored_funding[side] = funding.clone();
    }
    outbox.put(Key::Channel(channel.id), &(prune_record(channel), channel.close_intent));
}

/// The record of `channel`, with its funding locks pruned to their root hashes.
pub(crate) fn prune_record(channel: &Channel) -> Cow<'_, ChannelCopyRecord> {
    let mut record = Cow::Borrowed(&channel.copy.record);
    for side in Side::BOTH {
        let funding = record.evidence.state.sides[side].funding.to_pruned();
        if !funding.is_empty() {
            record.to_mut().evidence.state.sides[side].funding = funding;
        }
    }
    record
}

/// Reads what [`store_channel`] wrote for channel `id`.
pub(super) fn load_record(
    outbox: &Outbox,
    store: &dyn Store,
    id: ChannelId,
) -> Result<Option<(ChannelCopyRecord, CloseIntent)>, StoreError> {
    let Some((mut record, intent)) =
        outbox.get::<(ChannelCopyRecord, CloseIntent)>(store, Key::Channel(id))?
    else {
        return Ok(None);
    };
    for side in Side::BOTH {
        let funding = &mut record.evidence.state.sides[side].funding;
        if !funding.is_empty() {
            let [start, end] =
                [[0; 8], [u8::MAX; 8]].map(|index| Key::FundingLock(id, side, index));
            let entries = scan_records::<(u64, FundingEntry)>(store, start, end, usize::MAX)?;
            funding.fill_from(&FundingSet::from_iter(entries));
        }
    }
    if !record.evidence.state.is_complete() {
        return Err(report_corruption(id, "the funding locks do not match their root hash"));
    }
    Ok(Some((record, intent)))
}

/// The error for a record of channel `id` that decodes, but is inconsistent.
pub(super) fn report_corruption(id: ChannelId, cause: impl ToString) -> StoreError {
    let cause = DecodeError::Malformed(cause.to_string());
    StoreError::Corrupt { key: encode(&Key::Channel(id)), cause }
}
