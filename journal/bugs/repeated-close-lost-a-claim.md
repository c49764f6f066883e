# A repeated close paid a relay nothing for a reservation

**Found by** a code review of the fix for [repeated closes](repeated-close-changed-a-decision.md), and then reproduced in `lab/conformance`.

**Symptom.** The ledger had paid a relay's incoming funding lock for a voucher of 0.04, and then lost that close. The repeated close refunded the whole lock to the absent funder. The beneficiary kept its 0.04, at the relay's expense.

**Cause.** Once the ledger has paid, the relay drops the ended outgoing lock (C4), so the outcome holds its last copy of the claim. It discarded that outcome, found no forward, and ended the lock as never forwarded.

**Fix.** The record of a lost outcome also holds the claims that its incoming funding locks were paid for. The node redeems them again before it ends anything, also after a restart.

**Rejected.** Storing the ends too. A beneficiary's record already repeats its end, and a relay that ended a lock before its reopened next hop could miss a higher claim.

**Cost.** One claim per paid funding lock of a lost close stays in the store.

**Test.** `old_ledger::repeated_close_pays_a_funding_lock_whose_next_hop_was_dropped` in `lab/conformance`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
