# Five closes that needed both ends at the ledger

**Found by** testers of the core and of the wallet's reports, and by the check of the clients' record, on real processes. In each, the two ends were in contact and one reached the ledger, which L9 says is enough.

| symptom | cause | fix |
| --- | --- | --- |
| With a reservation or lock open, both ends stayed `closing`. | Only a frozen end sent a notice, and the end at the ledger froze only after the other had submitted. | After a visit, an end with both close flags and an open lock sends the notice. An ordinary lock first gets [its grace period](notice-after-the-grace-period.md). |
| `channel close` exited with 5 for a channel that the proposer had learned of from its peer. | The stale proposal has the channel's id, and was found first. | A proposal whose channel is known is ignored. |
| A wallet restored from its phrase never saw a frozen channel. | The peer sent no certificate for it, and the wallet had no key to check the outcome with. | The certificate is sent until the payout. Without a ledger key, the certificate's signer signs the outcome. |
| A reservation across a closed channel never ended. | The proxy counted only ordinary locks. | It also runs while a funding lock is pending. |
| After an idle close, the end without the ledger stayed `closing`. | A final state is paid at the first visit, with no notice. | A failed visit repeats the final state, and a peer that has closed answers with the notice. |

**Rejected.** Freezing a closing channel whenever a visit fails. If neither end reaches the ledger, that stops locks which the two could still resolve.

**Cost.** An end that gets the notice and cannot reach the ledger freezes the channel, so its locks then depend on the peer's access. Each failed visit sends one message per such channel.

**Tests.** `tests/wallet/stalled_closes.rs`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
