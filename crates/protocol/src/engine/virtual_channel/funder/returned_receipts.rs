//! Repeats each receipt that a beneficiary has lost, until it is acknowledged (V15).

use meshpay_base::Timestamp;
use minicbor::{Decode, Encode};

use super::{Funder, Reservation};
use crate::engine::virtual_channel::table::ReservationRecord;
use crate::engine::{Scope, Services, Topic};
use crate::keys::NodeKey;
use crate::message::{Message, ReturnedVoucher};
use crate::store::{Key, StoreError};
use crate::terms::PaymentId;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub(super) struct UnacknowledgedReceipt {
    #[n(0)]
    beneficiary: NodeKey,
    #[cbor(n(1), with = "minicbor::bytes")]
    beneficiary_locator: Vec<u8>,
    /// The ledger's time at which the retransmission ends.
    #[n(2)]
    expiry: Timestamp,
    #[n(3)]
    returned: Box<ReturnedVoucher>,
}

impl Funder {
    /// Loads and sends the unacknowledged receipts.
    pub(super) fn load_receipts(&mut self, scope: &mut Scope<'_>) -> Result<(), StoreError> {
        let [first, last] =
            [0, u8::MAX].map(|byte| Key::UnacknowledgedReceipt(PaymentId([byte; 16])));
        let records: Vec<UnacknowledgedReceipt> =
            scope.services.outbox.scan(scope.store, first, last, usize::MAX)?;
        records.into_iter().for_each(|record| self.track_receipt(scope.services, record));
        Ok(())
    }

    /// Stores `returned` and sends it to the beneficiary of `reservation`.
    pub(super) fn queue_receipt(
        &mut self,
        services: &mut Services,
        reservation: &Reservation,
        returned: Box<ReturnedVoucher>,
    ) {
        let id = returned.receipt.payment_id;
        let record = UnacknowledgedReceipt {
            beneficiary: reservation.condition.beneficiary,
            beneficiary_locator: reservation.beneficiary_locator.clone(),
            expiry: reservation.condition.get_claim_expiry(),
            returned,
        };
        if self.unacknowledged_receipts.get(&id) != Some(&record) {
            services.outbox.put(Key::UnacknowledgedReceipt(id), &record);
        }
        self.track_receipt(services, record);
    }

    /// Updates the unacknowledged receipts that carry a claim of `reservation`, whose lock has just ended.
    /// The beneficiary cannot check that claim once its own lock is dropped. They lose the claim if it
    /// `is_paid`, and are otherwise withdrawn.
    pub(super) fn update_queued_receipts(
        &mut self,
        services: &mut Services,
        reservation: &Reservation,
        is_paid: bool,
    ) {
        let digest = reservation.get_key().digest;
        let records = self.unacknowledged_receipts.values();
        let affected = records.filter(|it| it.returned.claims.iter().any(|it| it.0 == digest));
        for mut record in Vec::from_iter(affected.cloned()) {
            let id = record.returned.receipt.payment_id;
            if is_paid {
                record.returned.claims.retain(|it| it.0 != digest);
                services.outbox.put(Key::UnacknowledgedReceipt(id), &record);
                self.track_receipt(services, record);
            } else {
                self.remove_receipt(services, record.beneficiary, id);
            }
        }
    }

    fn track_receipt(&mut self, services: &mut Services, record: UnacknowledgedReceipt) {
        record.send_message(services);
        self.unacknowledged_receipts.insert(record.returned.receipt.payment_id, record);
    }

    /// Sends the receipt of payment `id` again. Returns `false` if it is acknowledged or has expired.
    pub fn retransmit_receipt(&mut self, services: &mut Services, id: PaymentId) -> bool {
        let Some(record) = self.unacknowledged_receipts.get(&id) else { return false };
        let is_due = services.clock.get_signed_time() < record.expiry;
        if is_due {
            record.send_message(services);
        } else {
            self.remove_receipt(services, record.beneficiary, id);
        }
        is_due
    }

    /// Ends the retransmission of the receipt of payment `id`, if it goes to `beneficiary`.
    pub fn remove_receipt(&mut self, services: &mut Services, beneficiary: NodeKey, id: PaymentId) {
        if self.unacknowledged_receipts.get(&id).is_some_and(|it| it.beneficiary == beneficiary) {
            self.unacknowledged_receipts.remove(&id);
            services.outbox.delete(Key::UnacknowledgedReceipt(id));
        }
    }
}

impl UnacknowledgedReceipt {
    fn send_message(&self, services: &mut Services) {
        let topic = Topic::ReturnedReceipt(self.returned.receipt.payment_id);
        let message = Message::ReturnedVoucher(self.returned.clone());
        services.send_to(self.beneficiary, &self.beneficiary_locator, message, Some(topic));
    }
}
