//! The files of one wallet. The identity key, the channel list and the API token are outside the
//! data directory, so that they survive its loss (S7).

use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use meshpay_node::PowerMode;
use meshpay_protocol::Identity;
use meshpay_protocol::ledger::ChannelList;
use meshpay_protocol::text::PayeeName;
use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use zeroize::Zeroizing;

use crate::files::{
    LOCK_FILE, create_private_directory, lock_home, read_bytes, read_optional_text,
    read_optional_value, read_text, replace_file, write_durably,
};
use crate::list_owner::{has_other_owner, names_owner};
use crate::model::get_variant_name;
use crate::{Config, key_file};

const KEY_FILE: &str = "identity.key";
const TOKEN_FILE: &str = "api.token";
const API_ADDRESS_FILE: &str = "api.address";
const API_PORT_FILE: &str = "api.port";
const CLOCK_OFFSET_FILE: &str = "clock.offset";
const POWER_MODE_FILE: &str = "power.mode";
const NAME_FILE: &str = "name.txt";
const KEY_REMEDY: &str = "Put back a copy of identity.key, or move it away and run `meshpay restore` with the recovery phrase";

/// The secret from which a node derives all of its keys.
pub type Seed = Zeroizing<[u8; 32]>;

/// Why a home directory cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum HomeError {
    /// The directory has no identity key.
    #[error("{} holds no wallet: run `meshpay init`, or pass --home", .0.display())]
    NotInitialized(PathBuf),
    /// The directory has an identity key, which is never overwritten.
    #[error("{} already holds a wallet: pass another --home", .0.display())]
    AlreadyInitialized(PathBuf),
    /// Another process has locked the directory.
    #[error("{} is in use by another meshpay process", .0.display())]
    InUse(PathBuf),
    /// Other users can access a secret file.
    #[error("{0} has mode {1:03o}, so other users can access it: run `chmod 600 {0}`")]
    NotPrivate(String, u32),
    /// A file has invalid content.
    #[error("{}: {cause}", path.display())]
    Invalid { path: PathBuf, cause: String },
    /// The file system refused an operation.
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
}

impl HomeError {
    pub(crate) fn wrap_io(path: &Path) -> impl FnOnce(io::Error) -> Self + '_ {
        move |cause| Self::Io { path: path.to_owned(), cause }
    }

    pub(crate) fn wrap_invalid<E: ToString>(path: &Path) -> impl FnOnce(E) -> Self + '_ {
        move |cause| Self::Invalid { path: path.to_owned(), cause: cause.to_string() }
    }
}

/// The directory of one wallet.
#[derive(Clone, Debug)]
pub struct Home {
    directory: PathBuf,
}

