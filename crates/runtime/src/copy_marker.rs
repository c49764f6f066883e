//! Tells the channel list and the store that a node wrote last from copies, which may lack later changes (S9).
//!
//! Each has a copy marker in the home. Every write of the list replaces that of the list. [`MarkedStore`] maintains
//! that of the store.

mod marked_store;
#[cfg(test)]
mod tests;

use std::io;

use meshpay_platform::copy_marker::CopyMarkers;
use meshpay_protocol::ledger::{ChannelList, LedgerStatus, Outcome};
use meshpay_protocol::{CopyMarkerId, NodeKey, WriteBatch};

pub(crate) use self::marked_store::MarkedStore;
use crate::files::{read_bytes, write_durably};
use crate::list_owner::{clear_unverified_balance, has_other_owner};
use crate::runtime::Fault;
use crate::{Home, HomeError, RedbStore};

impl Home {
    /// Returns the copy markers of the channel list.
    pub fn get_list_markers(&self) -> CopyMarkers {
        CopyMarkers::new(self.get_directory(), "channels.witness-")
    }

    /// Returns the copy markers of the store. They are outside the data directory, so that they expose a copy of it.
    pub fn get_store_markers(&self) -> CopyMarkers {
        CopyMarkers::new(self.get_directory(), "store.witness-")
    }

    /// Replaces the channel list of a home that has never booted, and ties it to this directory. A copy of the
    /// home then counts as restored.
    pub(crate) fn write_marked_channel_list(&self, list: &ChannelList) -> Result<(), HomeError> {
        let wrap_error = |cause| HomeError::wrap_io(self.get_directory())(cause);
        let marker = self.get_list_markers().create_marker(0).map_err(wrap_error)?;
        write_list(self, list, marker.get_id())
    }
}

fn write_list(home: &Home, list: &ChannelList, id: CopyMarkerId) -> Result<(), HomeError> {
    write_durably(&home.get_channel_list_path(), &list.encode_with_copy_marker(Some(id)))
}

/// Returns whether the copy markers show that the channel list is a copy. The boot reports an unreadable list.
pub(crate) fn is_channel_list_copy(home: &Home) -> bool {
    let bytes = read_bytes(&home.get_channel_list_path()).unwrap_or_default();
    let Ok((_, id)) = ChannelList::decode_with_copy_marker(&bytes) else { return false };
    home.get_list_markers().is_copy(id).unwrap_or(false)
}

/// Reads the channel list for a boot, marks it as restored if it is a copy, and gives it a copy marker.
/// `has_history` says whether the store has a history entry, which takes a channel.
/// Fails without a write if a new or copied list is not that of `key`, or if the list has a confirmed key other than
/// `ledger_key`, or only channels of another.
pub(crate) fn load_channel_list(
    home: &Home,
    key: NodeKey,
    ledger_key: Option<NodeKey>,
    has_history: bool,
) -> Result<ChannelList, HomeError> {
    let path = home.get_channel_list_path();
    let bytes = match read_bytes(&path) {
        Err(HomeError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
            let path = path.display();
            tracing::warn!(%path, "no channel list; the ledger or the peers must supply it");
            ChannelList { is_restored: true, ..ChannelList::default() }.encode()
        }
        result => result?,
    };
    let (mut list, id) =
        ChannelList::decode_with_copy_marker(&bytes).map_err(HomeError::wrap_invalid(&path))?;
    if list.credential.is_none() && list.channels.is_empty() && list.ledger_time.0 == 0 {
        // The listed key has signed nothing for this wallet, so `ledger_key` may correct a mistyped one.
        list.ledger_key = ledger_key.or(list.ledger_key);
    }
    if let Some((listed, given)) =
        list.ledger_key.zip(ledger_key).filter(|(listed, given)| listed != given)
    {
        let cause = format!(
            "the wallet's ledger has the key {listed}, but `ledger_key` in config.toml is {given}"
        );
        return Err(HomeError::wrap_invalid(&path)(cause));
    }
    let signers = || list.channels.iter().map(|listing| listing.certificate.signer);
    if let Some((given, signer)) = ledger_key.zip(signers().next())
        && list.ledger_key.is_none()
        && signers().all(|signer| signer != given)
    {
        let cause = format!(
            "`ledger_key` in config.toml is {given}, which has certified none of the wallet's channels; their peers \
             name {signer}. Copy the ledger key, not the account key. If it is right, remove `ledger_key` \
             until a direct ledger sync, or move this file away"
        );
        return Err(HomeError::wrap_invalid(&path)(cause));
    }
    list.ledger_key = list.ledger_key.or(ledger_key);
    void_foreign_channels(&mut list);
    let wrap_error = |cause| HomeError::wrap_io(home.get_directory())(cause);
    let markers = home.get_list_markers();
    // Marker 0 precedes the first boot. An upgrade writes the list too, so that earlier releases refuse the home.
    let current = id
        .filter(|id| id.number > 0 && ChannelList::is_current_format(&bytes))
        .map_or(Ok(None), |id| markers.find_marker(id));
    if let Some(marker) = current.map_err(wrap_error)? {
        // A crash can have interrupted `save_channel_list`.
        marker.remove_others().map_err(wrap_error)?;
    } else {
        if has_other_owner(&list, key) {
            let cause = "the channel list belongs to another identity key";
            return Err(HomeError::wrap_invalid(&path)(cause));
        }
        // A list without a copy marker is provisioned or of an earlier release, unless the home shows a later one.
        let is_copy = markers.is_copy(id).map_err(wrap_error)?;
        list.is_restored |= is_copy || has_history && list.channels.is_empty();
        clear_unverified_balance(&mut list);
        if is_copy || id.is_none_or(|id| id.number == 0) {
            list.copy_nonce = rand::random();
        }
        save_channel_list(home, &list)?;
    }
    Ok(list)
}

/// Closes without a payout each channel that another ledger certified, as a sync would. They come
/// first, so that none hides a funded channel with the same peer and generation.
fn void_foreign_channels(list: &mut ChannelList) {
    let Some(ledger_key) = list.ledger_key else { return };
    list.channels.sort_by_key(|listing| listing.certificate.signer == ledger_key);
    for listing in list.channels.iter_mut().filter(|it| it.certificate.signer != ledger_key) {
        listing.status = LedgerStatus::Closed(Outcome::default());
    }
}

/// Replaces the channel list, durably. After a crash at any step, the list matches its copy marker.
pub(crate) fn save_channel_list(home: &Home, list: &ChannelList) -> Result<(), HomeError> {
    let wrap_error = |cause| HomeError::wrap_io(home.get_directory())(cause);
    home.get_list_markers().replace_marker(|id| write_list(home, list, id), wrap_error).map(drop)
}

/// Marks `store` for the next boot if it is a copy. `list` is the result of [`load_channel_list`].
pub(crate) fn detect_store_copy(
    home: &Home,
    store: &RedbStore,
    list: &ChannelList,
) -> Result<(), Fault> {
    let id =
        CopyMarkerId::read_from_store(store).map_err(|it| Fault::from_store_error(home, it))?;
    let is_copy = home.get_store_markers().is_copy(id);
    // A store without a marker is empty or of an earlier release. It is as old as its channel list.
    if is_copy.map_err(HomeError::wrap_io(home.get_directory()))?
        || id.is_none() && list.is_restored
    {
        tracing::warn!("the store was restored, copied or lost, and may lack later changes");
        let mut batch = WriteBatch::default();
        batch.mark_store_as_copy();
        store.commit(&batch).map_err(|error| Fault::from_database_error(home, error))?;
    }
    Ok(())
}
