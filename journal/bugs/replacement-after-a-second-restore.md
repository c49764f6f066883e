# The replacement of a void channel stayed void after a second restore

**Found by** a tester of the fixes for a restored ledger.

**Symptom.** A payment of 20.00 on it was missing, although both accounts held their deposits.

**Cause.** A reopening skips no generation, and a certificate does not show that the pair had agreed to skip one.

**Fix.** Each view has a signed statement of the generations that such a channel skipped. A node stores it and returns it with the certificate, and the ledger then skips those generations only.
The node also stops asking for the forfeited channels, which would otherwise displace the replacement.

**Rejected.** Requests of both ends alone: they also ask while an earlier channel with payments awaits its deposit. A field in the certificate: those of earlier releases must stay valid.

**Cost.** One signature for each replacement in every view, for the newest 256. The statement is lost if both ends lose their stores.

**Tests.** `replacement_of_a_void_channel_returns_after_a_second_restore` and `forfeited_channel_does_not_displace_its_replacement_after_a_second_restore` in `tests/wallet/void_channels.rs`;
the ledger's `reopen::replacement_skips_only_the_generations_that_it_had_skipped`.
