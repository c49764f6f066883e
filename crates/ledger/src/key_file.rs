//! The ledger's private key: `ledger.key` in its data directory, readable by its owner only.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use meshpay_protocol::Identity;

const FILE_NAME: &str = "ledger.key";
/// Names the format and its version. The seed follows in hexadecimal.
const PREFIX: &str = "meshpay-ledger-key-1:";

/// Why the key file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct KeyFileError {
    pub path: PathBuf,
    pub cause: io::Error,
}

/// Creates `data_directory` and a key file with `seed`. It never replaces a key file.
pub fn create(data_directory: &Path, seed: &[u8; 32]) -> Result<Identity, KeyFileError> {
    let path = data_directory.join(FILE_NAME);
    let write = || {
        std::fs::create_dir_all(data_directory)?;
        // A temporary file has mode 0600.
        let mut file = tempfile::NamedTempFile::new_in(data_directory)?;
        writeln!(file, "{PREFIX}{}", hex::encode(seed))?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path)?;
        std::fs::File::open(data_directory)?.sync_all()
    };
    write().map(|()| Identity::from_seed(seed)).map_err(|cause| KeyFileError { path, cause })
}

/// Reads the key file in `data_directory`.
pub fn load(data_directory: &Path) -> Result<Identity, KeyFileError> {
    let path = data_directory.join(FILE_NAME);
    let read = || {
        let text = std::fs::read_to_string(&path)?;
        let mut seed = [0; 32];
        let digits = text.trim_end().strip_prefix(PREFIX).unwrap_or_default();
        hex::decode_to_slice(digits, &mut seed).map_err(|_| {
            let message = format!("expected `{PREFIX}` and 64 hexadecimal digits");
            io::Error::new(io::ErrorKind::InvalidData, message)
        })?;
        Ok(Identity::from_seed(&seed))
    };
    read().map_err(|cause| KeyFileError { path, cause })
}
