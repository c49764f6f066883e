# Open: two live processes with one key

**Found by** a review of the documented limits.

**Symptom.** One process takes the payment of an invoice, and the other shows that invoice as `expired`. Both can also sign a state for the same version.

**Cause.** A process that has verified its store assumes that nothing else signs with its key.

**No complete fix exists.** A second process that receives no message has the same inputs as a single one that is out of range, which must still give final answers.
A peer that hears both could notice them; that is not built.

**Expected to fail:** `known_issues::second_process_with_the_same_key_does_not_deny_a_sale` in `lab/conformance`, on a clone of the running engine.
