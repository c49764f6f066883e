# Open: routing tables show a node's rounded balances

**Found by** a code review of the threat model.

**Symptom.** Whoever knows a node's key, as its payee does, finds the balances of its channels in a table, to three significant bits.

**Cause.** Every node can be a relay, so each reports its channels under its address, and payers choose routes by those balances.

**No fix was built.** These options were only considered:

| option | drawback |
| --- | --- |
| Hiding the own side of a node with one channel | The other side is needed to pay it, and moves by the same amounts. |
| Reporting only a channel's total | A channel that one end has funded still shows that deposit. Payers would find depleted channels only by probing, which a carried route cannot do. |

**Expected to fail:** `table_of_a_payee_is_independent_of_the_payers_balance` in `crates/routing/tests/routing/balance_privacy.rs`.
