//! Gets back from the payer the receipts of the parts that a lost copy of the store has settled (M4).

use std::collections::BTreeMap;

use meshpay_base::Timestamp;
use minicbor::{Decode, Encode};

use super::parts::is_same_order;
use super::{IncomingRecord, Payee, PaymentKey, Phase, load_record};
use crate::amount::Amount;
use crate::codec::hash;
use crate::engine::{Effect, Scope, Services, Topic};
use crate::keys::{Identity, NodeKey, Signature};
use crate::ledger::{AccountView, Action};
use crate::limits::{CLAIM_PERIOD, MAX_PART_COUNT};
use crate::lock::{AttemptId, LockSalt};
use crate::message::{CompactReceipt, Message};
use crate::store::{Key, StoreError};
use crate::terms::{Condition, PartLabel, PaymentId, Receipt, Terms, TermsBlinding};

/// A split payment whose countersigned parts fall short, although no other part is being settled.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub(super) struct ReceiptQuery {
    #[n(0)]
    key: PaymentKey,
    #[cbor(n(1), with = "minicbor::bytes")]
    payer_locator: Vec<u8>,
    /// The ledger's time at which the query ends. A first hop may settle as late as the claim expiry.
    #[n(2)]
    expiry: Timestamp,
    /// Present once the payer has returned a part with another part's signature. The ledger may have the right one.
    #[cbor(skip)]
    condition: Option<Condition>,
    /// The ledger's last answer for `condition`.
    #[cbor(skip)]
    filed_signatures: Vec<Signature>,
}

impl Payee {
    /// Loads and sends the unanswered queries.
    pub fn load_receipt_queries(&mut self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        let [first, last] =
            [0, u8::MAX].map(|byte| Key::ReceiptQuery(NodeKey([byte; 32]), PaymentId([byte; 16])));
        let queries: Vec<ReceiptQuery> =
            scope.services.outbox.scan(scope.store, first, last, usize::MAX)?;
        for query @ ReceiptQuery { key, .. } in queries {
            self.receipt_queries.insert(key, query);
            self.send_receipt_query(scope.services, key);
        }
        Ok(())
    }

    /// Asks for the receipts of the unpaid payment of `terms`, which has a part with `salt`, unless one of
    /// its locks is being settled.
    pub(super) fn start_receipt_query(
        &mut self,
        services: &mut Services,
        terms: &Terms,
        salt: LockSalt,
    ) {
        let key = (terms.payer, terms.payment_id);
        if salt == LockSalt::NONE && !matches!(terms.blinding, Some(TermsBlinding::SizedPart(..)))
            || self.receipt_queries.contains_key(&key)
            || self.iter_locks(key).any(|(_, it)| matches!(it.phase, Phase::Settling(_)))
        {
            return;
        }
        let payer_locator =
            self.payments.get(&key).map(|it| it.payer_locator.clone()).unwrap_or_default();
        let expiry = terms.deadline + 2 * CLAIM_PERIOD;
        let query = ReceiptQuery {
            key,
            payer_locator,
            expiry,
            condition: None,
            filed_signatures: Vec::new(),
        };
        services.outbox.put(Key::ReceiptQuery(key.0, key.1), &query);
        self.receipt_queries.insert(key, query);
        self.send_receipt_query(services, key);
    }

    pub(super) fn finish_receipt_query(&mut self, services: &mut Services, key: PaymentKey) {
        if self.receipt_queries.remove(&key).is_some() {
            services.outbox.delete(Key::ReceiptQuery(key.0, key.1));
        }
    }

    /// Sends the query for the payment `key`. Returns `false` if it is answered or has expired.
    pub fn send_receipt_query(&mut self, services: &mut Services, key: PaymentKey) -> bool {
        let time = services.clock.get_signed_time();
        let Some(query) = self.receipt_queries.get(&key).filter(|it| time < it.expiry) else {
            self.finish_receipt_query(services, key);
            return false;
        };
        let (payer, payment_id) = key;
        let topic = Some(Topic::ReceiptQuery(payer, payment_id));
        services.send_to(payer, &query.payer_locator, Message::ReceiptQuery { payment_id }, topic);
        true
    }

    /// Yields a ledger query for each payment that lacks the signature of a part (M4c).
    pub fn iter_signature_queries(&self) -> impl Iterator<Item = Action> {
        let conditions = self.receipt_queries.values().filter_map(|query| query.condition);
        conditions.map(|condition| Action::QuerySignatures { condition })
    }

