# A disk image without a later channel paid a mistyped batch again

**Found by** a tester of storage.

**Symptom.** A wallet paid `Week 1` over a new channel, and booted from an image from before that channel, without the ledger. `Wek 1` paid again, with exit code 0 and no `--force`.

**Cause.** A batch asked its recipients only if a known channel showed a loss or had not answered. No known peer can show that an image lacks a channel; only the ledger can.

**Fix.** Each row first asks its recipient whenever `history` is not `complete`, which includes every boot until its first ledger sync. That needs no `--force`.
A payment that the node has made since the run read its records is not taken for a lost one. A dry run asks after its quotes, so that an absent recipient does not delay it.

**Rejected.** Requiring `--force` would make it a habit after every restart in an outage. Paying after a short wait without an answer repeats the payment when the recipient returns.

**Cost.** In such a boot, a row takes one more round trip for each 64 payments that its recipient has from this wallet. The payment to an absent recipient starts only after the answer, so it does not outlive the command.

**What remains.** The payee's receipt keeps such an image from paying one refund twice. But `refund` does not see a repayment by hand over the missing channel:
`image_that_lacks_a_channel_refunds_no_sale_that_it_has_repaid_by_hand` is expected to fail.

**Test.** `image_that_lacks_a_channel_pays_no_batch_again_under_a_mistyped_name`.
