# A filed commit behind 1,024 other expired locks was never read (V14)

**Found by** a code review, and reproduced in `lab/conformance`.

**Symptom.** A vendor lost its disk with a voucher that it had shown as paid, and whose receipt was lost. The payment failed, although the funder filed its commit and all nodes visited the ledger every 29 days.

**Cause.** A visit asks for the filings of at most 1,024 locks, and each visit asked for the same ones. A relay with more idle expired locks missed the commit, and did not [close early](vendor-loses-voucher.md).
A vendor with more reservations of absent customers had the same bug, and never read the commit.

**Fix.** With more than 1,024, both page through the locks by expiry. An answer moves a cursor and starts the next visit, while the next lock is old enough to matter: expired at the vendor, and for 30 days at the relay.
A pass that is interrupted for an hour starts again, so the oldest locks never wait for a further interval. Up to 1,024 locks, nothing changes.

**Rejected.** One visit with all queries: the ledger applies 16,384 actions, and would drop the closes and proofs behind them.

**Cost.** At each regular visit, one more visit per 1,024 such locks.

**Tests.** `lost_commit_is_paid_behind_a_full_page_of_expired_locks_at_the_relay` and `lost_commit_is_paid_behind_a_full_page_of_expired_locks_at_the_beneficiary` in `lab/conformance`. Both showed `failed` without the fix.
