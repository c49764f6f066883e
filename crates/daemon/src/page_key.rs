//! The secrets of the owner's page. `page/origin.js` is the page's implementation.
//!
//! A browser trusts any server at an address, and another user can take the address of a stopped node. So each
//! process serves the owner's page at a new address, with a token that is valid only there. An open page holds
//! the [`PageKey`] in its memory alone, and follows a restarted node with it.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::signature::compute_mac;

/// Answers a challenge with the [`PageLocation`]. It needs no token.
pub(crate) const LOCATION_PATH: &str = "/page/location";

pub(crate) type Challenge = [u8; 16];

/// Where one process of a node serves the owner's page.
#[derive(Serialize, Deserialize)]
pub(crate) struct PageLocation {
    pub address: SocketAddr,
    /// The nonce of that process.
    pub nonce: String,
    pub proof: String,
}

/// Derives the page's token for every process of one wallet.
#[derive(Clone, Serialize)]
pub(crate) struct PageKey(String);

impl PageKey {
    pub fn derive(owner_token: &str) -> Self {
        Self(compute_mac(owner_token, &["page-key"]))
    }

    pub fn derive_token(&self, address: SocketAddr, nonce: &str) -> String {
        compute_mac(&self.0, &["token", &address.to_string(), nonce])
    }

    /// `challenge` is bytes and not text: a line feed in it would shift the fields of the MAC.
    pub fn compute_proof(&self, challenge: Challenge, address: SocketAddr, nonce: &str) -> String {
        compute_mac(&self.0, &["location", &address.to_string(), nonce, &hex::encode(challenge)])
    }
}
