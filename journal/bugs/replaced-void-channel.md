# A new channel forfeited a void one

**Found by** a tester of [the fix for a lost roster](lost-roster.md).

**Symptom.** The ledger lost a roster. A payer that had spent 20.00 on a channel of it proposed a new one, which the kiosk accepted automatically. The repeated roster was then refused, and the kiosk lost the 20.00.

**Cause.** A pair has one channel at a time, and a node accepted any proposal that needed no deposit from it.

**Fix.** While the ledger can fund a void channel again, a node refuses its peer's proposals with `void_channel` if the peer's balance there is below its deposit. That covers open locks and reservations.
It also refuses if it has not resumed the channel in this boot, since its copy may be old. Its user can still accept. An end whose balance exceeds its deposit cannot propose either; the error names the amount.

**Rejected.** Funding the old channel after its replacement has closed: relays would have to keep its locks open for as long.

**Cost.** If the old channel never returns, such a pair needs `channel accept`, at a kiosk too.

**Test.** `void_channels::payee_keeps_a_void_channel_until_its_user_accepts_a_new_one`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
