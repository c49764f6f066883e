# Open: a payable invoice fails as `invalid_invoice` beside a reservation

**Found by** a code review, and reproduced on real processes.

**Symptom.** A vendor issued an invoice and then opened a second channel. A customer with a reservation on that channel could not pay, although it had a route over the first.

**Cause.** The invoice [cannot use the later channel](rolled-back-disk-image.md). The vendor rejected the voucher with a cause that names the invoice, which ends the payment.

**Tried.** Rejecting the voucher with the cause of a lock on that channel, so that the payer searches for a route. The payment then failed as `refused`,
so the search must also go on after the payee releases a lock for its channel. That was not built. A new invoice is payable.

**Test.** `invoice_that_cannot_use_the_channel_of_a_reservation_is_paid_over_another` in `tests/wallet` is expected to fail.
