# The close of a channel whose ends never met was not paid

**Found by** a tester of channels, on real processes.

**Symptom.** One end closed, both visited the ledger, and each said that it waited for the other.

**Cause.** A copy at version 0 counted as lost, so the second end withheld its consent (L8).

**Fix.** The store notes each channel that it has known since its opening: one that is new to a list that was not restored, or is in the list at a home's first start. Such an end consents
if the peer's submission shows nothing later. A wiped or restored store has no note, and neither has a channel that 0.3 learned of; there the second user closes too (`tests/wallet/known_issues/upgrades.rs`).
The upgrade does not add the note, since 0.3 stored the same record for an unused channel and for a lost copy.

No rule can add it. In execution A the ends never met under 0.3. In B the peer paid this end, whose home was then restored from a copy made before they met. This end upgrades, and the peer closes with version 0, honestly in A.
The files and the ledger's answers are equal. Consent is right in A, and in B gives up the payment while a newer backup could still prove it. So the node leaves the close undecided, for its user or the window.

**Rejected.** Consenting whenever the peer submits version 0, which lets a peer reset a wiped node's channel at once.

**Cost.** One record per channel.

**Test.** `channel_whose_ends_never_met_is_paid_out_at_the_second_ends_visit` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
