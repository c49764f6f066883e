//! Keeps a restore from making a revoked `api.token` valid again.
//!
//! The user revokes that token by writing another. `api.history` lists the hashes of all tokens with which
//! the node has started, so it exposes an old `api.token`, and its copy marker exposes an old list.

use meshpay_protocol::codec::hash;
use meshpay_protocol::ledger::ChannelList;
use serde::{Deserialize, Serialize};

use crate::copy_marker::is_channel_list_copy;
use crate::files::read_bytes;
use crate::marked_file::{Content, MarkedFile};
use crate::{Home, HomeError};

#[derive(Default, Serialize, Deserialize)]
struct TokenHistory {
    /// Oldest first. All but the last are revoked.
    #[serde(default)]
    hashes: Vec<String>,
}

fn hash_token(token: &str) -> String {
    hex::encode(hash("api-token", token).0)
}

impl Home {
    /// Returns the bearer token for a start of the API. Replaces `api.token` with a random one if it is revoked,
    /// or if the home is a copy, which may precede a revocation. The caller holds the home's lock.
    pub fn load_token(&self) -> Result<String, HomeError> {
        let file = MarkedFile::new(self, "api.history", "api.witness-");
        let mut token = self.read_token()?;
        let (mut history, is_exposed) = match file.read_content::<TokenHistory>() {
            // A backup of format 5 has no such file, so the current one survives its restore.
            Ok(Content::Current(history)) => (history, is_channel_list_copy(self)),
            // A release without this file has served the page, so a browser may store its token at the API's address.
            Ok(Content::Unmarked(history)) => {
                let list = read_bytes(&self.get_channel_list_path());
                let is_upgrade = self.get_store_path().exists()
                    || list.is_ok_and(|bytes| !ChannelList::is_current_format(&bytes));
                (history, is_upgrade || is_channel_list_copy(self))
            }
            Ok(Content::Copy) | Err(HomeError::Invalid { .. }) => (TokenHistory::default(), true),
            Err(error) => return Err(error),
        };
        let index = history.hashes.iter().position(|it| *it == hash_token(&token));
        if index.is_some_and(|index| index + 1 == history.hashes.len()) {
            return Ok(token);
        }
        if is_exposed || index.is_some() {
            history.hashes.extend(index.is_none().then(|| hash_token(&token)));
            token = self.write_random_token()?;
            tracing::warn!(
                "api.token was restored, copied or used by an earlier release; it now holds a new token"
            );
        }
        history.hashes.push(hash_token(&token));
        // On a full disk the node must still tell its clients the cause. The next start repeats the write.
        if let Err(cause) = file.write_content(&history) {
            tracing::warn!(%cause, "cannot record the current api.token");
        }
        Ok(token)
    }
}
