//! Derived payment ids, and those of the retries of a failed payment, which their payee can relate to each other (S11).

use sha2::{Digest, Sha256};

use crate::keys::NodeKey;
use crate::terms::PaymentId;

/// A retry's id keeps this many bytes of the first id. The marker and the retry's number follow.
const PREFIX_BYTES: usize = 8;
/// Arbitrary, and long enough that no counter or random id has it.
const MARKER: [u8; 6] = [0xd3, 0x7e, 0x51, 0xa9, 0xc4, 0x86];

impl PaymentId {
    /// The id of the payment to `payee` for `subject`. Only release 0.2 paid with a `failure_count` above zero.
    pub fn derive(purpose: &str, payee: NodeKey, failure_count: u64, subject: &str) -> Self {
        let digest =
            Sha256::digest(format!("meshpay {purpose}\n{payee}\n{failure_count}\n{subject}"));
        Self(*digest.first_chunk().expect("a digest has 32 bytes"))
    }

    /// The id of the payment that replaces this one after `failure_count` failures.
    pub fn to_retry(mut self, failure_count: u16) -> Self {
        self.0[PREFIX_BYTES..]
            .copy_from_slice(&[&MARKER[..], &failure_count.to_be_bytes()].concat());
        self
    }

    pub(crate) fn is_retry(self) -> bool {
        self.0[PREFIX_BYTES..].starts_with(&MARKER)
    }

    /// The lowest and the highest id that a payment of this one's series can have.
    pub(crate) fn get_series_bounds(mut self) -> [Self; 2] {
        [0, u8::MAX].map(|byte| {
            self.0[PREFIX_BYTES..].fill(byte);
            self
        })
    }

    /// The id that stands for a payment and all its retries.
    pub(crate) fn to_series(self) -> Self {
        self.to_retry(0)
    }
}
