//! The ledger's private key: `ledger.key` in its data directory, readable by its owner only.

use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use meshpay_protocol::Identity;

use meshpay_platform::directory::{
    ACCESSIBLE_BY_OTHERS, create_private_file, sync_parent_directory,
};

/// The name of the key file in the data directory.
pub const FILE_NAME: &str = "ledger.key";
const STAGED_FILE_NAME: &str = "ledger.key.new";
/// Names the format and its version. The seed follows in hexadecimal.
const PREFIX: &str = "meshpay-ledger-key-1:";

/// Why the key file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct KeyFileError {
    pub path: PathBuf,
    pub cause: io::Error,
}

/// Whether `data_directory` has a key file. Creating it is the last step in creating a ledger.
pub(crate) fn exists(data_directory: &Path) -> bool {
    data_directory.join(FILE_NAME).exists()
}

/// Whether `data_directory` has the key of a ledger whose creation has not finished.
pub(crate) fn is_staged(data_directory: &Path) -> bool {
    data_directory.join(STAGED_FILE_NAME).exists()
}

/// Writes `seed` under a name that [`load`] does not read.
pub(crate) fn stage(data_directory: &Path, seed: &[u8; 32]) -> Result<(), KeyFileError> {
    let path = data_directory.join(STAGED_FILE_NAME);
    let write = || {
        let mut file = create_private_file(&path)?;
        writeln!(file, "{PREFIX}{}", hex::encode(seed))?;
        file.sync_all()?;
        sync_parent_directory(&path)
    };
    write().map_err(|cause| KeyFileError { path, cause })
}

/// Makes the staged key the ledger's.
pub(crate) fn publish(data_directory: &Path) -> Result<(), KeyFileError> {
    let path = data_directory.join(FILE_NAME);
    let result = std::fs::rename(data_directory.join(STAGED_FILE_NAME), &path);
    result.and_then(|()| sync_parent_directory(&path)).map_err(|cause| KeyFileError { path, cause })
}

/// Reads the key file in `data_directory`.
pub fn load(data_directory: &Path) -> Result<Identity, KeyFileError> {
    read_seed(&data_directory.join(FILE_NAME)).map(|seed| Identity::from_seed(&seed))
}

/// Reads the seed in the key file at `path`.
pub(crate) fn read_seed(path: &Path) -> Result<[u8; 32], KeyFileError> {
    let directory = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let read = || {
        let text = std::fs::read_to_string(path)?;
        let mut seed = [0; 32];
        let digits = text.trim_end().strip_prefix(PREFIX).unwrap_or_default();
        hex::decode_to_slice(digits, &mut seed).map_err(|_| {
            let message = format!("expected `{PREFIX}` and 64 hexadecimal digits");
            io::Error::new(io::ErrorKind::InvalidData, message)
        })?;
        let modes = [path.metadata()?.mode(), directory.metadata()?.mode()];
        if modes.iter().all(|mode| mode & ACCESSIBLE_BY_OTHERS != 0) {
            return Err(io::Error::other(format!(
                "the key has mode {:03o}, so other users can access it; run `chmod 600` on it",
                modes[0] & 0o777
            )));
        }
        Ok(seed)
    };
    read().map_err(|cause| KeyFileError { path: path.to_owned(), cause })
}
