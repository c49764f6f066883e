# `prepare` waits in vain beside a channel without a route (open)

**Found by** a tester, as a lead, and then reproduced on real processes.

**Symptom:** A payment has spent the prepared money and the rest of the only channel with a route to the vendor. Another channel still has money. `prepare` waits 30 s and exits with 4.

**Cause** (read, not traced): `advance_restorations` takes a sufficient balance in any channel as proof that the money is unspent, and tries to reopen the reservation. `prepare` waits for a reservation that no route can fund.

**Not fixed; this option was not tried:** Storing the first hop in each `Restoration`, which changes the policy's record. The budget of `prepare` may need the same distinction.

**Test:** `preparation_ends_after_the_only_channel_with_a_route_is_spent` in `tests/wallet/known_issues/prepared_funds.rs`, which is expected to panic.
