# Accepting a withdrawn proposal made a new one

**Found by** a tester who read the fix for [stale answers](stale-answers-to-proposals.md).

**Cause.** `channel accept` sent `Open`, which the ledger stores as the sender's own proposal if it matches none. The peer could then open the channel at any later time.

**Fix.** It sends the new action `Accept`, which fails unless the peer still proposes that opening. `Answer` does not fit, since it never adds a deposit that the node has not proposed.

**Test.** `proposal_races::acceptance_of_a_withdrawn_proposal_fails_and_proposes_nothing`.
