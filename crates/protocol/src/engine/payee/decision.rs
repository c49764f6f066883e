//! Acts on the payer's decision: its secret, its abort, or its request to close (P6, P12, S6).

use std::time::Duration;

use meshpay_base::{Address, Rate};

use super::deferred::DeferredSecrets;
use super::{IncomingLock, IncomingRecord, Payee, PaymentKey, Phase, load_record, store_record};
use crate::channel::Channel;
use crate::engine::{Defect, Scope, Services};
use crate::limits::{MAX_LOCATOR_BYTES, OFF_LEDGER_MARGIN};
use crate::lock::{AttemptId, Lock, LockReference, ReleaseCause};
use crate::message::LockFingerprint;
use crate::store::{Key, StoreError};
use crate::terms::{Proof, Secret};

/// Requests to close a payment of which no lock arrived. Each costs its sender nothing, and leaves a
/// permanent record. A lower rate starves honest payers (`journal/measurements/independent-check.md`).
const UNKNOWN_CLOSURE_RATE: Rate = Rate::per_second(20, 1024);
/// The number of such records from which on [`OVER_QUOTA_CLOSURE_RATE`] applies.
const UNKNOWN_CLOSURE_QUOTA: u64 = 65_536;
const OVER_QUOTA_CLOSURE_RATE: Rate =
    Rate { token_interval: Duration::from_secs(60), ..UNKNOWN_CLOSURE_RATE };

impl Payee {
    pub fn handle_secret(
        &mut self,
        scope: &mut Scope<'_>,
        key: PaymentKey,
        secret: Secret,
        last_hop: Address,
    ) -> Result<(), StoreError> {
        let attempt = secret.to_hash().into();
        let accepted = self.select_accepted(scope, key, attempt, last_hop);
        let deferred = DeferredSecrets::Whole { secret, last_hop };
        if let Some(reference) = accepted.as_ref().filter(|it| self.locks[it].part.is_none()) {
            if self.must_defer_secret(scope, *reference) {
                self.suspend_timeouts(&[*reference]);
                self.defer_secrets(scope, key, &deferred)?;
            } else {
                self.settle_payment(scope, *reference, secret)?;
            }
        } else if !Self::check_lock_absent(scope, attempt, last_hop)
            && load_record(scope, key)?.is_none()
        {
            // The lock may be missing only because this node's disk is old.
            return self.defer_secrets(scope, key, &deferred);
        }
        self.request_outcome(scope, key, Some(attempt))
    }

    /// Whether no channel with `last_hop` can hold an open lock of `attempt` that this node does not see.
    pub(super) fn check_lock_absent(
        scope: &mut Scope<'_>,
        attempt: AttemptId,
        last_hop: Address,
    ) -> bool {
        Self::is_lock_refunded(scope, attempt, last_hop)
            || scope.channels.check_open_locks_known(scope.services, last_hop)
    }

    /// Whether the ledger has refunded a lock of `attempt` on a channel with `last_hop`.
    pub(super) fn is_lock_refunded(
        scope: &Scope<'_>,
        attempt: AttemptId,
        last_hop: Address,
    ) -> bool {
        let mut refunded =
            scope.channels.iter_with(last_hop).flat_map(Channel::iter_refunded_locks);
        refunded.any(|entry| entry.lock.has_id(attempt))
    }

    /// The accepted lock of `attempt`. One that came by the payer's route, from `last_hop`, is
    /// preferred to a copy that another peer offers.
    pub(super) fn select_accepted(
        &self,
        scope: &Scope<'_>,
        key: PaymentKey,
        attempt: AttemptId,
        last_hop: Address,
    ) -> Option<LockReference> {
        let accepted = self.list_accepted(key, Some(attempt)).into_iter();
        accepted.min_by_key(|reference| scope.channels[reference.channel].peer_address != last_hop)
    }

    /// Whether a settlement of `lock` can be enforced, since it gives the receipt away. If not, a
    /// release is wrong too: an earlier boot may have filed the proof. The ledger decides (L4, L5).
    pub(super) fn check_settleable(services: &Services, lock: &Lock) -> bool {
        services.clock.get_signed_time() + OFF_LEDGER_MARGIN < lock.get_claim_expiry()
    }

