//! A sync and its answer in the form in which a gateway carries them (U1).
//!
//! The answer omits the channel listings that the request names, which are most of a view. The requester puts them
//! back before it verifies the ledger's signature, so that signature still covers the complete list (U2).

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{AccountView, EncryptedReply, ListedChannel, Signed, SyncNonce, SyncRequest};
use crate::codec::{decode, encode, hash};
use crate::keys::{Identity, NodeKey};

/// A truncated hash of a listing. The request's nonce is its salt, so no peer can prepare a collision.
type ListingId = [u8; 6];

/// A [`SyncRequest`] that only the ledger can read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SealedRequest(EncryptedReply);

/// An [`AccountView`] that only the requester can read.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SealedAnswer(EncryptedReply);

/// The listings that the requester held when it sealed a request.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct KnownListings(Vec<Arc<ListedChannel>>);

/// The ids of a requester's [`KnownListings`], in their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownListingIds(Vec<ListingId>);

#[derive(Serialize, Deserialize)]
struct CompactView {
    /// The view with only the listings that the requester lacks.
    view: Signed<AccountView>,
    /// For each listing of the signed view, its index in the [`KnownListings`], or `None` for the next one in `view`.
    known_indices: Vec<Option<u16>>,
}

fn hash_listing(nonce: SyncNonce, listing: &ListedChannel) -> ListingId {
    hash("known-listing", &(nonce, listing)).truncate()
}

impl SealedRequest {
    /// Encrypts `request` for `ledger_key`, from a key that derives from the random `seed`. Returns `None` if
    /// `ledger_key` is not a valid key.
    pub(crate) fn seal(
        request: &Signed<SyncRequest>,
        listings: Vec<Arc<ListedChannel>>,
        ledger_key: &NodeKey,
        seed: &[u8; 32],
    ) -> Option<(Self, KnownListings)> {
        let ids = listings.iter().map(|listing| hash_listing(request.body.nonce, listing));
        let plaintext = encode(&(request, KnownListingIds(ids.collect())));
        // The sender's key is used once, so the salt may be constant.
        let encrypted =
            EncryptedReply::encrypt(&Identity::from_seed(seed), ledger_key, [0; 16], &plaintext)?;
        Some((Self(encrypted), KnownListings(listings)))
    }

    /// Decrypts the request with the identity of the `ledger`. The caller verifies the request's signature.
    pub fn open(&self, ledger: &Identity) -> Option<(Signed<SyncRequest>, KnownListingIds)> {
        decode(&self.0.decrypt(ledger)?).ok()
    }

    pub fn count_bytes(&self) -> usize {
        self.0.count_bytes()
    }
}

impl SealedAnswer {
    /// Encrypts `view` for its account, without the listings in `known_ids`. Returns `None` if the account is not a
    /// valid key.
    pub fn seal(
        ledger: &Identity,
        mut view: Signed<AccountView>,
        known_ids: &KnownListingIds,
    ) -> Option<Self> {
        let (account, nonce) = (view.body.account, view.body.nonce);
        let indices = BTreeMap::from_iter(known_ids.0.iter().zip(0..u16::MAX));
        let mut known_indices = Vec::new();
        view.body.channels.retain(|listing| {
            let index = indices.get(&hash_listing(nonce, listing)).copied();
            known_indices.push(index);
            index.is_none()
        });
        let plaintext = encode(&CompactView { view, known_indices });
        // Different plaintexts get different salts, and the secret nonce makes a salt unpredictable.
        let salt = hash("sealed-answer", &plaintext).truncate();
        EncryptedReply::encrypt(ledger, &account, salt, &plaintext).map(Self)
    }

    /// Returns the complete view, if `ledger_key` has encrypted it for `requester`. The caller verifies the view's
    /// signature and nonce.
    pub(crate) fn open(
        &self,
        requester: &Identity,
        ledger_key: &NodeKey,
        known: &KnownListings,
    ) -> Option<Signed<AccountView>> {
        (self.0.get_sender() == *ledger_key).then_some(())?;
        let CompactView { mut view, known_indices } = decode(&self.0.decrypt(requester)?).ok()?;
        let mut changed = std::mem::take(&mut view.body.channels).into_iter();
        let listings = known_indices.into_iter().map(|index| match index {
            Some(index) => known.0.get(usize::from(index)).map(|it| ListedChannel::clone(it)),
            None => changed.next(),
        });
        view.body.channels = listings.collect::<Option<_>>()?;
        Some(view)
    }

    pub fn count_bytes(&self) -> usize {
        self.0.count_bytes()
    }
}
