//! The payee, the only arbiter of a payment (P4, P6, P10, S4, S6). A sale is a payment as its
//! payee sees it.

mod outcome;
mod recovery;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshpay_base::{Address, Rate, TokenBucket};
use serde::{Deserialize, Serialize};

use super::outbox::Key;
use super::{Context, Engine, Topic};
use crate::channel::Resolution;
use crate::keys::NodeKey;
use crate::limits::{MAX_LOCATOR_BYTES, OFF_LEDGER_MARGIN};
use crate::lock::{ChannelId, Lock, LockReference, ReleaseCause};
use crate::message::{Message, hash_accept};
use crate::store::StoreError;
use crate::terms::{PaymentId, Proof, Receipt, Secret, SecretHash, Terms};

/// Requests to close a payment of which no lock arrived. Each costs its sender nothing, and leaves a
/// permanent record. A lower rate starves honest payers (`journal/independent-check.md`).
const UNKNOWN_CLOSURE_RATE: Rate = Rate::per_second(20, 1024);

/// The payer's key and the payment id.
pub(super) type SaleKey = (NodeKey, PaymentId);

/// What the payee stores of a sale. An accepted lock needs no record: the channel holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum SaleRecord {
    /// The payee signed the receipt and settles this lock.
    Settling { reference: LockReference, hash: SecretHash, proof: Proof },
    /// The last hop countersigned the settlement.
    Paid(Box<Receipt>),
    /// The payer closed the payment unpaid (S6).
    Closed,
}

