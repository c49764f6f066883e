# An expired replacement hid the payment of its sale

**Found by:** a tester of the page and the command line.

**Symptom:** A sale's new code expired while the original invoice was `checking`. The till said "It was not paid" and `status` exited with 3, also after the payment had arrived.

**Cause:** Only a cancelled replacement got a `sale_receipt`, and the clients took a replacement's status for the sale's.

**Fix:** Every replacement that is neither open nor paid gets the receipt. One that has ended unpaid has a `sale_status` while an earlier invoice is `checking` or `unknown`.
`wait=final` waits while that is `checking`, the till shows it, and `status` and `cancel` exit with 4. The search reads the sale's list of invoices, since links end at a lost record.

**Rejected:** Reporting the replacement itself as `checking`. Its own status is final and true.

**Test:** `sale_with_an_expired_replacement_is_undecided_and_then_paid` in `tests/wallet/undecided_sales.rs`.

**Cost:** One read per invoice of the sale.
