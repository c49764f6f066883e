# A failed payment called a channel full that had room

**Found by** random pauses of the nodes of `dry_run_takes_another_route_when_one_is_exhausted`, in 1 of 40 runs.

**Symptom.** A payment of 90.00 failed with "The payee cannot receive 90.00: its channel with relay … is full". That channel could carry 100.00.

**Cause.** A split without a live path cannot probe, so it takes each balance of the table at the low end of its range, here 81.92. It then reported the shortfall as a fact.

**Fix.** If the high ends would carry the amount, the failure names the hop that is out of reach. The payment fails at the same time as before, and its remedy is now the right one.

**Rejected.** Sending the parts anyway: a carried part that does not fit locks the others for minutes.

**Test.** `failures::carried_split_does_not_call_a_channel_full_that_may_have_room` in `crates/routing`. None on real processes, since the pauses hit it only rarely.

**Cost.** One more flow computation when such a split fails.
