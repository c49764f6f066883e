//! Repeats each receipt that a beneficiary has lost, until it is acknowledged (V15).

use minicbor::{Decode, Encode};

use super::{Funder, Reservation};
use crate::engine::virtual_channel::table::ReservationRecord;
use crate::engine::{Defect, Scope, Services, Topic};
use crate::keys::NodeKey;
use crate::limits::CLAIM_PERIOD;
use crate::message::{Message, ReturnedVoucher};
use crate::store::{Key, StoreError};
use crate::terms::PaymentId;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Encode, Decode)]
pub(super) struct UnacknowledgedReceipt {
    #[n(0)]
    beneficiary: NodeKey,
    #[cbor(n(1), with = "minicbor::bytes")]
    beneficiary_locator: Vec<u8>,
    // Field 2 was the time at which format 4 ended the retransmission.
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

    /// Sends the receipt of payment `id` again. Returns `false` if it is acknowledged or withdrawn. No time
    /// ends that, since this node's answer has ended the beneficiary's query (V15f).
    pub fn retransmit_receipt(&self, services: &mut Services, id: PaymentId) -> bool {
        let record = self.unacknowledged_receipts.get(&id).filter(|it| {
            !services.config.has_defect(Defect::ExpireReturnedReceipt)
                || services.clock.get_signed_time() < it.returned.receipt.deadline + CLAIM_PERIOD
        });
        record.inspect(|it| it.send_message(services)).is_some()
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