    /// Signs the receipt, settles the accepted lock at `reference` and releases the payment's others.
    fn settle_payment(
        &mut self,
        scope: &mut Scope<'_>,
        reference: LockReference,
        secret: Secret,
    ) -> Result<(), StoreError> {
        let IncomingLock { lock, terms, .. } = self.locks[&reference].clone();
        let (key, hash) = ((terms.payer, terms.payment_id), terms.hash);
        let record = load_record(scope, key)?;
        if let Some(IncomingRecord::Paid(receipt)) = &record
            && receipt.terms == terms
        {
            let proof = Proof { secret, receipt: receipt.signature };
            self.set_phase(scope, reference, Phase::Settling(proof));
            return Ok(());
        }
        if !Self::check_settleable(scope.services, &lock)
            || record.as_ref().is_some_and(IncomingRecord::is_provisional)
        {
            return self.sign_provisional_proofs(scope, key, &[(reference, secret)]);
        }
        if self.invoices.check_commit(scope, &terms)?.is_none() && record.is_none() {
            self.invoices.take(scope, &terms)?;
            let receipt = self.locks[&reference].sign_receipt(scope, reference.channel);
            let proof = Proof { secret, receipt: receipt.signature };
            store_record(
                scope,
                key,
                &IncomingRecord::Settling { reference, hash, proof: proof.clone() },
            );
            self.set_phase(scope, reference, Phase::Settling(proof));
            scope.services.trace_secret(key, lock.to_salted_id());
            if scope.services.config.has_defect(Defect::ConfirmBeforeCountersignature) {
                self.confirm_payment(scope, receipt)?;
            }
        }
        self.release_accepted(scope, key);
        Ok(())
    }

    /// Releases the accepted locks of the payment `key`.
    pub(super) fn release_accepted(&mut self, scope: &mut Scope<'_>, key: PaymentKey) {
        for reference in self.list_accepted(key, None) {
            self.set_phase(scope, reference, Phase::Releasing(ReleaseCause::Aborted));
        }
    }

    pub fn handle_abort(
        &mut self,
        scope: &mut Scope<'_>,
        key: PaymentKey,
        attempt: AttemptId,
    ) -> Result<(), StoreError> {
        for reference in self.list_accepted(key, Some(attempt)) {
            self.set_phase(scope, reference, Phase::Releasing(ReleaseCause::Aborted));
            let fingerprint = LockFingerprint::new(&self.locks[&reference].lock);
            scope.channels.mark_refundable(reference, fingerprint);
        }
        self.request_outcome(scope, key, Some(attempt))
    }

    /// Whether the store may take another record of a payment that had no lock. If so, counts it.
    fn admit_unknown_closure(&mut self, scope: &mut Scope<'_>) -> Result<bool, StoreError> {
        let count = scope.load::<u64>(Key::UnknownClosureCount)?.unwrap_or(0);
        let rate = if count < UNKNOWN_CLOSURE_QUOTA {
            UNKNOWN_CLOSURE_RATE
        } else {
            OVER_QUOTA_CLOSURE_RATE
        };
        let is_admitted = self.unknown_closures.try_consume(scope.now.monotonic, rate, 1);
        if is_admitted {
            scope.services.outbox.put(Key::UnknownClosureCount, &(count + 1));
        }
        Ok(is_admitted)
    }

    pub fn handle_close_payment(
        &mut self,
        scope: &mut Scope<'_>,
        key: PaymentKey,
        payer_locator: Vec<u8>,
    ) -> Result<(), StoreError> {
        if payer_locator.len() > MAX_LOCATOR_BYTES {
            scope.services.reject_message("payer_locator exceeds MAX_LOCATOR_BYTES");
            return Ok(());
        }
        let is_settling =
            self.iter_locks(key).any(|(_, tracked)| matches!(tracked.phase, Phase::Settling(_)));
        if !is_settling && load_record(scope, key)?.is_none() {
            if !self.payments.contains_key(&key) && !self.admit_unknown_closure(scope)? {
                // The payer asks again.
                return Ok(());
            }
            store_record(scope, key, &IncomingRecord::Closed);
        }
        self.release_accepted(scope, key);
        self.payments.entry(key).or_default().payer_locator = payer_locator;
        self.request_outcome(scope, key, None)
    }
}
