//! Takes back the receipt of a voucher, if the funding locks pay for it (V15).

use super::{Beneficiary, IncomingReservation};
use crate::amount::Amount;
use crate::engine::Scope;
use crate::engine::payee::{Payability, Payee};
use crate::keys::NodeKey;
use crate::limits::{MAX_DRAW_COUNT, OFF_LEDGER_MARGIN};
use crate::message::{CompactReceipt, Message, ReturnedVoucher, VoucherOffer};
use crate::reservation::ReservationKey;
use crate::store::StoreError;
use crate::terms::Receipt;

impl IncomingReservation {
    /// Whether the funder's claim of `total` is redeemed or can be. If a higher claim cannot, the accepted
    /// vouchers are released, so that adopting it shows none of them as paid.
    pub(super) fn check_redeemable(
        &mut self,
        scope: &Scope<'_>,
        payee: &mut Payee,
        total: Amount,
    ) -> bool {
        let is_redeemable = self.can_redeem_total(scope, total);
        if !is_redeemable && total > self.get_total() {
            self.release_holds(payee, |_| true);
        }
        is_redeemable
    }

    /// Whether a last-hop lock has paid `total`, or a claim of that total can still make it pay.
    fn can_redeem_total(&self, scope: &Scope<'_>, total: Amount) -> bool {
        let time = scope.services.clock.get_time(scope.now);
        let is_in_time = time + OFF_LEDGER_MARGIN < self.condition.get_claim_expiry();
        self.iter_locks(scope.channels).any(|known| {
            let channel = &scope.channels[known.location.channel];
            let final_total = channel.find_final_total(known.location.index, known.entry);
            total <= known.entry.get_total()
                || is_in_time && final_total.is_none_or(|it| total <= it)
        })
    }
}

impl Beneficiary {
    /// Shows the sale of the filed `offer`, if the highest claim of the virtual channel `key` is that of
    /// `offer`. A claim does not hold the terms, and a lost copy of the store may have signed it (V14h).
    pub(super) fn recover_sale(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        key: ReservationKey,
        offer: &VoucherOffer,
    ) -> Result<(), StoreError> {
        let Some(reservation) = self.reservations.find(scope, key)? else { return Ok(()) };
        let condition = reservation.condition;
        let Some(claim) = reservation.claim else { return Ok(()) };
        let Some(direct) =
            claim.as_direct().filter(|it| it.voucher == offer.to_voucher(&condition))
        else {
            return Ok(());
        };
        let terms = offer.to_terms(&condition);
        if matches!(payee.check_voucher(scope, &terms)?, Payability::Paid(_)) {
            return Ok(());
        }
        let mut claims = vec![(key.digest, claim.clone())];
        for draw in &offer.other_draws {
            let other =
                self.reservations.find(scope, ReservationKey { digest: draw.condition, ..key })?;
            let Some(converted) =
                other.and_then(|it| claim.convert_to_condition(&condition, &it.condition))
            else {
                return Ok(());
            };
            claims.push((draw.condition, converted));
        }
        let receipt = CompactReceipt::new(&Receipt { terms, signature: direct.proof.receipt });
        self.handle_returned_voucher(
            scope,
            payee,
            condition.funder,
            ReturnedVoucher { receipt, claims },
        )
    }

    /// Adopts the claims that `funder` has `returned` with a receipt. The payment shows as paid only if
    /// each of them is redeemed or can be. Until then it sends no acknowledgement, so the funder repeats it.
    pub fn handle_returned_voucher(
        &mut self,
        scope: &mut Scope<'_>,
        payee: &mut Payee,
        funder: NodeKey,
        returned: ReturnedVoucher,
    ) -> Result<(), StoreError> {
        let mut is_funded = true;
        for (digest, claim) in returned.claims.into_iter().take(MAX_DRAW_COUNT) {
            let key = ReservationKey { peer: funder.to_address(), digest };
            let record = self.reservations.find(scope, key)?;
            let Some(old) = record.filter(|it| it.condition.is_met_by(&claim)) else {
                is_funded = false;
                continue;
            };
            if self.defer_claim(scope, &old, &claim) {
                is_funded = false;
                continue;
            }
            let mut new = old.clone();
            is_funded &= new.check_redeemable(scope, payee, claim.get_total());
            new.adopt_claim(scope, payee, claim)?;
            self.apply_and_announce(scope, payee, Some(&old), new);
        }
        let receipt = returned.receipt.expand(funder, scope.services.identity.key());
        // The outcome of the last hop will record this sale. The funder repeats the receipt until then.
        if self
            .reservations
            .iter_with(funder.to_address())
            .any(|it| it.awaits_payout_of(scope, receipt.terms.hash))
        {
            return Ok(());
        }
        if is_funded {
            let reservation = self.reservations.iter_with(funder.to_address()).next();
            let locator = reservation.map_or(&[][..], |it| &it.funder_locator);
            let acknowledgement = Message::ReceiptAck { payment_id: receipt.terms.payment_id };
            scope.services.send_to(funder, locator, acknowledgement, None);
        }
        payee.handle_returned_receipt(scope, receipt, is_funded)
    }
}
