# A ledger with a saved clock stopped payments between correct clocks

**Found by** a tester of the [fix for a stale ledger time](stale-ledger-time.md).

**Symptom.** After 20 days the ledger's machine booted with its last saved time. A kiosk that visited it refused every lock of its peers with `clock`.

**Cause.** The ledger cannot tell this from a quick restart, so it signs its time as exact, and L5 used only that time.

**Fix.** L5 accepts dates from the ledger's time to the node's wall clock, if that is at most 45 days later. A boot without the ledger trusts the same wall clock.

**Rejected.** Replacing an exact time by a wall clock that the peers confirm. A relay with an unset clock has only the ledger's time, and would refuse such payers even after all had visited.

**Test.** `ledger_clock::relay_forwards_after_a_visit_to_a_ledger_with_a_saved_clock`.

**Cost.** A dishonest payer can freeze a path longer by as much as its nodes' wall clocks are ahead, now also after their visits.

**Still open.** A payer that has visited this ledger uses its time, and nodes that have not visited refuse the date until they do.
A visitor whose own clock is unset likewise refuses the correct dates of a payer that has not visited.
**Expected to fail:** `only_visitor_of_a_ledger_with_a_saved_clock_pays` and `unset_relay_forwards_after_a_visit_to_a_ledger_with_a_saved_clock` in `tests/wallet/known_issues/ledger_clock.rs`.

**Attempts.** Each passed one of these tests. Neither was kept, since each widens what a dishonest payer may do while the ledger's time is right. The costs are calculated, not measured.

- A node without an answer in this boot accepts dates back to its last signed time. The only visitor then pays. But after any reboot without the ledger, a backdated lock's claim expires 75 days after the signed time:
  30 days after an estimate that is 45 days later, and sooner after a later one. That may suffice for a node that visits every 30 days. No fault search checked it.
- A visitor with an unset clock accepts dates up to its peers' median, if that is at most 45 days after the ledger's time. The unset relay then forwards.
  But of two peers, the later one is the median. One dishonest peer could thus freeze such a relay's funds 45 days longer, and no visit would prevent it.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
