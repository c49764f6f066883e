# One rejected action kept a kiosk from accepting channels

**Found by** a tester of the security guards.

**Symptom.** A peer with a channel of 0.01 asked a kiosk to forward close actions that did not decode. Another wallet's proposal was still unanswered after 20 visits of the kiosk.

**Cause.** The kiosk forwarded those actions at every visit, and the ledger rejected them each time. To avoid a busy loop, a node dropped all its answers to proposals after any rejection.

**Fix.** A node answers the proposals of every view. Only a new answer starts a visit at once, so a rejected one waits for the next regular visit.
The rejection of a peer's actions no longer delays the node's own visits.

**Rejected.** Omitting only the rejected answers: two of them would alternate, and each would count as new. Dropping a rejected forward: an honest peer's actions can fail on a quota, and succeed later.

**Cost.** Rejected answers and forwards are repeated in each visit until their proposal or channel ends.

**Test.** `rejected_actions::node_accepts_a_proposal_although_each_visit_has_a_rejection`. It gets its rejections from proposals that exceed the account.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
