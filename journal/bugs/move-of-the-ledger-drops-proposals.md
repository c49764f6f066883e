# A move of the ledger deleted every proposal

**Found by:** a tester of the operator's tools.

**Symptom:** `town join` had exited with 0. The ledger's directory moved to another disk, the operator dismissed the recovery, and the channel never opened.

**Cause:** The start of a recovery removed all proposals, before the operator had said whether anything was lost.

**Fix:** The end of a recovery removes them, and a dismissal keeps them. A recovering ledger applies no action, so none can open meanwhile.

**Cost:** None. After a real loss the proposals are still removed, which the guide now says.

**Tests:** `proposal_survives_a_dismissed_recovery_and_not_an_ended_one`.
