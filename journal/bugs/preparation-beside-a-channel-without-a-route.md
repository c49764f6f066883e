# `prepare` waits in vain beside a channel without a route

**Found by** a tester, as a lead, and then reproduced on real processes.

**Symptom:** A payment has spent the prepared money and the rest of the only channel with a route to the vendor. Another channel still has money. `prepare` waits 30 s and exits with 4.

**Cause:** The budget of `prepare` counts every channel, so it plans a reservation that no known route can fund. That search may take 120 s, and the command reports it as undecided after 30 s.

**A wrong guess** blamed `advance_restorations`, which takes a balance in any channel as unspent money. A wallet that had never reserved, and had spent its only channel with a route, also exited with 4.

**Not fixed; rejected without a trial:** Leaving out the channels without a known route, or ending the search early. A query or a later table can still bring a route through the other channel, so either would fail preparations that succeed today.

**Test:** `preparation_ends_after_the_only_channel_with_a_route_is_spent` in `tests/wallet/known_issues/prepared_funds.rs`, which is expected to panic.

**Since then:** [One funding plan](../decisions/one-funding-plan.md) has fixed it, and the test passes.
