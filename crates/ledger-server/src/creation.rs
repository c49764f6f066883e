//! Creates a ledger's directory in steps that a crash can interrupt: the key under a staging name,
//! the database, and then the key's final name. So a key file without a database means a loss.

use std::fs::File;
use std::path::Path;

use meshpay_protocol::Identity;

use super::ServerError;
use super::clock::read_system_time;
use super::database::Database;
use crate::key_file;
use meshpay_ledger::Ledger;
use meshpay_platform::directory::{create_private_directory, restrict_directory};

/// Creates a ledger with the key of `seed` if `directory` has none. Returns whether it did.
pub(super) fn create_if_missing(directory: &Path, seed: &[u8; 32]) -> Result<bool, ServerError> {
    let wrap_error = |cause| ServerError::Directory { path: directory.to_owned(), cause };
    create_private_directory(directory).map_err(wrap_error)?;
    restrict_directory(directory).map_err(wrap_error)?;
    if key_file::exists(directory) {
        return Ok(false);
    }
    let lock = File::open(directory).map_err(wrap_error)?;
    lock.lock().map_err(wrap_error)?;
    let has_database = Database::exists(directory);
    // A database without any key is an error, never a reason to create one.
    if key_file::exists(directory) || has_database && !key_file::is_staged(directory) {
        return Ok(false);
    }
    if !has_database {
        key_file::stage(directory, seed)?;
        let mut ledger = Ledger::new(Identity::from_seed(seed));
        ledger.advance_time(read_system_time());
        Database::create(directory, &ledger.take_changes())?;
    }
    key_file::publish(directory)?;
    Ok(true)
}
