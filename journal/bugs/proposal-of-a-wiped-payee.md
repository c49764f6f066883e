# A wiped payee's proposal forfeited a void channel

**Found by** a tester of the fixes for a restored ledger.

**Symptom.** The ledger loses a channel on which a payee gained 20.00, and the payee loses its store. Its `channel open` to that peer passes without a warning, and the 20.00 never return.

**Cause.** The check against such a proposal trusted the balance of a copy that had not resumed.

**Fix.** If the peer had a deposit, a node does not propose while its store shows that the copy may be old. That holds if the channel has not resumed since a restore or a loss of history,
if it is at version 0 and the store did not see it open, or if its recorded payout exceeds the node's deposit.
The peer helps where the payee cannot know: an end that has paid on the void channel refuses the proposal until its user accepts.

**Rejected.** Refusing on every copy that has not resumed. A void channel cannot resume, so after plain reboots neither end of a channel with two deposits could propose.

**Cost.** If both ends may have a gain or an old copy, they get no new channel until the operator enters the lost roster or deposits.

**Tests.** `wiped_payee_cannot_propose_beside_a_void_channel`, `wiped_payee_cannot_propose_beside_a_void_channel_that_was_open`, `payer_refuses_the_proposal_of_a_payee_with_an_old_store`
and `restarted_end_of_an_unused_void_channel_can_propose` in `tests/wallet/void_proposals.rs`.

## Still open

A payee can still propose if it has lost its channel list too, or if nothing shows that its store is an old backup. The payer's user can then accept, after a warning that this reverses the payments.
**Expected to fail:** `payee_with_an_old_store_cannot_propose_beside_a_void_channel` in `tests/wallet/known_issues/old_ledger.rs`.
