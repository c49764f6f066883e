# A refund proves that it is one (P14)

**Problem.** A buyer that has lost a purchase cannot link its refund by the id, and counts it as a sale. Release 0.4 tagged the last 4 bytes of a refund's secret under the pair key.
Three expected-to-fail tests showed that the tag was a claim and no proof: [any payer could set it](../bugs/sale-labeled-as-a-refund.md), a restart of the vendor lost it,
and the buyer read it only if it [already knew of its loss](../bugs/refund-of-a-lost-purchase.md).

**Decision.** Every payment's terms carry 8 bytes of a MAC under the payer's private key. The vendor copies them from the receipt into the refund's terms, and the buyer always verifies them.
One field serves both directions, so no flag says "refund". The vendor stores the token when it prepares the refund.

| option | why not |
| --- | --- |
| The token in the purchase's secret, which leaves the receipt's format alone | A receipt has no secret, so a vendor that refunds from a receipt alone has no token. It also leaves 96 random bits. |
| The token as the first 8 bytes of the refund's id | A retry keeps only those 8 bytes. Split into a nonce and a MAC, two purchases of one amount collide after 2^16, and the second could not be refunded. |
| The token in the blinding | A payer without its disk must derive the whole blinding from the lock's hash. |
| The token in the refund's invoice id | Every reader of that field would have to verify it first. |

**What the first design missed.** The vendor reads the token in the lock, before the commit, and the MAC covers only the 8 bytes that a series shares. So it could have marked a payment
by the token of a failed purchase, or many payments by one token. The wallet now counts a token once, and not after a recorded failure of its purchase.

**Cost.** 9 bytes in each lock and voucher offer. Receipts have text version 5, which a verifier written for 0.4 rejects. A sale of an earlier release has no token:
its refund works and links by its id, but a buyer that has lost that purchase counts it as a sale, where 0.4 would have read the tag.

**Tests.** `tests/wallet/recovery/lost_purchases.rs`, where the three tests that were expected to fail now pass, and the unit tests in `refund.rs` and `history_index.rs`.
