# Proposals in a backup opened after a restore

**Found by** a tester of the fixes for a restored ledger.

**Symptom.** A withdrawn proposal took 80.00 from its proposer. Another replaced the void channel that it had become, which reversed a payment of 20.00.

**Cause.** The restored ledger kept its proposals, and nodes accepted them automatically.

**Fix.** A start on a copy, or an accepted loss, removes all proposals. Users propose again, also after a plain move. Repeating withdrawals was rejected: the recipient may visit first.

**Tests.** `withdrawn_proposal_does_not_open_after_a_restore` and `restored_proposal_does_not_replace_the_channel_that_it_became` in `tests/wallet/void_channels.rs`.
The second passed with the fix taken out, since a payer that knows the void channel now refuses the proposal. It therefore also runs with a restored payer.