impl Home {
    /// Names a home directory without accessing it.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into() }
    }

    /// Returns the home directory.
    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the directory of the store.
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join("data")
    }

    /// Returns the path of the store's file.
    pub fn get_store_path(&self) -> PathBuf {
        self.get_data_directory().join("store.redb")
    }

    /// Returns the path of the channel list.
    pub fn get_channel_list_path(&self) -> PathBuf {
        self.directory.join("channels.bin")
    }

    /// Returns the path of the configuration file.
    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join("config.toml")
    }

    /// Returns the path of the file that a node writes once its API is ready.
    pub fn get_api_address_path(&self) -> PathBuf {
        self.directory.join(API_ADDRESS_FILE)
    }

    /// Returns whether the home has an identity key.
    pub fn is_initialized(&self) -> bool {
        self.directory.join(KEY_FILE).exists()
    }

    /// Creates the directory with a configuration, a random API token and the identity key.
    pub fn initialize(&self, seed: &[u8; 32], config: &Config) -> Result<(), HomeError> {
        self.restore(seed, config, &ChannelList::default())
    }

    /// Like [`initialize`](Self::initialize), with the channels that the key already has. The key
    /// is written last, so an interrupted call leaves no wallet and can be repeated.
    pub fn restore(
        &self,
        seed: &[u8; 32],
        config: &Config,
        channel_list: &ChannelList,
    ) -> Result<(), HomeError> {
        config.validate().map_err(HomeError::wrap_invalid(&self.get_config_path()))?;
        create_private_directory(&self.directory)?;
        let lock = lock_home(&self.directory);
        if self.is_initialized() {
            return Err(HomeError::AlreadyInitialized(self.directory.clone()));
        }
        let _lock = lock?;
        self.preserve_leftover_files()?;
        self.write_config(config)?;
        self.write_first_channel_list(channel_list)?;
        self.write_random_token()?;
        write_durably(&self.directory.join(KEY_FILE), key_file::encode_key_file(seed).as_bytes())
    }

    /// Creates the directory of a wallet whose key and configuration its host keeps.
    pub fn create_without_key(&self, channel_list: &ChannelList) -> Result<(), HomeError> {
        create_private_directory(&self.directory)?;
        let _lock = lock_home(&self.directory)?;
        if self.is_initialized()
            || self.get_channel_list_path().exists()
            || self.get_store_path().exists()
        {
            return Err(HomeError::AlreadyInitialized(self.directory.clone()));
        }
        self.write_first_channel_list(channel_list)
    }

    /// A list that the ledger has provisioned gets no copy marker, since its home moves to its device.
    fn write_first_channel_list(&self, channel_list: &ChannelList) -> Result<(), HomeError> {
        if names_owner(channel_list) {
            self.write_channel_list(channel_list)
        } else {
            self.write_marked_channel_list(channel_list)
        }
    }

    /// Replaces the bearer token of the API, durably, and returns it.
    pub(crate) fn write_random_token(&self) -> Result<String, HomeError> {
        let token = hex::encode(rand::random::<[u8; 32]>());
        write_durably(&self.get_token_path(), format!("{token}\n").as_bytes())?;
        Ok(token)
    }

    /// Renames the files of a wallet that has lost its key to the first free `NAME.old-N`.
    fn preserve_leftover_files(&self) -> Result<(), HomeError> {
        for path in [self.get_config_path(), self.get_channel_list_path()] {
            let mut new_paths =
                (1..).map(|index| path.with_added_extension(format!("old-{index}")));
            if let Some(new_path) = new_paths.find(|it| !it.exists()).filter(|_| path.exists()) {
                fs::rename(&path, new_path).map_err(HomeError::wrap_io(&path))?;
            }
        }
        Ok(())
    }

    /// Replaces the channel list, durably. The home may be copied to its device until it boots.
    pub fn write_channel_list(&self, channel_list: &ChannelList) -> Result<(), HomeError> {
        write_durably(&self.get_channel_list_path(), &channel_list.encode())
    }

    /// Reads the identity key, and fails if it is damaged.
    pub fn read_seed(&self) -> Result<Seed, HomeError> {
        let path = self.directory.join(KEY_FILE);
        let text = self.read_secret(&path)?;
        let report = |cause| HomeError::wrap_invalid(&path)(format!("{cause}. {KEY_REMEDY}"));
        let seed = key_file::decode_key_file(&text)
            .ok_or_else(|| report("the file is damaged, or is not a key file of version 1 or 2"))?;
        // An unreadable channel list does not block the key. The node reports it at its start.
        if key_file::is_version_1(&text)
            && let Ok(list) = read_channel_list(&self.get_channel_list_path())
            && has_other_owner(&list, Identity::from_seed(&seed).key())
        {
            return Err(report("the file is damaged, or channels.bin belongs to another identity"));
        }
        Ok(seed)
    }

    /// Whether damage to the key could go unnoticed: its file has no checksum, and the channel list
    /// names no key.
    pub fn is_key_unverified(&self) -> Result<bool, HomeError> {
        let text = self.read_secret(&self.directory.join(KEY_FILE))?;
        let list = read_channel_list(&self.get_channel_list_path());
        Ok(key_file::is_version_1(&text) && !list.is_ok_and(|list| names_owner(&list)))
    }

    /// Rewrites a key file of version 1 in the current format. Call it once the store has confirmed the key.
    pub(crate) fn upgrade_key_file(&self) -> Result<(), HomeError> {
        let path = self.directory.join(KEY_FILE);
        if !self.is_initialized() || !key_file::is_version_1(&self.read_secret(&path)?) {
            return Ok(());
        }
        // A key behind a symbolic link stays on its own device.
        let target = path.canonicalize().map_err(HomeError::wrap_io(&path))?;
        write_durably(&target, key_file::encode_key_file(&*self.read_seed()?).as_bytes())
    }

    /// Reads the name that the wallet puts on its invoices and its address.
    pub fn read_name(&self) -> Result<Option<PayeeName>, HomeError> {
        let path = self.directory.join(NAME_FILE);
        let text = read_optional_text(&path)?.filter(|text| !text.trim().is_empty());
        text.map(|text| text.parse()).transpose().map_err(HomeError::wrap_invalid(&path))
    }

    pub(crate) fn write_name(&self, name: Option<&PayeeName>) -> Result<(), HomeError> {
        let line = format!("{}\n", name.map_or("", PayeeName::as_str));
        write_durably(&self.directory.join(NAME_FILE), line.as_bytes())
    }

    /// The file with the bearer token of the API.
    pub fn get_token_path(&self) -> PathBuf {
        self.directory.join(TOKEN_FILE)
    }

    /// Reads the bearer token of the API.
    pub fn read_token(&self) -> Result<String, HomeError> {
        let path = self.get_token_path();
        let token = self.read_secret(&path)?.trim().to_owned();
        if token.len() < 32 || !token.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
            let cause = "expected a token of at least 32 ASCII letters and digits";
            return Err(HomeError::wrap_invalid(&path)(cause));
        }
        Ok(token)
    }

    fn read_secret(&self, path: &Path) -> Result<Zeroizing<String>, HomeError> {
        self.require_initialized()?;
        let mode = fs::metadata(path).map_err(HomeError::wrap_io(path))?.permissions().mode();
        if mode & 0o077 != 0 {
            return Err(HomeError::NotPrivate(path.display().to_string(), mode & 0o777));
        }
        read_text(path).map(Zeroizing::new)
    }

    /// Fails if the home has no identity key.
    pub fn require_initialized(&self) -> Result<(), HomeError> {
        let path = self.directory.join(KEY_FILE);
        let exists = path.try_exists().map_err(HomeError::wrap_io(&path))?;
        exists.then_some(()).ok_or_else(|| HomeError::NotInitialized(self.directory.clone()))
    }

    /// Reads and validates the configuration.
    pub fn read_config(&self) -> Result<Config, HomeError> {
        self.require_initialized()?;
        let path = self.get_config_path();
        read_text(&path)?.parse().map_err(HomeError::wrap_invalid(&path))
    }

    /// Replaces the configuration. A running node reads it at its next start.
    pub fn write_config(&self, config: &Config) -> Result<(), HomeError> {
        let path = self.get_config_path();
        let text = toml::to_string(config).map_err(HomeError::wrap_invalid(&path))?;
        write_durably(
            &path,
            format!("# Reference: docs/reference/node.md of meshpay.\n{text}").as_bytes(),
        )
    }

    /// Returns the API address of the running node, if there is one and it is ready. After a crash it
    /// can be stale, and another process can have its port.
    pub fn find_api_address(&self) -> Result<Option<SocketAddr>, HomeError> {
        if self.is_in_use() { read_optional_value(&self.get_api_address_path()) } else { Ok(None) }
    }

    /// Returns where a running node listens that has not written its address, as on a full disk.
    pub fn predict_api_address(&self) -> Option<SocketAddr> {
        let mut address = self.is_in_use().then(|| self.read_config())?.ok()?.api_listen;
        if address.port() == 0 {
            address.set_port(self.read_api_port().ok()??);
        }
        Some(address)
    }

    /// Tells clients where the API listens.
    pub fn write_api_address(&self, address: SocketAddr) -> Result<(), HomeError> {
        replace_file(&self.get_api_address_path(), format!("{address}\n").as_bytes(), false)
    }

    /// Tells clients that no API listens.
    pub fn remove_api_address(&self) -> Result<(), HomeError> {
        let path = self.get_api_address_path();
        match fs::remove_file(&path) {
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => {
                Err(HomeError::Io { path, cause })
            }
            _ => Ok(()),
        }
    }

    /// Returns the port that the API had at the last start, if the configuration names none.
    pub fn read_api_port(&self) -> Result<Option<u16>, HomeError> {
        read_optional_value(&self.directory.join(API_PORT_FILE))
    }

    /// Stores the API's port for the next start, durably.
    pub fn write_api_port(&self, port: u16) -> Result<(), HomeError> {
        write_durably(&self.directory.join(API_PORT_FILE), format!("{port}\n").as_bytes())
    }

    /// Whether a process holds the lock of this home.
    pub fn is_in_use(&self) -> bool {
        let file = File::open(self.directory.join(LOCK_FILE));
        file.or_else(|_| File::open(&self.directory)).is_ok_and(|file| {
            flock(file, FlockOperation::NonBlockingLockShared) == Err(Errno::WOULDBLOCK)
        })
    }

    /// Sets the seconds that the node adds to the system's wall clock. The node reads the value at
    /// its start and on SIGHUP.
    pub fn write_clock_offset(&self, offset_s: i64) -> Result<(), HomeError> {
        replace_file(
            &self.directory.join(CLOCK_OFFSET_FILE),
            format!("{offset_s}\n").as_bytes(),
            false,
        )
    }

    /// Stores the user's choice, which overrides `power.mode` in the configuration.
    pub(crate) fn write_power_mode(&self, mode: PowerMode) -> Result<(), HomeError> {
        let line = format!("{}\n", get_variant_name(mode));
        write_durably(&self.directory.join(POWER_MODE_FILE), line.as_bytes())
    }

    pub(crate) fn read_power_mode(&self) -> Result<Option<PowerMode>, HomeError> {
        let path = self.directory.join(POWER_MODE_FILE);
        let name = read_optional_value::<String>(&path)?;
        let mode = name.map(|name| serde_json::from_value(name.into())).transpose();
        mode.map_err(HomeError::wrap_invalid(&path))
    }

    /// Returns the seconds that the node adds to the system's wall clock.
    pub fn read_clock_offset(&self) -> Result<i64, HomeError> {
        Ok(read_optional_value(&self.directory.join(CLOCK_OFFSET_FILE))?.unwrap_or(0))
    }
}

