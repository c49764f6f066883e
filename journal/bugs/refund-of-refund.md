# The refund of a refund counted as a sale

**Found by:** a tester who checked a record of clients' requests.

**Symptom:** A customer ran `refund` on a refund, and the vendor saw two sales.

**Cause:** Any receipt could be refunded, but the history marks only the refunds of sales.

**Fix:** The node refuses to prepare such a refund. The page already had no button for it.

**Rejected:** Marking it: the customer's takings would then show a refund without a sale.

**Test:** `refund_of_a_refund_is_refused` in `tests/wallet/books.rs`.

**Cost:** A customer returns a refund with `pay`. A wallet that has lost the purchase recognizes only a [tagged refund](refund-of-a-lost-purchase.md), and returns any other as an
ordinary payment.
