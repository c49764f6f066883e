# Relays with unset clocks refused correct dates

**Found by** a tester of the [fix for a stale ledger time](stale-ledger-time.md), which caused the case with a ledger.

**Symptom.** After 20 days the ledger and three kiosks in a line booted at 1970. Phones with correct clocks got `clock`, even after every node had visited. The same happened with the ledger down.

**Cause.** Phones used their wall clocks. The middle kiosk used the stale time, because a reading travels only in a resume, and checked L5 as if that time were exact.

**Fix.** L5 compares a date with a range. After a lower bound, the range covers the node's estimate and the 30 days after the bound, but starts at most 30 days before the estimate.
A node with an unset clock, no answer and no reading uses the 30 days after its last signed time. No range starts before the signed time, so a claim still expires at least 75 days after it.

**Rejected.** Omitting a lower bound from readings: after a short outage it is the best time that a peer with an unset clock can get. Undoing the earlier fix: one relay's visit would again stop payments.

**Tests.** `set_and_unset_clocks_pay_each_other_after_visits_to_a_ledger_with_an_unset_clock` and `node_without_any_time_source_accepts_a_correct_date` in `tests/wallet/ledger_clock.rs`;
`accepted_dates_widen_only_while_the_time_is_uncertain` pins the ranges.

**Cost.** In those two states, a dishonest payer can freeze its path for up to 30 days longer. After a lower bound, a claim may expire 45 days after the node's own estimate, not 75.

**Still open.** A payer with an unset clock and no correct reading dates its locks by the stale time. If that is over 15 days old, a node that knows the date and has not got the lower bound refuses them.
A restart of the payer fetches its peers' current readings. The fix is to send a new reading when the estimate steps; that changes the channel's messages and was not attempted.
**Expected to fail:** `payer_learns_the_date_that_its_peer_learned_after_their_resume` in `tests/wallet/known_issues/ledger_clock.rs`.
For the same reason, a relay without a correct reading still refuses correct dates after an outage of over 47 days.
**Expected to fail:** `unset_node_accepts_a_correct_date_after_50_days`, in the same file.

**Attempts.** [Accepting dates back to the last signed time](saved-ledger-time.md) passed the first test without a new message, but shortens the time to claim a backdated lock.
Accepting every later date at a node without any time source passed the second, but lets a dishonest payer freeze that node's funds without limit. Neither was kept.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).

**Fixed later, up to 45 days.** A node sends a new reading when its estimate steps forward by a day. That alone failed on real processes: a node that reboots sends no snapshot to a peer
that is still resumed, so its reading had never arrived at all. It now also sends one to a peer whose reading is missing or a day behind. Steps back are not sent, so readings cannot echo.
After 50 days the node with the set clock has no plausible time to send, so that test still fails.
