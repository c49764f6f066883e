# A dispute window lasted only 23 days if it began while the ledger's time lagged

**Found by** a tester of the operator's tools, on real processes.

**Symptom.** After an outage of 6.5 days the ledger's machine booted with its saved time, or at 1970. A payer forced a close with an old state before the ledger had stepped to the true time.
The payee returned 25 days later, and had lost a `saved` payment of 40.00.

**Cause.** The window ended 30 days after the lagging time. The step to the system clock was below 7 days, so it counted as days of that window.

**Fix.** The ledger stores whether its time is a lower bound. A step of over 2 hours from such a time is recorded as a downtime, which postpones the running windows and claim expiries.

**Rejected.** Recording every gap at a start: each routine outage would then delay every forced close and refund. Following a forward step while running: a wrong step could not be undone.

**Cost.** One record. After such a step, forced closes and expiries are later by its length.

**Tests.** `correction_of_a_saved_clock_shortens_no_dispute_window` and `setting_an_unset_clock_shortens_no_dispute_window` in `tests/wallet/ledger_downtime.rs`.

## Still open

If a saved clock is corrected while the ledger is stopped, or after its last request before a stop, it never sees that it lagged. The step then equals a downtime of that length, which counts if it is 7 days or less.
**Expected to fail:** `correction_of_a_stopped_ledger_clock_shortens_no_dispute_window` in `tests/wallet/known_issues/ledger_clock.rs`.