/// Reads a channel list: a home's own, or a copy of it.
pub fn read_channel_list(path: &Path) -> Result<ChannelList, HomeError> {
    ChannelList::decode(&read_bytes(path)?).map_err(HomeError::wrap_invalid(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secrets_are_private_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let home = Home::new(directory.path().join("wallet"));
        home.initialize(&[1; 32], &Config::default()).unwrap();
        let error = home.initialize(&[2; 32], &Config::default()).unwrap_err();
        assert!(matches!(error, HomeError::AlreadyInitialized(_)));
        assert_eq!(*home.read_seed().unwrap(), [1; 32]);
        for (name, expected_mode) in [(".", 0o700), (KEY_FILE, 0o600), (TOKEN_FILE, 0o600)] {
            let mode = fs::metadata(home.directory.join(name)).unwrap().permissions().mode();
            assert_eq!(mode & 0o777, expected_mode, "{name}");
        }
        fs::set_permissions(home.directory.join(KEY_FILE), fs::Permissions::from_mode(0o644))
            .unwrap();
        assert!(matches!(home.read_seed(), Err(HomeError::NotPrivate(_, 0o644))));
    }

    #[test]
    fn initialization_keeps_the_files_of_a_wallet_without_a_key() {
        let directory = tempfile::tempdir().unwrap();
        let home = Home::new(directory.path());
        for content in ["first", "second"] {
            fs::write(home.get_channel_list_path(), content).unwrap();
            home.initialize(&[1; 32], &Config::default()).unwrap();
            fs::remove_file(directory.path().join(KEY_FILE)).unwrap();
        }
        let read_file = |name| read_text(&directory.path().join(name)).unwrap();
        assert_eq!(
            ["channels.bin.old-1", "channels.bin.old-2"].map(read_file),
            ["first", "second"]
        );
    }
}
