//! Tells the channel list that a node wrote last from a copy, which may lack a later channel (S9).
//!
//! The copy marker is an empty file that is named after the list's channels. The list records its inode
//! number and birth time, which no copy of the file has. A new channel replaces the copy marker before it
//! is used, so no older list matches again (`journal/decisions/hidden-old-disks.md`).

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use meshpay_platform::directory::hash_metadata;
use meshpay_protocol::NodeKey;
use meshpay_protocol::codec::{Digest, hash};
use meshpay_protocol::ledger::{ChannelList, LedgerStatus, Outcome};

use crate::files::{create_private_file, read_bytes, sync_parent_directory, write_durably};
use crate::list_owner::{clear_unverified_balance, has_other_owner};
use crate::{Home, HomeError};

const FILE_PREFIX: &str = "channels.witness-";

/// Reads the channel list for a boot, marks it as restored if it is a copy, and gives it a copy marker.
/// `has_history` says whether the store has a history entry, which takes a channel.
/// Fails without a write if a new or copied list is not that of `key`, or if the list has another key than `ledger_key`.
pub(crate) fn load_channel_list(
    home: &Home,
    key: NodeKey,
    ledger_key: Option<NodeKey>,
    has_history: bool,
) -> Result<ChannelList, HomeError> {
    let path = home.get_channel_list_path();
    let (mut list, expected) = match read_bytes(&path) {
        Err(HomeError::Io { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
            let path = path.display();
            tracing::warn!(%path, "no channel list; the ledger or the peers must supply it");
            (ChannelList { is_restored: true, ..ChannelList::default() }, None)
        }
        bytes => {
            ChannelList::decode_with_copy_marker(&bytes?).map_err(HomeError::wrap_invalid(&path))?
        }
    };
    if let Some((listed, given)) =
        list.ledger_key.zip(ledger_key).filter(|(listed, given)| listed != given)
    {
        let cause = format!(
            "the wallet's ledger has the key {listed}, but `ledger_key` in config.toml is {given}"
        );
        return Err(HomeError::wrap_invalid(&path)(cause));
    }
    list.ledger_key = list.ledger_key.or(ledger_key);
    void_foreign_channels(&mut list);
    let path = get_copy_marker_path(home, &list);
    if expected.is_some()
        && expected == read_copy_marker(&path).map_err(HomeError::wrap_io(&path))?
    {
        // A crash can have interrupted `save_channel_list`.
        remove_other_copy_markers(home, &path)?;
    } else {
        if has_other_owner(&list, key) {
            let cause = "the channel list belongs to another identity key";
            return Err(HomeError::wrap_invalid(&home.get_channel_list_path())(cause));
        }
        // A list without a copy marker is new or of an earlier release, unless the home shows a later one.
        let others = list_other_copy_markers(home, &path).map_err(HomeError::wrap_io(&path))?;
        list.is_restored |=
            expected.is_some() || !others.is_empty() || has_history && list.channels.is_empty();
        clear_unverified_balance(&mut list);
        list.copy_nonce = rand::random();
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
    let path = get_copy_marker_path(home, list);
    let copy_marker = read_or_create_copy_marker(&path).map_err(HomeError::wrap_io(&path))?;
    write_durably(&home.get_channel_list_path(), &list.encode_with_copy_marker(Some(copy_marker)))?;
    remove_other_copy_markers(home, &path)
}

fn get_copy_marker_path(home: &Home, list: &ChannelList) -> PathBuf {
    let ids = list.channels.iter().map(|listing| listing.certificate.body.opening.to_channel_id());
    let digest = hash("witness-name", &BTreeSet::from_iter(ids));
    home.get_directory().join(format!("{FILE_PREFIX}{}", hex::encode(&digest.0[..8])))
}

fn read_copy_marker(path: &Path) -> io::Result<Option<Digest>> {
    match fs::metadata(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        metadata => Ok(Some(hash_metadata(&metadata?))),
    }
}

fn read_or_create_copy_marker(path: &Path) -> io::Result<Digest> {
    let file = if path.try_exists()? { fs::File::open(path)? } else { create_private_file(path)? };
    // A killed process can have left the file without syncing it.
    file.sync_all()?;
    sync_parent_directory(path)?;
    Ok(hash_metadata(&file.metadata()?))
}

fn list_other_copy_markers(home: &Home, current_path: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(home.get_directory())? {
        let entry = entry?;
        let is_copy_marker = entry.file_name().to_string_lossy().starts_with(FILE_PREFIX);
        paths.extend(Some(entry.path()).filter(|path| is_copy_marker && path != current_path));
    }
    Ok(paths)
}

fn remove_other_copy_markers(home: &Home, current_path: &Path) -> Result<(), HomeError> {
    let remove_files = || {
        list_other_copy_markers(home, current_path)?.into_iter().try_for_each(fs::remove_file)?;
        sync_parent_directory(current_path)
    };
    remove_files().map_err(HomeError::wrap_io(home.get_directory()))
}
