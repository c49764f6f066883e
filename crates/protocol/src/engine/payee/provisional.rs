//! Takes a commit that arrives within the margin of its claim expiry, by showing its proofs only to the
//! ledger. Any other node could keep the receipt while the lock expires (L5).

use super::deferred::DeferredSecrets;
use super::records::close_refunded_record;
use super::{IncomingRecord, Payee, PaymentKey, Phase, load_record, store_record};
use crate::codec::{decode, encode};
use crate::engine::{Effect, Scope};
use crate::keys::NodeKey;
use crate::ledger::Action;
use crate::lock::LockReference;
use crate::message::{CommittedPart, PartSet};
use crate::store::{Key, StoreError};
use crate::terms::{PaymentId, Proof, Secret};

impl Payee {
    /// Signs the proofs of the accepted `locks`, which make up the payment `key`, once all are pending at
    /// the ledger. They stay accepted until its outcome shows them paid or refunded.
    pub(super) fn sign_provisional_proofs(
        &mut self,
        scope: &mut Scope<'_>,
        key: PaymentKey,
        locks: &[(LockReference, Secret)],
    ) -> Result<(), StoreError> {
        let terms = self.locks[&locks[0].0].terms.clone();
        if self.invoices.check_commit(scope, &terms)?.is_some()
            || load_record(scope, key)?.is_some_and(|it| !it.is_provisional())
        {
            return Ok(());
        }
        // The proofs are in memory only. A boot or a close signs them from the stored secrets (P12).
        let parts = Vec::from_iter(locks.iter().map(|&(reference, secret)| CommittedPart {
            secret,
            last_hop: scope.channels[reference.channel].peer_address,
            salt: self.locks[&reference].lock.route.get_salt(),
        }));
        let deferred = match self.locks[&locks[0].0].part {
            Some(_) => DeferredSecrets::Parts(Box::new(PartSet { parts, receipt: None })),
            None => DeferredSecrets::Whole { secret: parts[0].secret, last_hop: parts[0].last_hop },
        };
        self.defer_secrets(scope, key, &deferred)?;
        if locks.iter().any(|(it, _)| !scope.channels[it.channel].is_closed())
            || self.provisional_proofs.contains_key(&key)
        {
            return Ok(());
        }
        // The ledger may pay from now on, so nothing else may pay the invoice, the payment or its series.
        self.invoices.take(scope, &terms)?;
        store_record(scope, key, &IncomingRecord::Parts(Vec::new()));
        let proofs = locks.iter().map(|&(reference, secret)| {
            let tracked = &self.locks[&reference];
            let receipt = tracked.sign_receipt(scope, reference.channel);
            scope.services.trace_secret(key, tracked.lock.to_salted_id());
            (reference, Proof { secret, receipt: receipt.signature })
        });
        self.provisional_proofs.insert(key, proofs.collect());
        scope.services.outbox.push(Effect::LedgerSyncNeeded);
        Ok(())
    }

    /// Deletes the stored secrets of payment `key` once it is decided and has no lock pending at the ledger.
    /// `is_refunded` is the outcome of the lock that has just ended. A paid one ends a provisional record.
    pub(super) fn finish_provisional_payment(
        &self,
        scope: &mut Scope<'_>,
        key: PaymentKey,
        is_refunded: bool,
    ) -> Result<(), StoreError> {
        if self.iter_locks(key).any(|(it, _)| scope.channels[it.channel].is_closed()) {
            return Ok(());
        }
        match load_record(scope, key)? {
            Some(record) if record.is_provisional() && is_refunded => {
                close_refunded_record(scope, key)?
            }
            Some(IncomingRecord::Paid(_)) if self.iter_locks(key).next().is_none() => {}
            _ => return Ok(()),
        }
        let record_key = Key::DeferredSecrets(key.0, key.1);
        if scope.load::<DeferredSecrets>(record_key)?.is_some() {
            scope.services.outbox.delete(record_key);
        }
        Ok(())
    }

    /// Finishes at a boot the payments whose refund reached the channel list, but not the store.
    pub fn recover_provisional_payments(&self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        let [start, end] = [0, u8::MAX]
            .map(|byte| encode(&Key::DeferredSecrets(NodeKey([byte; 32]), PaymentId([byte; 16]))));
        let records = scope.store.scan_backward(&start, &end, usize::MAX)?;
        let keys = records.iter().filter_map(|it| decode::<(u8, NodeKey, PaymentId)>(&it.0).ok());
        for (_, payer, id) in keys {
            let locks = match scope.load(Key::DeferredSecrets(payer, id))? {
                Some(DeferredSecrets::Whole { secret, last_hop }) => {
                    vec![(secret.to_hash().into(), last_hop)]
                }
                Some(DeferredSecrets::Parts(set)) => {
                    Vec::from_iter(set.parts.iter().map(|part| (part.to_id(), part.last_hop)))
                }
                None => continue,
            };
            if locks
                .iter()
                .all(|(attempt, last_hop)| Self::is_lock_refunded(scope, *attempt, *last_hop))
            {
                self.finish_provisional_payment(scope, (payer, id), true)?;
            }
        }
        Ok(())
    }

    /// The settlement of each payment with provisional proofs whose locks are all still accepted.
    pub fn iter_filings(&self) -> impl Iterator<Item = Action> {
        let is_accepted = |(reference, _): &(LockReference, Proof)| {
            self.locks.get(reference).is_some_and(|it| matches!(it.phase, Phase::Accepted { .. }))
        };
        let sets = self.provisional_proofs.values().filter(move |it| it.iter().all(is_accepted));
        sets.map(|proofs| Action::SettleAll { proofs: proofs.clone() })
    }
}
