# A move of the ledger deleted every proposal

**Found by:** a tester of the operator's tools.

**Symptom:** `town join` had exited with 0. The ledger's directory moved to another disk, the operator dismissed the recovery, and the channel never opened.

**Cause:** The start of a recovery removed all proposals, before the operator had said whether anything was lost.

**Fix:** None; the bug is open. For a while a dismissal kept the proposals. A tester of that fix moved a copy from before a confirmed withdrawal while the proposer's phone was off. The status showed no missing change, and after the dismissal a kiosk opened the channel with her 50.00. A lost proposal costs one repeated command, and a revived one moves money without consent, so that fix was undone. A safe one hides each proposal until its proposer has synced with a known revision.

**Cost:** Users repeat `channel open` or `town join` after a move.

**Tests:** `proposal_of_an_unheard_wallet_is_not_offered_after_a_recovery`. `proposal_survives_a_move_of_the_ledger` is expected to fail.
