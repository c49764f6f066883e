//! The payee, the only arbiter of a payment (P4, P6, P10, S4, S6). A sale is a payment as its
//! payee sees it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meshpay_base::{Address, Rate, TokenBucket};
use serde::{Deserialize, Serialize};

use super::outbox::Key;
use super::{Context, Effect, Engine, Topic};
use crate::channel::Resolution;
use crate::keys::NodeKey;
use crate::limits::{MAX_LOCATOR_BYTES, OFF_LEDGER_MARGIN};
use crate::lock::{ChannelId, Lock, LockReference, ReleaseCause};
use crate::message::{CompactReceipt, Message, hash_accept, hash_refusal};
use crate::records::Activity;
use crate::store::StoreError;
use crate::terms::{PaymentId, Proof, Receipt, Secret, SecretHash, Terms};

/// Requests to close a payment of which no lock arrived. Each costs its sender nothing, and leaves a
/// permanent record.
const UNKNOWN_CLOSURE_RATE: Rate = Rate::per_second(2, 256);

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
    Releasing,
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
            Some(resolution) => Err(resolution),
            None if record.is_some() => Ok(Err(ReleaseCause::Aborted)),
            None => Ok(self.judge_lock(context, lock, &terms, is_recovered)?),
        };
        let phase = match phase {
            Ok(Ok(accepted)) => accepted,
            Ok(Err(cause)) => {
                self.release_lock(reference, lock, cause);
                Phase::Releasing
            }
            Err(resolution) => {
                self.resolve_lock(reference, lock, resolution.clone());
                match resolution {
                    Resolution::Settle(proof) => Phase::Settling(proof),
                    Resolution::Release(_) => Phase::Releasing,
                }
            }
        };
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

    /// How an earlier boot resolved `lock`, by the channel or by the sale's `record`.
    fn find_earlier_resolution(
        &self,
        reference: LockReference,
        lock: &Lock,
        record: Option<&SaleRecord>,
    ) -> Option<Resolution> {
        let channel = &self.channels[&reference.channel];
        let mut known = channel.iter_locks(channel.peer_side());
        let proof =
            known.find(|known| known.index == reference.index).and_then(|known| known.proof);
        let stored = || match record {
            Some(SaleRecord::Settling { reference: settling, hash, proof })
                if (*settling, *hash) == (reference, lock.condition.hash) =>
            {
                Some(Resolution::Settle(proof.clone()))
            }
            _ => None,
        };
        let committed = proof.cloned().map(Resolution::Settle);
        committed.or_else(|| channel.get_resolution(reference.index)).or_else(stored)
    }

    fn judge_lock(
        &mut self,
        context: Context<'_>,
        lock: &Lock,
        terms: &Terms,
        is_recovered: bool,
    ) -> Result<Result<Phase, ReleaseCause>, StoreError> {
        if let Some(cause) = self.check_stored_invoice(context, terms)? {
            return Ok(Err(cause));
        }
        if is_recovered && !self.has_open_invoice(context, terms) {
            return Ok(Ok(Phase::Accepted { is_recovered: terms.invoice_id.is_some() }));
        }
        let result =
            self.check_deadline(context, lock).and_then(|()| self.reserve_invoice(context, terms));
        Ok(result.map(|()| Phase::Accepted { is_recovered: false }))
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
            tracked.phase = Phase::Releasing;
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

    /// Notes that the payer waits for the outcome of `attempt`, or of the whole payment.
    fn ask_outcome(
        &mut self,
        context: Context<'_>,
        key: SaleKey,
        attempt: Option<SecretHash>,
    ) -> Result<(), StoreError> {
        self.payee.sales.entry(key).or_default().questions.insert(attempt);
        self.answer_questions(context, key)
    }

    /// Sends the receipt, or the refusals whose releases the last hop has countersigned (P10).
    fn answer_questions(&mut self, context: Context<'_>, key: SaleKey) -> Result<(), StoreError> {
        let Some(mut sale) = self.payee.sales.get(&key).cloned() else { return Ok(()) };
        let record = self.load_sale(context, key)?;
        let (payer, payment_id) = key;
        if let Some(SaleRecord::Paid(receipt)) = &record
            && !std::mem::take(&mut sale.questions).is_empty()
        {
            let message = Message::Receipt(CompactReceipt::new(receipt));
            self.send_to(payer, &sale.payer_locator, message, None);
        }
        for hash in std::mem::take(&mut sale.questions) {
            let covers = |other: &SecretHash| hash.is_none_or(|hash| hash == *other);
            if self.payee.iter_locks(key).any(|(_, tracked)| covers(&tracked.terms.hash)) {
                sale.questions.insert(hash);
                continue;
            }
            let is_refused = match &record {
                Some(SaleRecord::Settling { hash: settling, .. }) => !covers(settling),
                None => hash.is_some(),
                _ => true,
            };
            if is_refused {
                let signature =
                    self.identity.sign(&hash_refusal(&payer, &payment_id, hash.as_ref()));
                self.send_to(
                    payer,
                    &sale.payer_locator,
                    Message::Refusal { payment_id, hash, signature },
                    None,
                );
            }
        }
        if sale.locks.is_empty() {
            self.payee.sales.remove(&key);
        } else {
            self.payee.sales.insert(key, sale);
        }
        Ok(())
    }

    /// Shows the sale of `receipt` as paid, once.
    fn confirm_sale(&mut self, context: Context<'_>, receipt: Receipt) -> Result<(), StoreError> {
        let key = (receipt.terms.payer, receipt.terms.payment_id);
        if matches!(self.load_sale(context, key)?, Some(SaleRecord::Paid(_))) {
            return Ok(());
        }
        let (memo, receipt) = (self.take_invoice(context, &receipt.terms)?, Box::new(receipt));
        self.outbox.put(Key::Sale(key.0, key.1), &SaleRecord::Paid(receipt.clone()));
        self.append_history(context, Activity::Received { receipt: receipt.clone(), memo });
        self.outbox.push(Effect::Received(receipt));
        self.release_accepted(key, None);
        Ok(())
    }

    /// Finishes the tracked locks on channel `id` whose resolution is countersigned (P10, L6).
    pub(super) fn review_sales_on(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        for reference in self.payee.list_locks_on(id) {
            let channel = &self.channels[&id];
            if !channel.is_resolution_countersigned(reference.index) {
                continue;
            }
            // Off the ledger only this node resolves the lock. The ledger may also refund it.
            let is_refunded = channel.is_closed()
                && !channel
                    .iter_locks(channel.peer_side())
                    .any(|known| known.index == reference.index);
            let has_expired = channel.has_refunded(reference.index);
            let SaleLock { terms, phase, .. } = self.payee.remove_lock(reference);
            let key = (terms.payer, terms.payment_id);
            match phase {
                Phase::Settling(proof) if !is_refunded => {
                    self.confirm_sale(context, Receipt { terms, signature: proof.receipt })?;
                }
                Phase::Settling(_) if has_expired => {
                    self.outbox.put(Key::Sale(key.0, key.1), &SaleRecord::Closed);
                }
                _ => {}
            }
            self.answer_questions(context, key)?;
        }
        Ok(())
    }

    /// Tracks the last-hop locks on channel `id` that this boot has not seen arrive (S4).
    pub(super) fn recover_sales_on(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let channel = &self.channels[&id];
        let last_hop =
            channel.iter_locks(channel.peer_side()).filter(|known| known.lock.route.is_empty());
        let locks: Vec<_> =
            last_hop.map(|known| (known.index, known.lock.clone(), known.proof.cloned())).collect();
        for (index, lock, proof) in locks {
            let reference = LockReference { channel: id, index };
            match (self.payee.locks.get_mut(&reference), proof) {
                (None, _) => self.track_lock(context, reference, &lock, true)?,
                // The ledger paid it, by a proof that an earlier boot filed.
                (Some(tracked), Some(proof)) => tracked.phase = Phase::Settling(proof),
                (Some(_), None) => {}
            }
        }
        self.confirm_dropped_sales_on(context, id)
    }

    /// Shows as paid the settled locks that the peer's list in the resume dropped from channel `id`.
    fn confirm_dropped_sales_on(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        let channel = &self.channels[&id];
        let signed = &channel.replica.record.evidence.state.sides[channel.peer_side()].locks;
        let dropped =
            signed.iter().filter(|(index, _)| !channel.peer_state().locks.contains_key(index));
        let receipts: Vec<_> = dropped
            .filter_map(|(_, entry)| {
                let signature = entry.proof.as_ref()?.receipt;
                Some(Receipt { terms: entry.lock.open_terms(&self.identity)?.0, signature })
            })
            .collect();
        receipts.into_iter().try_for_each(|receipt| self.confirm_sale(context, receipt))
    }

    /// Stops tracking the locks of channel `id`, whose copy turned out to be old.
    pub(super) fn forget_sales_on(
        &mut self,
        context: Context<'_>,
        id: ChannelId,
    ) -> Result<(), StoreError> {
        for reference in self.payee.list_locks_on(id) {
            let SaleLock { terms, .. } = self.payee.remove_lock(reference);
            let key = (terms.payer, terms.payment_id);
            // The payer asks again, after the locks of the new copy are tracked.
            self.payee.sales.entry(key).and_modify(|sale| sale.questions.clear());
            self.answer_questions(context, key)?;
        }
        Ok(())
    }
}
