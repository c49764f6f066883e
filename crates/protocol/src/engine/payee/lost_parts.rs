//! Gets back from the payer the receipts of the parts that a lost copy of the store has settled (M4).

use std::collections::BTreeMap;

use meshpay_base::{Address, Timestamp};
use minicbor::{Decode, Encode};

use super::parts::is_same_order;
use super::{IncomingRecord, Payee, PaymentKey, Phase, load_record};
use crate::amount::Amount;
use crate::engine::{Scope, Services, Topic};
use crate::keys::NodeKey;
use crate::limits::{CLAIM_PERIOD, MAX_PART_COUNT};
use crate::message::{CompactReceipt, Message};
use crate::store::{Key, StoreError};
use crate::terms::{PaymentId, Terms};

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

    /// Asks for the receipts of the unpaid payment of `terms`, unless one of its locks is being settled.
    pub(super) fn start_receipt_query(&mut self, services: &mut Services, terms: &Terms) {
        let key = (terms.payer, terms.payment_id);
        if terms.get_part_amount().is_none()
            || self.receipt_queries.contains_key(&key)
            || self.iter_locks(key).any(|(_, it)| matches!(it.phase, Phase::Settling(_)))
        {
            return;
        }
        let payer_locator =
            self.payments.get(&key).map(|it| it.payer_locator.clone()).unwrap_or_default();
        let query = ReceiptQuery { key, payer_locator, expiry: terms.deadline + 2 * CLAIM_PERIOD };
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

    /// Shows a payment of `payer` as paid if the receipts in `parts` add up to it, and each part's last hop
    /// shows its lock neither open nor refunded. A part's receipt leaves this node only with its settlement.
    pub fn handle_returned_parts(
        &mut self,
        scope: &mut Scope<'_>,
        payer: NodeKey,
        parts: Vec<(CompactReceipt, Address)>,
    ) -> Result<(), StoreError> {
        let own_key = scope.services.identity.key();
        // A copy of a part counts once, and the first receipt is the one that every boot shows.
        let by_hash =
            BTreeMap::from_iter((parts.into_iter().take(MAX_PART_COUNT)).map(
                |(receipt, last_hop)| (receipt.hash, (receipt.expand(payer, own_key), last_hop)),
            ));
        let Some((first, _)) = by_hash.values().next() else { return Ok(()) };
        let key = (payer, first.terms.payment_id);
        if !matches!(load_record(scope, key)?, None | Some(IncomingRecord::Parts(_)))
            || self.iter_locks(key).any(|(_, it)| by_hash.contains_key(&it.terms.hash))
            || self.invoices.check_commit(scope, &first.terms)?.is_some()
        {
            return Ok(());
        }
        let amounts = by_hash.values().map(|(receipt, _)| {
            let terms = &receipt.terms;
            terms.get_part_amount().filter(|_| {
                terms.payment_id == key.1 && is_same_order(terms, &first.terms) && receipt.verify()
            })
        });
        if amounts.sum::<Option<Amount>>() != Some(first.terms.amount) {
            scope.services.reject_message();
            return Ok(());
        }
        let are_settled = by_hash.iter().all(|(hash, (_, last_hop))| {
            !Self::is_lock_refunded(scope, *hash, *last_hop)
                && scope.channels.check_up_to_date(scope.services, *last_hop)
        });
        if are_settled { self.confirm_payment(scope, first.clone()) } else { Ok(()) }
    }
}
