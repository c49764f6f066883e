//! The tokens of the HTTP API that cannot spend. The node reads their file at each request, so a
//! revocation needs neither a running node nor a restart.
//!
//! A copy of the file may precede a revocation, so it holds no valid token.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use meshpay_protocol::ledger::ChannelList;
use serde::{Deserialize, Serialize};

use crate::files::{FileLock, read_bytes};
use crate::marked_file::{Content, MarkedFile};
use crate::{Home, HomeError};

const FILE_NAME: &str = "tokens.toml";
const MAX_TOKEN_COUNT: usize = 32;
const MAX_NAME_LENGTH: usize = 40;
const SECRET_BYTES: usize = 32;
/// How long an edit waits for that of another process.
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);

/// What a token may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenScope {
    /// Issue and cancel invoices, and read the sales.
    Till,
    /// Only read.
    Monitor,
}

/// A token with a scope.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScopedToken {
    pub name: String,
    pub scope: TokenScope,
    /// It has a fixed length, so that no edit of the file can leave an empty token.
    #[serde(with = "hex")]
    secret: [u8; SECRET_BYTES],
}

impl ScopedToken {
    /// Returns the text that a client sends or signs with.
    pub fn format_secret(&self) -> String {
        hex::encode(self.secret)
    }
}

/// Why a token was not created or revoked.
#[derive(Debug, thiserror::Error)]
pub enum TokenError {
    /// The name is empty or too long, or has another character.
    #[error("name is {0:?}; expected 1 to {MAX_NAME_LENGTH} ASCII letters, digits, `-` or `_`")]
    InvalidName(String),
    /// Another token has the name.
    #[error("a token is already named {0:?}; revoke it, or choose another name")]
    DuplicateName(String),
    /// No token has the name.
    #[error("no token is named {0:?}")]
    UnknownName(String),
    /// The file is full.
    #[error("the limit of {MAX_TOKEN_COUNT} tokens is reached; revoke one")]
    LimitReached,
    /// The running node is of format 5, and would take the new file for an invalid one.
    #[error("the running node is of an earlier release; restart it with this one first")]
    OutdatedNode,
    /// The file cannot be read or written.
    #[error(transparent)]
    Home(#[from] HomeError),
}

#[derive(Default, Serialize, Deserialize)]
struct Document {
    /// In place of a copy marker, format 5 has the [`read_file_id`] of the file that this was written to.
    #[serde(default, skip_serializing)]
    file_id: String,
    #[serde(default)]
    tokens: Vec<ScopedToken>,
}

/// Returns the inode number and birth time of the file at `path`.
fn read_file_id(path: &Path) -> io::Result<String> {
    let metadata = fs::metadata(path)?;
    let birth_time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{}-{}", metadata.ino(), birth_time.unwrap_or_default().as_nanos()))
}

/// The scoped tokens of one home.
#[derive(Clone, Debug)]
pub struct TokenFile {
    home: Home,
    file: MarkedFile,
}

impl TokenFile {
    /// Names the file without accessing it.
    pub fn new(home: &Home) -> Self {
        Self { home: home.clone(), file: MarkedFile::new(home, FILE_NAME, "tokens.witness-") }
    }

    /// Returns the valid tokens in the order of their creation.
    pub fn list_tokens(&self) -> Result<Vec<ScopedToken>, HomeError> {
        Ok(self.read_tokens()?.unwrap_or_default())
    }

    /// Returns whether the file is a copy, whose tokens are invalid.
    pub fn is_copy(&self) -> Result<bool, HomeError> {
        Ok(self.read_tokens()?.is_none())
    }

    /// Returns `None` if the file is a copy.
    fn read_tokens(&self) -> Result<Option<Vec<ScopedToken>>, HomeError> {
        let path = self.file.get_path();
        // Read first, since an edit by another process replaces the file.
        let file_id = read_file_id(path).ok();
        Ok(match self.file.read_content::<Document>()? {
            Content::Current(document) => Some(document.tokens),
            Content::Unmarked(document) if document.tokens.is_empty() => Some(Vec::new()),
            Content::Unmarked(document) => {
                (Some(document.file_id) == file_id).then_some(document.tokens)
            }
            Content::Copy => None,
        })
    }

    /// Adds a token with a random secret, durably.
    pub fn create_token(&self, name: String, scope: TokenScope) -> Result<ScopedToken, TokenError> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        if !(1..=MAX_NAME_LENGTH).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(TokenError::InvalidName(name));
        }
        self.edit_tokens(|tokens| {
            if tokens.iter().any(|token| token.name == name) {
                return Err(TokenError::DuplicateName(name));
            }
            if tokens.len() >= MAX_TOKEN_COUNT {
                return Err(TokenError::LimitReached);
            }
            let token = ScopedToken { name, scope, secret: rand::random() };
            tokens.push(token.clone());
            Ok(token)
        })
    }

    /// Removes a token durably.
    pub fn revoke_token(&self, name: &str) -> Result<(), TokenError> {
        self.edit_tokens(|tokens| {
            let index = tokens.iter().position(|token| token.name == name);
            tokens.remove(index.ok_or_else(|| TokenError::UnknownName(name.to_owned()))?);
            Ok(())
        })
    }

    fn edit_tokens<T>(
        &self,
        edit: impl FnOnce(&mut Vec<ScopedToken>) -> Result<T, TokenError>,
    ) -> Result<T, TokenError> {
        // A node of this release converts its channel list when it boots.
        let list_bytes = read_bytes(&self.home.get_channel_list_path());
        if list_bytes.is_ok_and(|bytes| !ChannelList::is_current_format(&bytes))
            && self.home.is_in_use()
        {
            return Err(TokenError::OutdatedNode);
        }
        let _lock = FileLock::acquire_beside(self.file.get_path(), LOCK_TIMEOUT)?;
        let mut tokens = self.list_tokens()?;
        let result = edit(&mut tokens)?;
        self.file.write_content(&Document { tokens, ..Document::default() })?;
        Ok(result)
    }
}
