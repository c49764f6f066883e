# A peer did not forward a large close

**Found by** a code review.

**Symptom.** An end that cannot reach the ledger sends its close actions to its peer (L9). If they exceeded 192 KiB, the peer dropped them, and the payout waited for the sender's own visit or the end of the window.

**Cause.** All forwarded actions shared the size of one visit, so that peers cannot delay a node's own filings on a slow uplink. They have one signature, so the peer cannot split them.

**Fix.** A node also forwards one larger message at a time. After a failed visit it leaves that message out of the next one, so its own filings get through.

**Cost.** A visit can be 512 KiB larger.

**Test.** `closes::peer_forwards_close_actions_that_exceed_one_visit` in `lab/conformance`. It reaches the size with copies of one submission.

**Still open.** The mesh carries no message above 512 KiB. A channel with 2,000 unused reservations needs 507,977 bytes, and claims add to that. A fix needs a submission in pages, in the protocol and at the ledger, and was not attempted.

**Expected to fail:** `closes::close_actions_for_2000_reservations_fit_into_a_message`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).

**Fixed later, without pages.** The transport already sent large resumes in fragments, so it now does the same for close actions and results, up to 12 MiB. The ledger takes 16 MiB.
One peer could then have displaced all other transfers, so the largest is evicted instead of the oldest. `peer_forwards_the_close_of_a_channel_with_2250_reservations` in `lab/testnet` replaces the test of the message's size.
