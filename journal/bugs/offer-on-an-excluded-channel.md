# A payable invoice failed as `invalid_invoice` beside a reservation

**Found by** a code review, and reproduced on real processes.

**Symptom.** A vendor issued an invoice and then opened a second channel. A customer with a reservation on that channel could not pay, although it had a route over the first.

**Cause.** The invoice [cannot use the later channel](rolled-back-disk-image.md). The vendor rejected the voucher with a cause that names the invoice, which ends the payment.
The search also took the same last hop again after the payee had released a lock for its channel, and then gave up.

**Fix.** The vendor rejects the voucher with the cause of a lock on that channel, so the payer searches for a route. That cause excludes the last hop for the rest of this search, and for no other payment.

**Rejected.** The first half alone: the payment then failed as `refused`.

**Test.** `invoice_that_cannot_use_the_channel_of_a_reservation_is_paid_over_another` in `tests/wallet`.

**Cost.** Without another route, the payment fails as `refused` only when the search ends.

Its quote [had the same mistake](quote-of-an-excluded-channel.md).

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
