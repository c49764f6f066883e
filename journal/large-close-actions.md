# Open: a peer does not forward a large close

**Found by** a code review.

**Symptom.** An end that cannot reach the ledger sends its close actions to its peer (L9). If they exceed 192 KiB, the peer drops them, and the payout waits for the sender's own visit or the end of the window.

**Cause.** All forwarded actions share the size of one visit, so that peers cannot delay a node's own filings on a slow uplink. They have one signature, so the peer cannot split them.

**Not fixed.** Accepting one message of any size would only move the limit to the mesh's 512 KiB. A fix needs a submission in pages, in the protocol and at the ledger.

**Expected to fail:** `closes::peer_forwards_close_actions_that_exceed_one_visit` in `lab/conformance`. It reaches the size with copies of one submission, not with many locks.
