//! The proofs of saved payments with a first hop that has not settled. If a relay or the payee of a split
//! payment loses its disk, the payer may hold the only other copy (L3, M3).

use std::collections::BTreeSet;

use meshpay_base::Timestamp;
use minicbor::{Decode, Encode};

use super::Payer;
use super::parts::{CommittedLock, load_parts};
use crate::engine::ledger_actions::is_backup_filing_due;
use crate::engine::outbox::Outbox;
use crate::engine::{Defect, Scope, Services};
use crate::ledger::Action;
use crate::limits::CLAIM_PERIOD;
use crate::lock::Lock;
use crate::message::CompactReceipt;
use crate::store::{Key, Store, StoreError};
use crate::terms::{PaymentId, Proof, Receipt, Secret, SecretHash};

/// A receipt, and the secret of its lock.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub(super) struct UnsettledProof {
    #[n(0)]
    receipt: Receipt,
    #[n(1)]
    secret: Secret,
}

impl UnsettledProof {
    fn get_claim_expiry(&self) -> Timestamp {
        self.receipt.terms.deadline + CLAIM_PERIOD
    }

    fn to_filing(&self) -> Option<Action> {
        let proof = Proof { secret: self.secret, receipt: self.receipt.signature };
        Some(Action::FileProof { condition: self.receipt.terms.to_condition()?, proof })
    }
}

impl Payer {
    pub(super) fn load_proofs(&mut self, scope: &Scope<'_>) -> Result<(), StoreError> {
        let [first, last] = [0, u8::MAX].map(|byte| Key::UnsettledProof(SecretHash([byte; 20])));
        let proofs: Vec<UnsettledProof> =
            scope.services.outbox.scan(scope.store, first, last, usize::MAX)?;
        self.unsettled_proofs = proofs.into_iter().map(|it| (it.receipt.terms.hash, it)).collect();
        Ok(())
    }

    /// Stores the valid `receipt` of an active payment with its secret, if it is of a committed lock.
    pub(super) fn store_proof(&mut self, services: &mut Services, receipt: &Receipt) {
        let (id, hash) = (receipt.terms.payment_id, receipt.terms.hash);
        let locks = self.list_committed(services, id);
        if let Some(lock) = locks.iter().find(|lock| lock.secret.to_hash() == hash) {
            self.insert_proof(services, receipt.clone(), lock.secret);
        }
    }

    fn insert_proof(&mut self, services: &mut Services, receipt: Receipt, secret: Secret) {
        let (hash, proof) = (receipt.terms.hash, UnsettledProof { receipt, secret });
        services.outbox.put(Key::UnsettledProof(hash), &proof);
        self.unsettled_proofs.insert(hash, proof);
    }

    /// Notes that the first hop has settled the own `lock` with `receipt` and `secret`. The proof of a set is
    /// kept until each part has settled with another signature: a relay can claim one part with the proof
    /// of another, while the payee is still unpaid (M3).
    pub(super) fn record_settlement(
        &mut self,
        scope: &mut Scope<'_>,
        lock: &Lock,
        receipt: &Receipt,
        secret: Secret,
    ) -> Result<(), StoreError> {
        let mut is_needed = false;
        if receipt.terms.is_split() {
            let key = Key::PartReceipt(lock.to_salted_id());
            scope.services.outbox.put(key, &CompactReceipt::new(receipt));
            let mut parts = load_parts(scope, receipt.terms.payment_id)?;
            parts.retain(|part| part.secret == secret);
            let mut signatures = BTreeSet::new();
            for part in &parts {
                let settled = scope.load::<CompactReceipt>(Key::PartReceipt(part.to_id()))?;
                signatures.extend(settled.map(|receipt| receipt.signature));
            }
            // A payer that has lost the list of its parts cannot tell which are open.
            is_needed = parts.is_empty() || signatures.len() < parts.len();
        }
        if is_needed && !scope.services.config.has_defect(Defect::DropSetProof) {
            self.insert_proof(scope.services, receipt.clone(), secret);
        } else {
            self.delete_proof(scope.services, receipt.terms.hash);
        }
        Ok(())
    }

    fn delete_proof(&mut self, services: &mut Services, hash: SecretHash) {
        if self.unsettled_proofs.remove(&hash).is_some() {
            services.outbox.delete(Key::UnsettledProof(hash));
        }
    }

    /// Deletes the proofs whose claim expiry has passed by the ledger's time, unless their first-hop lock
    /// is still open: the ledger may have postponed the expiry (L2).
    pub(super) fn prune_proofs(&mut self, scope: &mut Scope<'_>) {
        let time = scope.services.clock.get_signed_time();
        let expired = self.unsettled_proofs.iter().filter(|(_, it)| it.get_claim_expiry() < time);
        for hash in Vec::from_iter(expired.map(|(hash, _)| *hash)) {
            let mut locks = scope
                .channels
                .iter_first_hops()
                .flat_map(|channel| channel.iter_unresolved_locks());
            if !locks.any(|lock| lock.condition.hash == hash) {
                self.delete_proof(scope.services, hash);
            }
        }
    }

    /// The hashes of the committed parts of the payment `id`, which differ in format 4 and earlier.
    pub fn load_part_hashes(
        outbox: &Outbox,
        store: &dyn Store,
        id: PaymentId,
    ) -> Result<Vec<SecretHash>, StoreError> {
        let parts: Option<Vec<CommittedLock>> = outbox.get(store, Key::PaymentParts(id))?;
        Ok(parts.iter().flatten().map(|part| part.secret.to_hash()).collect())
    }

    /// The filings of the stored proofs that are due.
    pub fn list_filings(&self, services: &Services) -> Vec<Action> {
        let proofs = self.unsettled_proofs.values();
        let due = proofs.filter(|it| is_backup_filing_due(services, it.get_claim_expiry()));
        due.filter_map(UnsettledProof::to_filing).collect()
    }
}
