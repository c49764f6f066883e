//! Distinguishes the locks of a split payment, which share one condition (M1).

use meshpay_base::define_bytes;
use serde::{Serialize, Serializer};

use super::Lock;
use crate::terms::SecretHash;

define_bytes! {
    /// A random value that is equal on every hop of a lock, and unique among the locks with its condition.
    #[derive(Default)]
    LockSalt, 4
}
define_bytes! {
    /// Names a part: its hash, with the first bytes XORed with its salt. Between payer and payee, an unsplit
    /// attempt is named by its hash alone.
    AttemptId, 20
}

impl LockSalt {
    /// The salt of a funding lock, and of any lock of format 4 or earlier. It is the default.
    pub const NONE: Self = Self([0; 4]);

    /// Appends this salt to the key derivation `context`. [`Self::NONE`] leaves its encoding unchanged.
    pub(crate) fn append_to(self, context: &impl Serialize) -> impl Serialize {
        SaltedContext(context, self)
    }
}

struct SaltedContext<'a, T>(&'a T, LockSalt);

impl<T: Serialize> Serialize for SaltedContext<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self(context, LockSalt::NONE) => context.serialize(serializer),
            Self(context, salt) => (context, salt).serialize(serializer),
        }
    }
}

impl AttemptId {
    /// The id of the lock with `hash` and `salt`.
    pub fn new(SecretHash(mut bytes): SecretHash, salt: LockSalt) -> Self {
        bytes.iter_mut().zip(salt.0).for_each(|(byte, salt_byte)| *byte ^= salt_byte);
        Self(bytes)
    }

    /// The salt with which `hash` gives this id, if there is one.
    pub(crate) fn find_salt(self, hash: SecretHash) -> Option<LockSalt> {
        let salt = LockSalt(std::array::from_fn(|index| self.0[index] ^ hash.0[index]));
        (Self::new(hash, salt) == self).then_some(salt)
    }
}

impl From<SecretHash> for AttemptId {
    fn from(hash: SecretHash) -> Self {
        Self(hash.0)
    }
}

impl Lock {
    /// The id that this lock has if it is a part. Only its payer and payee know whether it is one.
    pub fn to_salted_id(&self) -> AttemptId {
        AttemptId::new(self.condition.hash, self.route.get_salt())
    }

    /// Whether `attempt` names this lock, as a part or as an unsplit attempt.
    pub(crate) fn has_id(&self, attempt: AttemptId) -> bool {
        attempt == self.to_salted_id() || attempt == self.condition.hash.into()
    }
}
