# The checker missed a lock that only a loaded state showed

**Found by** the fault search, in one of the 20,000 seeds from 95000000 at 46c39fa.

**Symptom.** Seed 95006048 violated `RelayCovered` for a lock of 58 cents. No money was lost: the ledger paid the relay its incoming 65 cents, and `NodeBalance` held.

**Cause.** The relay stored the incoming lock and its forward in one commit, and crashed before it emitted that commit's events. The payer was dishonest, so the checker ignored its events,
and the channel never resumed. The lock therefore appeared only in the states that the relay loaded at each boot, whose locks the checker skipped. A loaded state named no funding lock at all.

**Fix.** The checker learns the locks of a loaded state, and a boot reports each open incoming funding lock as `signed`. Such a lock is judged like any that is left to the ledger:
`RelayCovered` compares its amount, and `NodeBalance` the payout.

**Rejected.** Excusing a relay whose peer is dishonest would hide real losses. Counting a loaded state as one that the node acted on would reopen the resolved locks of every old disk.

**Cost.** One history record per open incoming funding lock and boot, in runs that record a history.

**Tests.** `incoming_lock_that_only_a_loaded_state_shows_…` and `incoming_funding_lock_that_was_only_loaded_…` in `lab/checker` also show that an unpaid relay is still a violation.
`boot_events.rs` in `lab/conformance` covers the event. The seed passes with the same 247 faults.