    /// Keeps the new signatures in `view`, and asks their payers for the parts again.
    pub fn handle_filed_signatures(&mut self, services: &mut Services, view: &AccountView) {
        for (condition, signatures) in &view.signatures {
            let mut queries = self.receipt_queries.values_mut();
            if let Some(query) = queries.find(|it| it.condition == Some(*condition))
                && query.filed_signatures != *signatures
            {
                query.filed_signatures.clone_from(signatures);
                let key = query.key;
                self.send_receipt_query(services, key);
            }
        }
    }

    /// Shows a payment of `payer` as paid if the parts that this store has seen countersigned and those in
    /// `returned` add up to it. A returned part counts if the payer or the ledger has the signature that leaves
    /// this node only with that part's settlement, and its last hop shows the lock neither open nor refunded.
    pub fn handle_returned_parts(
        &mut self,
        scope: &mut Scope<'_>,
        payer: NodeKey,
        returned: Vec<(CompactReceipt, PartLabel)>,
    ) -> Result<(), StoreError> {
        let own_key = scope.services.identity.key();
        // A copy of a part counts once, and every boot shows the terms of the first.
        let by_id = BTreeMap::from_iter(returned.into_iter().take(MAX_PART_COUNT).map(
            |(receipt, label)| {
                (AttemptId::new(receipt.hash, label.salt), (receipt.expand(payer, own_key), label))
            },
        ));
        let Some((first, _)) = by_id.values().next() else { return Ok(()) };
        let key = (payer, first.terms.payment_id);
        if !first.terms.is_split() || !first.verify() {
            scope
                .services
                .reject_message("the first returned receipt is no valid receipt of a part");
            return Ok(());
        }
        let is_same_payment =
            |terms: &Terms| terms.payment_id == key.1 && is_same_order(terms, &first.terms);
        let mut amounts = match load_record(scope, key)? {
            None => BTreeMap::new(),
            Some(IncomingRecord::Parts(parts)) => (parts.iter())
                .filter(|part| part.is_countersigned && is_same_payment(&part.receipt.terms))
                .map(|part| (part.to_id(), part.amount))
                .collect(),
            Some(_) => return Ok(()),
        };
        let filed = self.receipt_queries.get(&key).map_or(&[][..], |it| &it.filed_signatures);
        let mut lacks_signature = false;
        for (&attempt, (receipt, label)) in &by_id {
            let amount = verify_settled_amount(&scope.services.identity, receipt, *label, filed);
            lacks_signature |= amount.is_none() && !amounts.contains_key(&attempt);
            if let Some(amount) = amount
                && is_same_payment(&receipt.terms)
                && !self.iter_locks(key).any(|(_, tracked)| tracked.attempt == attempt)
                && !Self::is_lock_refunded(scope, attempt, label.last_hop)
                && scope.channels.check_up_to_date(scope.services, label.last_hop)
            {
                amounts.insert(attempt, amount);
            }
        }
        if let Some(query) = self.receipt_queries.get_mut(&key)
            && lacks_signature
            && query.condition.is_none()
        {
            query.condition = first.terms.to_condition();
            scope.services.outbox.push(Effect::LedgerSyncNeeded);
        }
        if amounts.into_values().sum::<Amount>() >= first.terms.amount
            && self.invoices.check_commit(scope, &first.terms)?.is_none()
        {
            self.confirm_payment(scope, first.clone())?;
        }
        Ok(())
    }
}

/// The amount of the part with `label`, if `payee` signed `receipt`, or one of `filed_signatures`, for the
/// settlement of that part.
fn verify_settled_amount(
    payee: &Identity,
    receipt: &Receipt,
    label: PartLabel,
    filed_signatures: &[Signature],
) -> Option<Amount> {
    let amount = match receipt.terms.blinding? {
        TermsBlinding::Part(_) if label.salt != LockSalt::NONE => label.amount,
        TermsBlinding::SizedPart(_, amount) if label.salt == LockSalt::NONE => amount,
        _ => return None,
    };
    let condition = receipt.terms.to_condition()?;
    let expected = Receipt::sign_condition(payee, receipt.terms.clone(), &condition, Some(label));
    // The time of a direct comparison would disclose the expected signature.
    let expected_hash = hash("signature", &expected.signature);
    let mut signatures = filed_signatures.iter().chain([&receipt.signature]);
    signatures.any(|signature| hash("signature", signature) == expected_hash).then_some(amount)
}
