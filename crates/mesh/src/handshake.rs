//! The key agreement of one link, and the tags of its frames.
//!
//! Each end sends its key and a nonce. The link's keys derive from the two nonces and the X25519
//! secret of the two static keys, and each end proves that it holds them. From then on every frame
//! ends with a SipHash-2-4 tag, so a node that has only relayed the handshake cannot acknowledge one.

use meshpay_protocol::Identity;
use meshpay_protocol::codec::hash;
use siphasher::sip::SipHasher24;

use crate::signature::PublicIdentity;

/// A forgery can be tried only online, one frame at a time, and gains one frame.
pub(crate) const FRAME_TAG_BYTES: usize = 4;

pub type Nonce = [u8; 8];

/// How far a neighbor has proven the address in its hello.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Authentication {
    /// Nothing is routed to the neighbor until its proof arrives.
    Distrusted,
    /// Nothing has depended on the address yet.
    Claimed,
    /// The proof is requested, and not overdue.
    Challenged,
    /// The neighbor holds the key, but no credential of this node's ledger.
    Uncertified,
    Certified,
}

impl Authentication {
    pub fn is_proven(self) -> bool {
        self >= Self::Uncertified
    }
}

/// The keys of one session of a link.
#[derive(Debug)]
pub(crate) struct LinkKeys {
    pub neighbor: PublicIdentity,
    sending: SipHasher24,
    receiving: SipHasher24,
}

impl LinkKeys {
    /// Returns `None` if the key of `neighbor` is invalid.
    pub fn derive(
        (identity, own_nonce): (&Identity, Nonce),
        (neighbor, nonce): (PublicIdentity, Nonce),
    ) -> Option<Self> {
        let is_first = identity.key() < neighbor.key;
        let nonces = if is_first { [own_nonce, nonce] } else { [nonce, own_nonce] };
        let secret = identity.derive_link_secret(&neighbor.key, &hash("link-keys", &nonces))?;
        let [sending, receiving] = [is_first, !is_first]
            .map(|half| SipHasher24::new_with_key(&secret.as_chunks().0[usize::from(half)]));
        Some(Self { neighbor, sending, receiving })
    }

    /// The tag of the empty string, which is no frame.
    pub fn compute_proof(&self) -> [u8; 8] {
        self.sending.hash(&[]).to_le_bytes()
    }

    pub fn is_valid_proof(&self, proof: [u8; 8]) -> bool {
        self.receiving.hash(&[]) == u64::from_le_bytes(proof)
    }

    pub fn append_tag(&self, frame: &mut Vec<u8>) {
        frame.extend((self.sending.hash(frame) as u32).to_le_bytes());
    }

    /// `frame` without its tag, if it has a valid one.
    pub fn strip_tag<'a>(&self, frame: &'a [u8]) -> Option<&'a [u8]> {
        let (body, tag) = frame.split_last_chunk::<FRAME_TAG_BYTES>()?;
        (self.receiving.hash(body) as u32 == u32::from_le_bytes(*tag)).then_some(body)
    }
}
