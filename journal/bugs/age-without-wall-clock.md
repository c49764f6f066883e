# A payout paid everyone twice after a clock reset

**Found by:** a tester of the wallet's commands.

**Symptom:** After a reboot with the clock at 1970, a rerun under a mistyped name paid again without `--force`.

**Cause:** The check for an equal payment in the last 24 hours compared two readings of the wall clock. The page's warning of a
recent payment did the same.

**Fix:** An entry is recent until it is proven old. The first entry in each five minutes of a boot is stored with that period's
end, on the monotonic clock and, if the ledger has answered in the boot, on the ledger's. The uptime or a later signed time then
bounds the age of that period, and of every entry before it. `GET /v1/history?max_age_s=` gives the rest to `pay-all`, refunds and
the page.

**Rejected:** Distrusting only a clock that is known to be wrong: one that is two days ahead after a reboot looks right. No time
limit: every weekly payout would need `--force`, which also overrides the check for lost history.

**Test:** `only_ledger_time_ends_the_repeat_check_of_a_batch_after_a_restart` in `tests/wallet/repeats.rs`.

**Cost:** One small record per five minutes with entries, in an existing commit. After a restart, an equal batch under a new name
needs `--force` until the node has run for a day or the ledger's time proves the age. Entries of 0.3, and those of a boot without
the ledger, get a ledger time only from a later entry.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
