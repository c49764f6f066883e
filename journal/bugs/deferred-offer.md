# The offer of a failed payment took its invoice

**Found by** a tester of the core, on real processes.

**Symptom.** A restarted vendor deferred a voucher until its kiosk returned. By then the payment had failed and the customer had left. The vendor accepted the offer, so the next customer got `invoice_taken`, and `cancel` left `checking`.

**Cause.** A deferred offer had no expiry, and only its funder can abort an accept.

**Fix.** When the wait ends, the vendor sends a query instead of the accept. A funder that still waits repeats its offer in the answer.

**Rejected.** Keeping the offer for a few seconds. A payment can fail within them, and after them the sale waits for a retransmission whose interval has doubled.

**Cost.** One more round trip for a sale that was deferred.

**Test.** `deferred_offer_of_a_failed_payment_does_not_take_its_invoice` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
