//! Stores the secrets that the payee cannot take yet, since their payer may not return (P12, L8).

use meshpay_base::Address;
use minicbor::{Decode, Encode};

use super::{Payee, PaymentKey};
use crate::engine::{Defect, Scope};
use crate::lock::{ChannelId, LockReference};
use crate::message::PartSet;
use crate::store::{Key, StoreError};
use crate::terms::Secret;

/// The most secrets that one boot stores without a lock of their payment, since anyone can send those.
const MAX_UNMATCHED_SECRET_COUNT: usize = 256;

/// A payer's commit.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub(super) enum DeferredSecrets {
    #[n(0)]
    Whole {
        #[n(0)]
        secret: Secret,
        #[n(1)]
        last_hop: Address,
    },
    #[n(1)]
    Parts(#[n(0)] Box<PartSet>),
}

impl DeferredSecrets {
    fn has_receipt(&self) -> bool {
        matches!(self, Self::Parts(set) if set.receipt.is_some())
    }
}

impl Payee {
    /// Whether a list or a ledger request of an earlier boot may still release the lock at `reference`
    /// (P12), or the ledger lacks the full consent that makes it honour the lock (L8).
    pub(super) fn must_defer_secret(
        &self,
        scope: &mut Scope<'_>,
        reference: LockReference,
    ) -> bool {
        let channel = &scope.channels[reference.channel];
        let is_recovered = self.locks[&reference].phase.get_timeout().is_none();
        let defects = [Defect::NoLedgerFence, Defect::FileAfterRelease];
        let skips_fence =
            channel.is_frozen() && defects.iter().any(|it| scope.services.config.has_defect(*it));
        is_recovered && channel.needs_fence && !skips_fence
            || !scope.channels.check_enforceable(reference.channel)
    }

    /// Stops the timeouts of `locks`, all of one commit, if it waits only for a consent (L8). A commit that
    /// waits for a fence may do so until the claim expiry, so its new locks still time out.
    pub(super) fn suspend_timeouts(&mut self, locks: &[LockReference]) {
        if locks.iter().all(|it| self.locks[it].phase.get_timeout().is_some()) {
            locks.iter().for_each(|reference| self.timeouts.set(*reference, None));
        }
    }

    /// Stores the `secrets` of payment `key`, unless they are a repeat or lack a receipt that is stored.
    pub(super) fn defer_secrets(
        &mut self,
        scope: &mut Scope<'_>,
        key: PaymentKey,
        secrets: &DeferredSecrets,
    ) -> Result<(), StoreError> {
        let record_key = Key::DeferredSecrets(key.0, key.1);
        let stored = scope.load::<DeferredSecrets>(record_key)?;
        if stored.is_some_and(|it| it == *secrets || it.has_receipt() && !secrets.has_receipt()) {
            return Ok(());
        }
        let is_unmatched = self.iter_locks(key).next().is_none();
        if !is_unmatched || self.unmatched_secret_count < MAX_UNMATCHED_SECRET_COUNT {
            self.unmatched_secret_count += usize::from(is_unmatched);
            scope.services.outbox.put(record_key, secrets);
        }
        Ok(())
    }

    /// Takes the secrets, and sends the accepts, that waited for the fence or the freeze of channel `id`.
    pub fn handle_deferred_secrets(
        &mut self,
        scope: &mut Scope<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let terms = self.list_locks_on(id).into_iter().map(|it| &self.locks[&it].terms);
        for key in Vec::from_iter(terms.map(|it| (it.payer, it.payment_id))) {
            let record_key = Key::DeferredSecrets(key.0, key.1);
            let Some(secrets) = scope.load(record_key)? else { continue };
            scope.services.outbox.delete(record_key);
            let timeouts = self.iter_locks(key).map(|(it, lock)| (it, lock.phase.get_timeout()));
            for (reference, timeout) in Vec::from_iter(timeouts) {
                self.timeouts.set(reference, timeout);
            }
            match secrets {
                DeferredSecrets::Whole { secret, last_hop } => {
                    self.handle_secret(scope, key, secret, last_hop)?
                }
                DeferredSecrets::Parts(set) => self.handle_secrets(scope, key, *set)?,
            }
        }
        self.settle_proven_parts(scope)?;
        self.accept_fenced_parts(scope, id);
        Ok(())
    }
}
