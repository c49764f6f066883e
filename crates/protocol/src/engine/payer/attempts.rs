//! The attempts of a pending payment, up to the commit of one (P2, P5).

use std::sync::Arc;

use meshpay_base::Address;

use super::Attempt;
use crate::engine::{Context, Defect, Effect, Engine};
use crate::keys::{NodeKey, Signature};
use crate::limits::{MAX_HOP_COUNT, MAX_PARALLEL_ATTEMPT_COUNT};
use crate::lock::{Hop, Lock, ReleaseCause, ReleaseReason};
use crate::message::{Message, hash_accept};
use crate::records::{Path, PaymentStatus};
use crate::terms::{PaymentId, Receipt, Secret, SecretHash, Terms};

impl Engine {
    /// Offers a lock along `route`, which runs from the first hop to the payee. The fee of a hop
    /// goes to the node before it, so that of the first is ignored. If the payment is pending and
    /// the attempt cannot start, [`Effect::AttemptFailed`] follows.
    pub fn start_attempt(&mut self, context: Context<'_>, id: PaymentId, route: &[Hop]) {
        let Some(active) = self.payer.active.get(&id) else { return };
        let Some((first, rest)) = route.split_first() else { return };
        if active.payment.status != PaymentStatus::Pending {
            return;
        }
        let (payment, attempt_count) = (active.payment.clone(), active.attempts.len());
        let secret = Secret(self.draw_random());
        let terms = payment.make_terms(self.identity.key(), secret.to_hash());
        let nodes: Vec<Address> = route.iter().map(|hop| hop.node).collect();
        let path = Path { nodes, fee: rest.iter().map(|hop| hop.fee).sum() };
        self.trace_attempt(id, &terms.hash, &path);
        let result = match Lock::new(&self.identity, &terms, rest.to_vec(), &self.payer.locator) {
            _ if attempt_count >= MAX_PARALLEL_ATTEMPT_COUNT => Err(ReleaseCause::TooManyLocks),
            Some(lock) if route.len() <= MAX_HOP_COUNT => {
                self.offer_lock(context, first.node, Arc::new(lock))
            }
            _ => Err(ReleaseCause::UnknownPeer),
        };
        if let Err(cause) = result {
            return self.report_failed_attempt(id, &terms.hash, path.nodes, 0, cause);
        }
        if let Some(active) = self.payer.active.get_mut(&id) {
            active.attempts.insert(terms.hash);
        }
        self.payer.attempts.insert(terms.hash, Attempt { id, secret, path });
    }

    /// Commits the attempt if it still can, and otherwise aborts it (P5).
    pub(crate) fn handle_accept(
        &mut self,
        context: Context<'_>,
        (payee, id): (NodeKey, PaymentId),
        hash: SecretHash,
        is_recovered: bool,
        signature: &Signature,
    ) {
        self.expire_payments(context);
        if let Some(active) = self.get_payment_to((payee, id)) {
            if self.is_committed_hash(id, hash) {
                self.send_payer_message(id);
                return;
            }
            if active.attempts.contains(&hash) {
                let terms = active.payment.make_terms(self.identity.key(), hash);
                if !payee.verify(&hash_accept(&terms.to_digest(), is_recovered), signature) {
                    self.rejected_message_count += 1;
                    return;
                }
                if !is_recovered || self.config.has_defect(Defect::CommitOnRecoveredAccept) {
                    return self.commit_attempt(context, terms);
                }
                // The payee may have forgotten that another payment paid the invoice.
                self.fail_attempt(hash, 0, ReleaseCause::InvalidInvoice);
            }
        }
        self.send_to(payee, &[], Message::Abort { payment_id: id, hash }, None);
    }

    fn commit_attempt(&mut self, context: Context<'_>, terms: Terms) {
        let Attempt { id, secret, path } = self.payer.attempts[&terms.hash].clone();
        self.trace_commit(id, &terms.hash);
        self.set_status(context, id, PaymentStatus::Committed { secret, path });
        if self.config.has_defect(Defect::SaveWithoutReceipt) {
            self.save_payment(context, Receipt::sign(&self.identity, terms));
        }
    }

    pub(crate) fn handle_attempt_released(
        &mut self,
        context: Context<'_>,
        lock: &Lock,
        reason: ReleaseReason,
    ) {
        self.fail_attempt(lock.condition.hash, reason.remaining_hop_count.into(), reason.cause);
        self.review_refused_payments(context);
    }

    /// Forgets the secret of an attempt, and its lock if that is not signed yet.
    pub(super) fn cancel_attempt(&mut self, hash: SecretHash) {
        let Some(attempt) = self.payer.attempts.remove(&hash) else { return };
        if let Some(id) = self.get_newest_channel(attempt.path.nodes[0]).map(|channel| channel.id) {
            let is_cancelled =
                |lock: &Lock| lock.reference.is_none() && lock.condition.hash == hash;
            self.touch(id).queued_locks.retain(|queued| !is_cancelled(&queued.lock));
        }
    }

    fn fail_attempt(&mut self, hash: SecretHash, remaining_hop_count: usize, cause: ReleaseCause) {
        let Some(Attempt { id, path, .. }) = self.payer.attempts.remove(&hash) else { return };
        if let Some(active) = self.payer.active.get_mut(&id) {
            active.attempts.remove(&hash);
        }
        let hop_index = path.nodes.len().saturating_sub(remaining_hop_count);
        self.report_failed_attempt(id, &hash, path.nodes, hop_index, cause);
    }

    fn report_failed_attempt(
        &mut self,
        id: PaymentId,
        hash: &SecretHash,
        route: Vec<Address>,
        hop_index: usize,
        cause: ReleaseCause,
    ) {
        self.trace_failed_attempt(id, hash, hop_index.min(route.len() - 1), cause);
        self.outbox.push(Effect::AttemptFailed { id, route, hop_index, cause });
    }
}
