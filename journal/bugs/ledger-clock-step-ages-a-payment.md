# Setting the ledger's clock let a payout be paid twice

**Found by** a tester of the operator's tools.

**Symptom.** After two days without power the ledger booted at 1970. A payer visited it and paid a batch. The clock was set and the payer restarted, and the same list under another name was paid without `--force`.

**Cause.** The [age of an entry](age-without-wall-clock.md) took the ledger's time as an upper bound on the payment's, so the ledger's later step counted as age.

**Fix.** A time that the ledger [marks as a lower bound](stale-ledger-time.md) dates no entry. Otherwise the bound is the later of the ledger's time and the wall clock, which covers a ledger that boots with its last saved time.
A wrong wall clock can then only keep a payment recent for longer.

**Tests.** `setting_the_ledger_clock_does_not_end_the_repeat_check` and `correcting_a_saved_ledger_clock_does_not_end_the_repeat_check` in `tests/wallet/ledger_clock.rs`.

**Cost.** After a restart, such a payment stays recent until a day of uptime or a later entry proves its age.

## Both machines boot with a saved time

Neither knows at the payment that its time is stale, and the ledger's next start with the right time looks like the end of a real downtime. No step can therefore count as age.

**Fix.** The ledger stores the sum of its clock's steps in the same commit as its time, and signs the difference as its running time. An entry of an earlier boot is old only if that time proves it too.
The condition is added to the earlier ones, so it ends no check sooner. A database of an earlier release starts with a sum of zero.

**Rejected.** Counting from the ledger's last start: each of its restarts would begin the 24 hours again.

**Tests.** `correcting_two_saved_clocks_does_not_end_the_repeat_check` and `running_time_of_the_ledger_adds_up_across_restarts`, in the same file.

**Cost.** One timestamp in each view and one small record per visit. If the payer never runs for a day and the ledger for under 24 hours between two equal payouts, the second needs `--force`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
