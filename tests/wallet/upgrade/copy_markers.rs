//! Makes an unpacked town of format 4 or 5 the original, so that a test upgrades it in place.
//!
//! Those formats store a digest of a marker file's inode, so every unpacked file counts as a restored backup.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use meshpay_platform::directory::hash_metadata;
use meshpay_protocol::codec::Digest;
use redb::{Database, ReadableTable, TableDefinition, TableHandle, WriteTransaction};
use sha2::{Digest as _, Sha256};

const DIGEST_BYTES: usize = 32;

/// Writes the digest of each marker file below `town_directory` into the data beside it, in its format.
pub fn rebind_copy_markers(town_directory: &Path) {
    let directories = fs::read_dir(town_directory).unwrap().map(|entry| entry.unwrap().path());
    for directory in directories.filter(|path| path.is_dir()) {
        for entry in fs::read_dir(&directory).unwrap().map(Result::unwrap) {
            let digest = hash_metadata(&entry.metadata().unwrap());
            let name = entry.file_name().into_string().unwrap();
            if name.starts_with("channels.witness-") {
                rebind_channel_list(&directory.join("channels.bin"), digest);
            } else if name.starts_with("ledger.witness-") {
                rebind_ledger_database(&directory.join("ledger.redb"), digest);
            } else if name == "tokens.toml" {
                rebind_token_file(&entry.path());
            }
        }
    }
}

/// The file ends with the marker's digest and a checksum.
fn rebind_channel_list(path: &Path, digest: Digest) {
    let mut bytes = fs::read(path).unwrap();
    bytes.truncate(bytes.len() - 2 * DIGEST_BYTES);
    bytes.extend(digest.0);
    let hasher = Sha256::new().chain_update("meshpay/1/channel-list\0").chain_update(&bytes[1..]);
    bytes.extend(hasher.finalize());
    fs::write(path, bytes).unwrap();
}

/// The first line states the file's own inode number and birth time.
fn rebind_token_file(path: &Path) {
    let (text, metadata) = (fs::read_to_string(path).unwrap(), fs::metadata(path).unwrap());
    let birth_time = metadata.created().map(|time| time.duration_since(UNIX_EPOCH).unwrap());
    let id = format!("{}-{}", metadata.ino(), birth_time.unwrap_or_default().as_nanos());
    fs::write(path, format!("file_id = {id:?}\n{}", text.split_once('\n').unwrap().1)).unwrap();
}

fn rebind_ledger_database(path: &Path, digest: Digest) {
    let database = Database::open(path).unwrap();
    let mut transaction = database.begin_write().unwrap();
    transaction.set_two_phase_commit(true);
    if transaction.list_tables().unwrap().any(|table| table.name() == "replica") {
        rebind_replica_metadata(&transaction, digest);
    } else {
        rebind_ledger_record(&transaction, digest);
    }
    transaction.commit().unwrap();
}

/// Format 5: the metadata ends with the marker's digest and its number, which is below 128.
fn rebind_replica_metadata(transaction: &WriteTransaction, digest: Digest) {
    let mut table = transaction.open_table(TableDefinition::<(), &[u8]>::new("replica")).unwrap();
    let mut metadata = table.get(()).unwrap().unwrap().value().to_vec();
    let offset = metadata.len() - 1 - DIGEST_BYTES;
    metadata[offset..][..DIGEST_BYTES].copy_from_slice(&digest.0);
    table.insert((), &metadata[..]).unwrap();
}

/// Format 4: the record holds the format, its variant and an option's tag, and then the marker's digest.
fn rebind_ledger_record(transaction: &WriteTransaction, digest: Digest) {
    const KEY: &[u8] = &[20];
    const DIGEST_OFFSET: usize = 3;
    let mut table =
        transaction.open_table(TableDefinition::<&[u8], &[u8]>::new("records")).unwrap();
    let mut record = table.get(KEY).unwrap().unwrap().value().to_vec();
    record[DIGEST_OFFSET..][..DIGEST_BYTES].copy_from_slice(&digest.0);
    table.insert(KEY, &record[..]).unwrap();
}
