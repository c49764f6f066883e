# A mistyped invoice id let a sale be paid twice

**Found by:** a tester of the wallet's commands.

**Symptom:** `invoice --replaces` with one wrong digit gave a new code, which the customer paid although the sale was paid.

**Cause:** Any id was accepted, since a store may have lost the invoice.

**Fix:** An id without a record must carry the 16-bit tag by which a node recognizes its own invoices on any store.

**Rejected:** Refusing only with a complete history: a replacement is most needed just after a restart, when it is unverified.

**Test:** `replacement_of_a_mistyped_invoice_id_is_refused` in `tests/wallet/books.rs`.

**Cost:** An invoice from before the tag cannot be replaced once its record is lost. One mistyped id in 65,536 has a valid tag.
