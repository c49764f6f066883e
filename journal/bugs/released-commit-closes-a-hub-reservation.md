# Open: one cancelled sale closes the customer's hub reservation

**Found by** a tester of the clients.

**Symptom.** A vendor cancelled an invoice of 1.00 between its accept and the secret. The customer's reservation closed, and 49.00 paid nobody while its relay was off. A customer who leaves after her commit for over the grace period causes the same.

**Cause,** by a reading of the code. A release revokes no voucher, so `fail_refused_payments` closes the hub channel (H10a).

**No fix was tried.** The channel could stay open and withhold only that lock's amount and fee. To fail the payment at the release is unsafe, as H10a's example shows.

**Test.** `hub_reservation_pays_after_a_vendor_has_cancelled_a_committed_sale` is expected to fail.
