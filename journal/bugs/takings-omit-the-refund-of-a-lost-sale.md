# Takings omitted the refund of a lost sale

**Found by** a tester of the clients.

**Symptom.** A vendor lost its store, and on a later day refunded an earlier sale by its receipt. That day's takings showed no refund, and no warning.

**Cause.** A sent payment counted as a refund only if the history had its sale.

**Fix.** A payment to an address with the memo of a prepared refund counts too. Only the wallet's own user writes that memo. Its `refund_of` stays null, since the memo has only the first digits of the sale's id.

**Rejected.** A stored mark would miss the refunds that exist already.

**Cost.** A client that replaces the memo still gets no mark for such a refund.

**Test.** `takings_count_the_refund_of_a_lost_sale`.
