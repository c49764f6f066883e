# A preparation added nothing beside a small reservation that was opening

**Found by** a tester of the fixes to quotes.

**Symptom:** While the user's reservation of 1.00 was opening, `prepare` reported it as added and exited with 0, although purchases there cost 2.00. Once it was open, the same command added 9.05.

**Cause:** The plan took any opening reservation for the whole amount at its payee.

**Fix:** The plan allocates as if every opening reservation were open. It follows the largest opening one only if it adds nothing.

**Rejected:** planning again after the wait, which the command, the page and each API client would have to repeat.

**Test:** `preparation_adds_to_a_small_reservation_that_is_opening` in `tests/wallet/reachable_funds.rs`.

**Cost:** Two searches for one payee can run at once.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
