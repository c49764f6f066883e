# Closing an old proposal dropped the queued one that corrects it

**Found by** a tester of [the requests' lifecycle](request-lifecycle.md).

**Symptom.** With one proposal at the ledger and a queued one to the same peer, closing the first removed both, without a warning. Closing the second warned that the first "has replaced it".

**Cause.** The queue and the warnings identified a request by its peer, whereas the ledger withdraws a proposal by its id.

**Fix.** A withdrawal replaces only a queued request with an equal opening, and keeps the warning about another proposal. It succeeds if the remaining proposal was listed when the user closed hers, or is a later one of hers.
Any other remaining proposal is still reported, without a claim about their order. Never reporting it lost, since `channel close --all` would then succeed beside a proposal whose answer was lost.
The withdrawal of a wallet without an account succeeds too: it had warned of "no account".

**Cost.** None.

**Tests.** `withdrawal_of_one_of_two_proposals_to_a_peer_leaves_the_other_without_a_warning`, `withdrawal_of_an_old_proposal_keeps_the_rejection_of_its_correction`, and the workload `Corrections` of `request_lifecycle.rs`.
