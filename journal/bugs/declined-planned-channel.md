# A planned channel that was declined once never opened

**Found by:** a tester of the operator's tools.

**Symptom:** Both ends showed `accepted`, and `town check` prescribed `town join` for the end at which it did nothing.

**Cause:** The ledger hides a declined proposal from its recipient. The proposer and the ledger's summary counted it as a standing consent.

**Fix:** A declined proposal is `offered` again at its proposer, whom `town check` names. Proposing again without the user lost: it would undo each decline at once.

**Cost:** None.

**Tests:** `declined_channel_is_offered_again_to_its_proposer`.

**Later find, by a tester of this fix:** Between equal roles, the decliner's `town join` matches the declined proposal, so the channel opens while its proposer sees `offered`. The ledger now skips a declined proposal. That alone is not enough, since her wallet keeps its consent, so it also accepts no proposal by itself while her own is declined. The test is `declined_channel_between_equals_waits_for_its_proposer`.
