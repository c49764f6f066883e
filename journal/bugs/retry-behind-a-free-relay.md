# A payment used up its attempts after a relay became free

**Found by** a tester of the fix for [stale fees](stale-relay-fee.md).

**Symptom.** After a quote, one relay dropped its fee and an earlier one lowered its rate. The payment failed at once with `timeout`.

**Cause.** A retry took a computed fee of 0 for an unknown policy, and restored the previous fee afterwards. The earlier relays' proportional fees were then for another amount, and they refused in turn.

**Fix.** One backward pass computes all fees. Only a relay of unknown policy keeps its previous one.

**Rejected.** More attempts do not help, since each retry undid the last correction.

**Cost.** None known.

**Test.** `proportional_fees_are_recomputed_behind_a_relay_that_became_free` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
