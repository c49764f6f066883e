# Setting the ledger's clock let a payout be paid twice

**Found by** a tester of the operator's tools.

**Symptom.** After two days without power the ledger booted at 1970. A payer visited it and paid a batch. The clock was set and the payer restarted, and the same list under another name was paid without `--force`.

**Cause.** The [age of an entry](age-without-wall-clock.md) took the ledger's time as an upper bound on the payment's, so the ledger's later step counted as age.

**Fix.** A time that the ledger [marks as a lower bound](stale-ledger-time.md) dates no entry. Otherwise the bound is the later of the ledger's time and the wall clock, which covers a ledger that boots with its last saved time.
A wrong wall clock can then only keep a payment recent for longer.

**Rejected.** Counting only the ledger's uptime. A ledger that runs for an hour a day would make every weekly payout need `--force`.

**Tests.** `setting_the_ledger_clock_does_not_end_the_repeat_check` and `correcting_a_saved_ledger_clock_does_not_end_the_repeat_check` in `tests/wallet/ledger_clock.rs`.

**Cost.** After a restart, such a payment stays recent until a day of uptime or a later entry proves its age.

**Still open.** If both machines boot with a saved time that is over a day old, neither knows it at the payment. The ledger's next start with the right time then looks like the end of a real downtime.
**Expected to fail:** `tests/wallet/known_issues/ledger_clock.rs`.
