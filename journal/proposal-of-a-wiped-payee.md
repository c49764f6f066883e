# Open: a wiped payee's proposal forfeits a void channel

**Found by** a tester of the fixes for a restored ledger.

**Symptom.** The ledger loses a closed channel on which a payee gained 20.00, and the payee loses its store. Its `channel open` to that peer passes without a warning, and the 20.00 never return.

**Cause,** by reading. The check against such a proposal trusts the balance of a copy that has not resumed.

**Not attempted.** It could also refuse while the store lacks that channel's state.

**Expected to fail:** `wiped_payee_cannot_propose_beside_a_void_channel`.
