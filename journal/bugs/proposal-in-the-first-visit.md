# A proposal in the first visit after a restore forfeited a gain

**Found by** a tester of the fixes for a restored ledger.

**Symptom.** A payee lost the 20.00 of a closed channel by proposing the next one.

**Cause.** The node learned only from the answer to that visit that the channel was void.

**Fix.** The ledger rejects actions on proposals in a visit whose revision is lost or precedes the accepted loss. The user repeats the command. A later withdrawal by the node was rejected: the peer may accept first.

**Test.** `void_channels::payee_cannot_propose_in_its_first_visit_after_a_restore`.
