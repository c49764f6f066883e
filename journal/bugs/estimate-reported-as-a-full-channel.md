# A failed payment called a channel full that had room

**Found by** random pauses of the nodes of `dry_run_takes_another_route_when_one_is_exhausted`, in 1 of 40 runs.

**Symptom.** A payment of 90.00 failed with "The payee cannot receive 90.00: its channel with relay … is full". That channel could carry 100.00.
A payment that needed two of its own channels also failed during an outage of 6 s, although its timeout was 120 s.

**Cause.** A split without a live path cannot probe, so it takes each balance of the table at the low end of its range, here 81.92. It took the shortfall for a fact, waited only 2 s for other routes, and reported it.

**Fix.** If the high ends would carry the amount, the failure names the hop that is out of reach.
If no own channel covers the amount, the split first waits for a live path, as long as any search without a usable route.

**Rejected.** Sending the parts anyway: a carried part that does not fit locks the others for minutes.

**Test.** `failures::carried_split_does_not_call_a_channel_full_that_may_have_room` in `crates/routing`. `tests/wallet/split_outage.rs` covers the wait.

**Cost.** One more flow computation per step of such a split. If the path stays down, the payment fails after half its timeout, or 5 s for an invoice with a short one, and asks for routes meanwhile.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
