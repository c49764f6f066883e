//! The proofs of saved payments whose first hop has not settled. If a relay loses its disk and the node
//! after it stays off the ledger, the payer holds the only other copy (L3).

use meshpay_base::Timestamp;
use minicbor::{Decode, Encode};

use super::Payer;
use super::parts::{CommittedLock, load_parts};
use crate::channel::Channel;
use crate::engine::ledger_actions::is_backup_filing_due;
use crate::engine::outbox::Outbox;
use crate::engine::{Scope, Services};
use crate::keys::Signature;
use crate::ledger::Action;
use crate::limits::CLAIM_PERIOD;
use crate::message::ReceiptAttachment;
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

    /// Stores the proofs in `attachment`, and returns its secret if that belongs to `receipt`.
    pub fn handle_attachment(
        &mut self,
        scope: &mut Scope<'_>,
        receipt: &Receipt,
        attachment: ReceiptAttachment,
    ) -> Result<Option<Secret>, StoreError> {
        match attachment {
            ReceiptAttachment::Secret(it) if it.to_hash() == receipt.terms.hash => {
                return Ok(Some(it));
            }
            ReceiptAttachment::PartSignatures(others) => {
                let signatures = [receipt.signature].into_iter().chain(others);
                self.store_part_proofs(scope, receipt.terms.payment_id, signatures)?;
            }
            _ => {}
        }
        Ok(None)
    }

    /// Stores the proof of each part of the payment `id` whose first hop is open, also if another part's
    /// settlement has saved the payment. `signatures` are unverified, and in the order of the parts' hashes.
    fn store_part_proofs(
        &mut self,
        scope: &mut Scope<'_>,
        id: PaymentId,
        signatures: impl Iterator<Item = Signature>,
    ) -> Result<(), StoreError> {
        let mut parts = load_parts(scope, id)?;
        parts.sort_by_cached_key(|part| part.secret.to_hash());
        for (CommittedLock { secret, first_hop, .. }, signature) in
            parts.into_iter().zip(signatures)
        {
            let (hash, proof) = (secret.to_hash(), Proof { secret, receipt: signature });
            let terms = (scope.channels.iter_with(first_hop))
                .flat_map(Channel::iter_unresolved_locks)
                .filter(|lock| lock.condition.hash == hash && lock.condition.is_met_by(&proof))
                .find_map(|lock| lock.open_own_terms(&scope.services.identity, |_| None));
            if let Some(terms) = terms {
                self.insert_proof(scope.services, Receipt { terms, signature }, secret);
            }
        }
        Ok(())
    }

    pub(super) fn delete_proof(&mut self, services: &mut Services, hash: SecretHash) {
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
            let mut locks = scope.channels.iter_unresolved_locks();
            if !locks.any(|lock| lock.condition.hash == hash) {
                self.delete_proof(scope.services, hash);
            }
        }
    }

    /// The hashes of the committed parts of the payment `id`, all of which one part's receipt pays (M1).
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
