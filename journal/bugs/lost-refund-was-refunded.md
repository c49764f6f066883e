# A wallet refunded a refund whose record it had lost

**Found by** a tester of the clients.

**Symptom.** A customer lost her store, and ran `refund --force` with the receipt of a refund. She paid 20.00, which the vendor counted as a sale.

**Cause.** Both checks read the history entry. The receipt's token proves the refund without one.

**Fix.** The node tests the token when it registers a refund. That replaces the check of the entry's memo, which the same token had set.

**Cost.** One MAC for each prepared refund.

**Test.** `lost_refund_is_not_refunded`.
