//! What the originators of bindings, kiosk records and search replies sign.

use meshpay_base::Address;
use meshpay_protocol::codec::{Digest, hash};
use meshpay_protocol::{Identity, NodeKey, Signature};

use super::control::{Binding, KioskRecord, QueryId, VicinityRecord};
use crate::id::KioskId;
use crate::signature::verify_signature;

/// The signature of a record that is not signed yet.
pub const UNSIGNED: Signature = Signature([0; 64]);

impl Binding {
    #[cfg(feature = "interception")]
    pub fn sign(phone: &Identity, kiosk: KioskId, sequence: u32) -> Self {
        Self::sign_with_role(phone, kiosk, sequence, false)
    }

    pub fn sign_with_role(phone: &Identity, kiosk: KioskId, sequence: u32, is_leaf: bool) -> Self {
        let binding = Self { key: phone.key(), kiosk, sequence, is_leaf, signature: UNSIGNED };
        Self { signature: phone.sign(&binding.to_digest()), ..binding }
    }

    pub fn get_phone(&self) -> Address {
        self.key.to_address()
    }

    pub(crate) fn is_authentic(&self) -> bool {
        verify_signature(self.key, self.to_digest(), self.signature)
    }

    fn to_digest(self) -> Digest {
        hash("binding", &(self.kiosk, self.sequence, self.is_leaf))
    }
}

impl KioskRecord {
    pub fn sign(self, kiosk: &Identity) -> Self {
        Self { signature: kiosk.sign(&self.to_digest()), ..self }
    }

    pub(crate) fn is_signed_by(&self, key: NodeKey) -> bool {
        verify_signature(key, self.to_digest(), self.signature)
    }

    fn to_digest(&self) -> Digest {
        hash("kiosk-record", &(self.kiosk, self.sequence, self.boot, &self.edges))
    }
}

impl VicinityRecord {
    pub fn sign(self, kiosk: &Identity) -> Self {
        Self { signature: kiosk.sign(&self.to_digest()), ..self }
    }

    pub(crate) fn is_signed_by(&self, key: NodeKey) -> bool {
        verify_signature(key, self.to_digest(), self.signature)
    }

    fn to_digest(&self) -> Digest {
        hash(
            "vicinity-record",
            &(self.kiosk, self.boot, self.sequence, self.base_sequence, &self.edges),
        )
    }
}

impl QueryId {
    /// What the target of this query signs in its reply.
    pub fn to_digest(self) -> Digest {
        hash("search-reply", &self)
    }
}
