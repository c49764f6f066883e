//! Keeps the sender of a payload out of its packet's header.

use std::time::Duration;

use meshpay_base::{Address, Instant};
use meshpay_mesh::{Alias, Locator, PurgeToken};
use meshpay_protocol::NodeKey;
use meshpay_protocol::codec::{decode, encode};
use meshpay_protocol::envelope::{Pseudonym, Sealer};
use serde::{Deserialize, Serialize};

use crate::fifo_map::FifoMap;

/// After this long without use a pseudonym is replaced, so carriers cannot link two payments.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const PSEUDONYM_COUNT: usize = 256;

/// What a header would have said of the sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HiddenSource {
    pub address: Address,
    pub locator: Option<Locator>,
    /// See [`Alias::initial_hop_count`].
    pub initial_hop_count: u8,
}

#[derive(Debug, Default)]
pub(crate) struct Pseudonyms {
    /// This node's pseudonym toward each receiver, and its last use.
    own: FifoMap<Address, (Pseudonym, Alias, Instant), PSEUDONYM_COUNT>,
    /// Those of recent senders, by their alias.
    foreign: FifoMap<Address, Pseudonym, PSEUDONYM_COUNT>,
}

impl Pseudonyms {
    /// Encrypts `payload` for `receiver`, with the address and locator of the `sender` unless that stays
    /// anonymous. Returns `None` if `receiver` is not a valid key.
    pub fn wrap_payload(
        &mut self,
        now: Instant,
        sealer: &mut Sealer,
        receiver: &NodeKey,
        sender: Option<(Address, Option<Locator>)>,
        payload: &[u8],
    ) -> Option<(Alias, Vec<u8>)> {
        let address = receiver.to_address();
        let (mut pseudonym, alias) = match self.own.get(&address) {
            Some(&(pseudonym, alias, used_at)) if now - used_at < IDLE_TIMEOUT => {
                (pseudonym, alias)
            }
            _ => {
                let pseudonym = sealer.create_pseudonym(receiver)?;
                (pseudonym, Alias::new(pseudonym.to_alias(), sealer.draw_random()))
            }
        };
        let bytes = seal_payload(&mut pseudonym, sender, alias.initial_hop_count, payload);
        self.own.insert(address, (pseudonym, alias, now));
        Some((alias, bytes))
    }

    /// The inverse of [`wrap_payload`](Self::wrap_payload), for `bytes` from `alias`.
    pub fn unwrap_payload(
        &mut self,
        sealer: &Sealer,
        alias: Address,
        bytes: &[u8],
    ) -> Option<(Option<HiddenSource>, Vec<u8>)> {
        let (pseudonym, plaintext) =
            sealer.open_anonymous(self.foreign.get(&alias).copied(), bytes)?;
        self.foreign.insert(pseudonym.to_alias(), pseudonym);
        decode(&plaintext).ok()
    }

    /// The token that proves the delivery of `bytes`, sent to the node `other` or received from that alias.
    pub fn derive_token(&self, other: Address, bytes: &[u8]) -> Option<PurgeToken> {
        let pseudonym = self.own.get(&other).map(|it| &it.0).or(self.foreign.get(&other))?;
        pseudonym.derive_delivery_secret(bytes).map(PurgeToken)
    }

    /// Encrypts `payload` for the owner of `alias`, if that has written recently.
    pub fn wrap_reply(
        &self,
        sealer: &mut Sealer,
        alias: Address,
        payload: &[u8],
    ) -> Option<Vec<u8>> {
        Some(sealer.seal_reply(self.foreign.get(&alias)?, payload))
    }

    /// Decrypts the reply of `sender` to an anonymous payload.
    pub fn unwrap_reply(&self, sender: Address, bytes: &[u8]) -> Option<Vec<u8>> {
        self.own.get(&sender)?.0.open_reply(bytes)
    }
}

/// As [`Pseudonyms::wrap_payload`], under a given `pseudonym`.
pub(crate) fn seal_payload(
    pseudonym: &mut Pseudonym,
    sender: Option<(Address, Option<Locator>)>,
    initial_hop_count: u8,
    payload: &[u8],
) -> Vec<u8> {
    let source =
        sender.map(|(address, locator)| HiddenSource { address, locator, initial_hop_count });
    pseudonym.seal(&encode(&(source, payload)))
}
