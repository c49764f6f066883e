# The refund of a lost purchase counted as a sale

**Found by:** a tester of the page and the command line.

**Symptom:** A wallet that had lost the record of a purchase counted its refund in `takings` as a sale. The balance was right.

**Cause:** A refund is a payment to an address whose id is a hash of the purchase's id. Without the purchase, it looks like any id.

**Fix:** The last 4 bytes of a refund's secret are a tag of the other 16, under the pair key of payer and payee, so a relay still sees random bytes.
A payee that knows of lost history checks the tag of a payment without an invoice, and gives its entry the memo "Refund". `takings` omits such an entry, and `refund` refuses it. No format changes.

**Rejected:**

- A marker in the refund's id. Earlier releases derive the unmarked id, and one id per sale is what prevents a second refund.
- A flag in the signed terms, which would change the receipt's format, or a tag in the blinding, which a payer without its disk must derive from the lock.
- Asking the payer for the lost purchases. The takings would then depend on who is in reach.

**Cost:** The payee has to guess 128 bits of a refund's secret instead of 160. At a wallet that has lost history, one in 2^32 other payments to its address counts as a refund, and a dishonest payer can label its own payment as one.

**Tests:** `tests/wallet/lost_purchases.rs`, for a lock, a split payment and a voucher.

**What remains:** A refund has no tag if an earlier release paid it, or if the vendor's node restarted between `POST /v1/refunds` and the payment. Then no rule can decide: in one execution the vendor refunds a lost purchase
with a random id, and in another it buys for the same amount with a random id of its own. The wallet sees the same payer and amount and a uniformly distributed id in both, and only the second is a sale.
The tag is also not read if the wallet learns of its loss only after the refund, or completes the refund without its secret, as from a returned receipt.

**Expected to fail:** `unmarked_refund_of_a_lost_purchase_is_no_sale` and the two `refund_of_a_lost_purchase_is_no_sale_although_*` in `tests/wallet/known_issues/takings.rs`.

**Later.** A [token in the terms](../decisions/refund-token.md) replaced the tag. Only the refund of a sale without a token still counts as a sale.
