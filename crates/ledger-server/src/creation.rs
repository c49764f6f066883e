//! Creates a replica's directory in steps that a crash can interrupt: the key under a staging name,
//! the database, and then the key's final name. So a key file without a database means a loss.

use std::fs::File;
use std::path::Path;

use meshpay_ledger::Ledger;
use meshpay_platform::directory::{create_private_directory, restrict_directory};
use meshpay_protocol::Identity;
use redb::Durability;

use crate::clock::read_system_time;
use crate::raft_types::EncodedRecord;
use crate::storage::database::{Database, RECORDS, write_metadata};
use crate::storage::metadata::Metadata;
use crate::{ServerError, key_file};

/// Creates a ledger with the key of `seed` if `directory` has none. Returns whether it did.
pub(crate) fn create_if_missing(directory: &Path, seed: &[u8; 32]) -> Result<bool, ServerError> {
    let _lock = lock_directory(directory)?;
    let has_database = Database::exists(directory);
    // A database without any key is an error, never a reason to create one.
    if key_file::exists(directory) || has_database && !key_file::is_staged(directory) {
        return Ok(false);
    }
    if !has_database {
        key_file::stage(directory, seed)?;
        create_empty_database(directory, Identity::from_seed(seed))?;
    }
    key_file::publish(directory)?;
    Ok(true)
}

/// Gives `directory`, which holds the key of `identity`, a database without accounts if it has none.
pub(crate) fn create_database_if_missing(
    directory: &Path,
    identity: &Identity,
) -> Result<(), ServerError> {
    let _lock = lock_directory(directory)?;
    if Database::exists(directory) {
        Ok(())
    } else {
        create_empty_database(directory, identity.clone())
    }
}

fn create_empty_database(directory: &Path, identity: Identity) -> Result<(), ServerError> {
    let mut ledger = Ledger::new(identity);
    ledger.advance_time(read_system_time());
    let database = Database::stage(directory)?;
    database.write_records(RECORDS, &EncodedRecord::encode_all(&ledger.take_changes()))?;
    database.publish()
}

/// Gives `directory` the key in `key_path` and an empty database, if it lacks them.
pub(crate) fn create_member_if_missing(
    directory: &Path,
    key_path: &Path,
) -> Result<(), ServerError> {
    let seed = key_file::read_seed(key_path)?;
    let _lock = lock_directory(directory)?;
    if key_file::exists(directory) {
        let (stored, joined) = (key_file::load(directory)?.key(), Identity::from_seed(&seed).key());
        if stored != joined {
            return Err(ServerError::ForeignCluster { stored, joined });
        }
    }
    if !Database::exists(directory) {
        let (database, metadata) = (
            Database::stage(directory)?,
            Metadata { is_disk_suspect: true, ..Metadata::default() },
        );
        database.write_records(RECORDS, &[])?;
        database
            .write(Durability::Immediate, |transaction| write_metadata(transaction, &metadata))?;
        database.publish()?;
    }
    if !key_file::exists(directory) {
        key_file::stage(directory, &seed)?;
        key_file::publish(directory)?;
    }
    Ok(())
}

/// Creates `directory`, makes it private, and waits until no other process is creating files in it.
fn lock_directory(directory: &Path) -> Result<File, ServerError> {
    let lock = || {
        create_private_directory(directory)?;
        restrict_directory(directory)?;
        let lock = File::open(directory)?;
        lock.lock().map(|()| lock)
    };
    lock().map_err(|cause| ServerError::Directory { path: directory.to_owned(), cause })
}
