# A withdrawal succeeded while a changed proposal remained

**Found by** a tester of the fix for [stale answers](stale-answers-to-proposals.md). The answer to a raised deposit was lost, `channel close` said "No money has moved", and the channel opened.

**Cause.** The node withdrew the id that it knew. The ledger accepts an unknown id, so that a withdrawal can be repeated.

**Fix.** A withdrawal or a refusal fails if the visit's view still has a proposal of that pair in the same direction, and names its id.

**Rejected.** Withdrawing by peer, which would remove a proposal that the user has not named.

**Test.** `proposal_races::withdrawal_fails_if_a_changed_proposal_remains`.
