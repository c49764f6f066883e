# A ledger with an unset clock stopped payments between correct clocks

**Found by** a tester of the operator's tools.

**Symptom.** After 20 days the ledger booted at 1970 and continued from its stored time. A kiosk that visited it then refused every lock of its peers with `clock`.

**Cause.** A node preferred any answer of its boot to its wall clock and its peers. The ledger knew that its clock was [unset](ledger-clock-set-after-start.md), but did not say so.

**Fix.** A view marks its time as a lower bound while the ledger's system clock is unset, or over an hour ahead of its time. The node then estimates the time as it does after a boot without the ledger, and does not call a later wall clock wrong.

**Rejected.** Refusing visits until the clock is set: without the internet, no channel could close.

**Test.** `ledger_clock::relay_forwards_after_a_visit_to_a_ledger_with_an_unset_clock`.

**Cost.** One byte in each view.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
