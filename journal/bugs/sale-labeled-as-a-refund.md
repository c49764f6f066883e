# A customer could make its payment count as a refund

**Found by** a tester of recent fixes, on unchanged programs. Both cases were regressions, and lost no money.

| case | cause | fix |
| --- | --- | --- |
| A payment with the id of any prepared refund was omitted from the takings of a vendor that had ever lost history. | The payer [tagged a secret](refund-of-a-lost-purchase.md) by the id alone, and the payee believed the tag after any loss. | The payee and the amount must be those of the prepared refund. The tag counts only if the payee has lost payments to that payer. |
| A sale with the refund id of the vendor's running payment was omitted until a restart, although that payment failed. | [The link to a running payment](refund-before-its-sale.md) was made for a pending one too, and never undone. | Only a committed or recovering payment that is no refund itself is linked, and only while it runs. |

**Tests.** `id_of_a_refund_to_another_wallet_marks_no_payment` in `tests/wallet/lost_purchases.rs`, and `payment_that_fails_turns_no_sale_into_its_refund` in `tests/wallet/takings.rs`.
No test covers the narrower scope of the loss.

**What remains.** A payer can still set the tag, by a receipt that it signs for a purchase that never was, and a wallet that has lost its purchases cannot check it. The payment is then in the history and the balance, but not in the takings, which name the omitted amount in a warning.
Undoing the tag was rejected: that bug needs only a lost disk and an honest refund, and this one gains the payer nothing.
The wallet has the same disk and gets the same messages as after a real purchase that it lost, so no rule is right in both.

**Expected to fail:** `refund_of_a_forged_receipt_is_a_sale` in `tests/wallet/known_issues/takings.rs`.

**Later.** A [token in the terms](../decisions/refund-token.md) replaced the tag. Only the refund of a sale without a token still counts as a sale.
