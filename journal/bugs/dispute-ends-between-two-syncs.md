# A dispute ended between the sync that showed it and the one that answered it (L2a)

**Found by** a code review of the gateways, which reworded the promise. A review of the limits showed that a small rule keeps it.

**Symptom.** A peer forced a close with an old state. The victim synced on day 29 and next on day 32, so within 30 days each time, and the old state stood.

**Cause.** A node submits its state only after a view has shown it the dispute. That takes two syncs, and the window allowed for one.
A draining end had the same gap: it takes signatures until a view tells it to stop, and needs a further sync for the last of them.

**Fix.** A sync that leaves a party without a consent, or draining, keeps the window open for 30 days from then, and at most 30 days longer than it was at first.
The extension ends with that party's higher consent. *Invariant:* the ledger waits for the next sync of every party that relies on signatures which it has not submitted.

| option | why not |
| --- | --- |
| Send every channel's state in every sync. | It multiplies the size of all syncs, which gateways carry over the radio. |
| Extend once, at the first sync. | An early sync whose answer is lost uses the extension up. |
| Move the end for good, for a party that has not submitted. | It delays the payout also after that party has submitted, and misses the draining end. A prototype of it also hid the defect `ReplaceReleasedPart` from its model, which needs a window that ends after such a submission. With the chosen rule, that model finds the defect unchanged. |
| Extend by a whole window. | An end that sees a whole window keeps draining, so its own syncs would extend it to the limit. Making the node's comparison strict instead broke the test of that boundary. The extension is one second shorter. |

The log of the replicas holds records and not requests, so an upgrade replays nothing under the new rule.

**Cost.** A peer that syncs and never submits delays a forced close's payout from 30 days to at most 60. So does a gateway that repeats that peer's old syncs. Each sync of an awaited party writes one record.

**Tests.** `dispute_window.rs` of `lab/conformance`, and the models `single-syncs` and `single-syncs-draining`. The first model finds the defect `NoWindowExtension`.
They replace a test that expected the loss. `dispute_window_excludes_each_downtime` now reads the status by the submitter's sync, since the other party's would extend the window.