/// The sales with a lock whose resolution is not countersigned.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Payee {
    sales: BTreeMap<SaleKey, Sale>,
    locks: BTreeMap<LockReference, SaleLock>,
    unknown_closures: TokenBucket,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Sale {
    payer_locator: Vec<u8>,
    locks: BTreeSet<LockReference>,
    /// The attempts, and with `None` the whole payment, whose outcome the payer asked for.
    questions: BTreeSet<Option<SecretHash>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct SaleLock {
    lock: Arc<Lock>,
    terms: Terms,
    phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// `is_recovered`: an earlier boot may have accepted the lock, but this one may not, since it
    /// cannot know whether the invoice is paid. It honours a commit and asks for none.
    Accepted {
        is_recovered: bool,
    },
    Settling(Proof),
    Releasing(ReleaseCause),
}

impl Payee {
    fn iter_locks(&self, key: SaleKey) -> impl Iterator<Item = (LockReference, &SaleLock)> {
        let references = self.sales.get(&key).into_iter().flat_map(|sale| &sale.locks);
        references.map(|reference| (*reference, &self.locks[reference]))
    }

    /// The accepted locks of `attempt`, or of the whole sale.
    fn list_accepted(&self, key: SaleKey, attempt: Option<SecretHash>) -> Vec<LockReference> {
        let locks = self.iter_locks(key).filter(|(_, tracked)| {
            matches!(tracked.phase, Phase::Accepted { .. })
                && attempt.is_none_or(|hash| hash == tracked.terms.hash)
        });
        locks.map(|(reference, _)| reference).collect()
    }

    pub fn has_accepted_lock(&self, key: SaleKey) -> bool {
        !self.list_accepted(key, None).is_empty()
    }

    fn list_locks_on(&self, channel: ChannelId) -> Vec<LockReference> {
        let range =
            LockReference { channel, index: 0 }..=LockReference { channel, index: u64::MAX };
        self.locks.range(range).map(|(reference, _)| *reference).collect()
    }

    fn remove_lock(&mut self, reference: LockReference) -> SaleLock {
        let tracked = self.locks.remove(&reference).expect("the lock is tracked");
        let key = (tracked.terms.payer, tracked.terms.payment_id);
        if let Some(sale) = self.sales.get_mut(&key) {
            sale.locks.remove(&reference);
        }
        tracked
    }
}

impl Engine {
    pub(super) fn load_sale(
        &self,
        context: Context<'_>,
        key: SaleKey,
    ) -> Result<Option<SaleRecord>, StoreError> {
        self.outbox.get(context.store, Key::Sale(key.0, key.1))
    }

    /// Accepts, releases or goes on settling the last-hop `lock` at `reference` (P4, S4).
    pub(super) fn track_lock(
        &mut self,
        context: Context<'_>,
        reference: LockReference,
        lock: &Arc<Lock>,
        is_recovered: bool,
    ) -> Result<(), StoreError> {
        let Some((terms, payer_locator)) = lock.open_terms(&self.identity) else {
            self.release_lock(reference, lock, ReleaseCause::InvalidTerms);
            return Ok(());
        };
        let key = (terms.payer, terms.payment_id);
        let record = self.load_sale(context, key)?;
        let is_paid = matches!(record, Some(SaleRecord::Paid(_)));
        let phase = match self.find_earlier_resolution(reference, lock, record.as_ref()) {
            Some(Resolution::Settle(proof)) => Phase::Settling(proof),
            Some(Resolution::Release(reason)) => Phase::Releasing(reason.cause),
            None if record.is_some() => Phase::Releasing(ReleaseCause::Aborted),
            None => self.judge_lock(context, lock, &terms, is_recovered)?,
        };
        match &phase {
            Phase::Accepted { .. } => {}
            Phase::Settling(proof) => {
                self.resolve_lock(reference, lock, Resolution::Settle(proof.clone()))
            }
            Phase::Releasing(cause) => self.release_lock(reference, lock, *cause),
        }
        let sale = self.payee.sales.entry(key).or_default();
        sale.payer_locator = payer_locator;
        sale.locks.insert(reference);
        let hash = terms.hash;
        self.payee.locks.insert(reference, SaleLock { lock: lock.clone(), terms, phase });
        if self.send_accept(reference) {
            self.trace_accept(key, &hash);
        }
        if is_paid && !is_recovered {
            // A payer that lost its disk may be paying again.
            self.ask_outcome(context, key, Some(hash))?;
        }
        Ok(())
    }

    fn judge_lock(
        &mut self,
        context: Context<'_>,
        lock: &Lock,
        terms: &Terms,
        is_recovered: bool,
    ) -> Result<Phase, StoreError> {
        if let Some(cause) = self.check_stored_invoice(context, terms)? {
            return Ok(Phase::Releasing(cause));
        }
        if is_recovered && !self.has_open_invoice(context, terms) {
            return Ok(Phase::Accepted { is_recovered: terms.invoice_id.is_some() });
        }
        let result =
            self.check_deadline(context, lock).and_then(|()| self.reserve_invoice(context, terms));
        Ok(result.map_or_else(Phase::Releasing, |()| Phase::Accepted { is_recovered: false }))
    }

    /// Sends the accept of the lock at `reference`, if it waits for the payer.
    pub(super) fn send_accept(&mut self, reference: LockReference) -> bool {
        let Some(SaleLock { lock, terms, phase: Phase::Accepted { is_recovered } }) =
            self.payee.locks.get(&reference)
        else {
            return false;
        };
        let Terms { payer, payment_id, hash, .. } = *terms;
        let signature = self.identity.sign(&hash_accept(&lock.condition.terms_hash, *is_recovered));
        let accept = Message::Accept { payment_id, hash, is_recovered: *is_recovered, signature };
        let locator = self.payee.sales[&(payer, payment_id)].payer_locator.clone();
        self.send_to(payer, &locator, accept, Some(Topic::Accept(reference)));
        true
    }

    pub(super) fn handle_secret(
        &mut self,
        context: Context<'_>,
        key: SaleKey,
        secret: Secret,
        last_hop: Address,
    ) -> Result<(), StoreError> {
        let hash = secret.to_hash();
        let mut accepted = self.payee.list_accepted(key, Some(hash));
        // Prefer the lock that came by the payer's route to a copy that another peer offers.
        accepted
            .sort_by_key(|reference| self.channels[&reference.channel].peer_address != last_hop);
        if let Some(reference) = accepted.first() {
            self.settle_sale(context, *reference, secret)?;
        } else if !self.is_up_to_date_with(last_hop) && self.load_sale(context, key)?.is_none() {
            // The lock may be missing only because this node's disk is old.
            return Ok(());
        }
        self.ask_outcome(context, key, Some(hash))
    }

    /// Whether every lock that `peer` ever offered this node shows in a channel's state.
    fn is_up_to_date_with(&mut self, peer: Address) -> bool {
        match self.get_newest_channel(peer).filter(|channel| !channel.is_closed()) {
            Some(channel) => channel.is_resumed,
            None if self.ledger.is_synchronized => true,
            None => {
                self.push_channel_query(peer, None);
                false
            }
        }
    }

    /// Signs the receipt, settles the accepted lock at `reference` and releases the sale's others.
    fn settle_sale(
        &mut self,
        context: Context<'_>,
        reference: LockReference,
        secret: Secret,
    ) -> Result<(), StoreError> {
        let SaleLock { lock, terms, .. } = self.payee.locks[&reference].clone();
        let (key, hash) = ((terms.payer, terms.payment_id), terms.hash);
        // A settlement gives the receipt away, so there must be time to enforce it. A release is
        // wrong too, since an earlier boot may have filed the proof. The ledger decides (L4, L5).
        if lock.get_claim_expiry() <= self.ledger.time + OFF_LEDGER_MARGIN {
            return Ok(());
        }
        if self.check_stored_invoice(context, &terms)?.is_none()
            && self.load_sale(context, key)?.is_none()
        {
            self.take_invoice(context, &terms)?;
            let receipt = Receipt::sign(&self.identity, terms);
            let proof = Proof { secret, receipt: receipt.signature };
            self.outbox.put(
                Key::Sale(key.0, key.1),
                &SaleRecord::Settling { reference, hash, proof: proof.clone() },
            );
            self.resolve_lock(reference, &lock, Resolution::Settle(proof.clone()));
            self.payee
                .locks
                .entry(reference)
                .and_modify(|tracked| tracked.phase = Phase::Settling(proof));
            self.trace_secret(key, &hash);
            if self.config.experiments.confirm_before_countersignature {
                self.confirm_sale(context, receipt)?;
            }
        }
        self.release_accepted(key, None);
        Ok(())
    }

    /// Releases the accepted locks of `attempt`, or of the whole sale.
    fn release_accepted(&mut self, key: SaleKey, attempt: Option<SecretHash>) {
        for reference in self.payee.list_accepted(key, attempt) {
            let tracked = self.payee.locks.get_mut(&reference).expect("the lock is tracked");
            tracked.phase = Phase::Releasing(ReleaseCause::Aborted);
            let lock = tracked.lock.clone();
            self.release_lock(reference, &lock, ReleaseCause::Aborted);
        }
    }

    pub(super) fn handle_abort(
        &mut self,
        context: Context<'_>,
        key: SaleKey,
        hash: SecretHash,
    ) -> Result<(), StoreError> {
        self.release_accepted(key, Some(hash));
        self.ask_outcome(context, key, Some(hash))
    }

    pub(super) fn handle_close_payment(
        &mut self,
        context: Context<'_>,
        key: SaleKey,
        payer_locator: Vec<u8>,
    ) -> Result<(), StoreError> {
        if payer_locator.len() > MAX_LOCATOR_BYTES {
            self.rejected_message_count += 1;
            return Ok(());
        }
        let is_settling = self
            .payee
            .iter_locks(key)
            .any(|(_, tracked)| matches!(tracked.phase, Phase::Settling(_)));
        if !is_settling && self.load_sale(context, key)?.is_none() {
            let (now, Payee { sales, unknown_closures, .. }) =
                (context.now.monotonic, &mut self.payee);
            if !sales.contains_key(&key)
                && !unknown_closures.try_consume(now, UNKNOWN_CLOSURE_RATE, 1)
            {
                // The payer asks again.
                return Ok(());
            }
            self.outbox.put(Key::Sale(key.0, key.1), &SaleRecord::Closed);
        }
        self.release_accepted(key, None);
        self.payee.sales.entry(key).or_default().payer_locator = payer_locator;
        self.ask_outcome(context, key, None)
    }
}
