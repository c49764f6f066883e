# A closed channel's old peer made a saved payment answer `failed`

**Found by** a tester of [the final ranks](refund-beside-frozen-channel.md), on real processes. That change caused it.

**Symptom.** A payer and its kiosk returned to backups from before a saved payment, which the payer's had as pending without a lock. The payer closed the channel, and only the kiosk saw the payout.
When they met while the payee was off, the payment became `failed`.

**Cause.** [Such a payment](saved-then-failed.md) is left to its payee once a channel resumes or closes with a peer that may be old too. Final ranks were a third way to verify a channel, which that rule did not know.

**Fix (S6).** Final ranks also leave the payment to its payee.

**Cost.** It stays `recovering` until the payee answers, as it does after the ledger has shown the payout.

**Tests.** `saved_payment_does_not_fail_on_the_final_ranks_of_an_old_peer` in `tests/wallet`, and `restored_payer_with_no_lock_waits_for_the_payee_if_its_old_peer_answers_for_a_closed_channel` in `lab/conformance`.
