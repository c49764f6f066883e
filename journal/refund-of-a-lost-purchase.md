# The refund of a lost purchase counts as a sale

**Found by:** a tester of the page and the command line.

**Symptom:** A wallet that has lost the record of a purchase counts its refund in `takings` as a sale. The balance is right.

**Cause:** A refund is a payment to an address whose id is a hash of the purchase's id. Without the purchase, it looks like any id.

**Fix:** None; the bug is open. The wallet cannot decide it from today's messages: in one execution the vendor refunds a lost purchase with a random id, and in another it buys for the same amount
with a random id of its own. The wallet sees the same payer and amount and a uniformly distributed id in both, and only the second is a sale. A change of the protocol could fix it, and was not tried.

**Rejected:** A marker in the refund's id: earlier releases derive the unmarked id, and one id per sale is what prevents a second refund. A flag in the signed terms would change the receipt's format.

**Test:** `refund_of_a_lost_purchase_is_no_sale` in `tests/wallet/known_issues/takings.rs`, which expects the failure.
