# A repeated preparation reported money that was not reserved

**Found by** a tester of payments under load.

**Symptom:** With the vendor off, `prepare` exited with 4, and its repeat with 0 and "unchanged". The reservation failed later, unseen.

**Cause:** The plan counted an opening reservation as existing, and gave no id to wait for.

**Fix:** `existing_cents` counts only open reservations. An opening one is returned as the entry's `id` and `amount_cents`, so the command and the page follow it. No second one starts.

**Rejected:** Restarting the search would discard a funding lock that is under way.

**Test:** `repeated_preparation_follows_the_reservation_that_is_opening` in `tests/wallet/reachable_funds.rs`.

**Cost:** The repeat waits as long as the first run.
