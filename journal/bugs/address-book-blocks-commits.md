# A held `payees.lock` stalled every commit

**Found by:** a code review, and a tester of the clients and connectors.

**Symptom:** While another process held the lock and a request saved a payee, a payment was answered only after the lock's release.

**Cause:** The edit waited without a timeout on the only blocking thread, which also runs commits.

**Fix:** Reads and edits of the address book each run one at a time, and the pool has a third thread, so a commit always finds one. An edit
gives up after 10 s.

**Rejected:** A larger pool alone is filled by more requests.

**Test:** `payment_is_saved_while_another_process_locks_the_address_book` in `tests/wallet/stalls.rs`.

**Cost:** Up to two more threads while the address book is in use.
