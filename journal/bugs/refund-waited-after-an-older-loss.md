# A refund waited for its payer after an older loss of history

**Found by** a code review, and reproduced on real processes.

**Symptom.** A vendor had lost its store, made a sale, and rebooted. `POST /v1/refunds` waited its whole timeout for the absent payer, although the channel peer had answered after a second.

**Cause.** The wait ended once the whole history was complete, which it never is after a loss. The refund needs only the history since its sale.

**Fix.** The wait also ends once that is complete. A repeated `RegisterRefund` no longer writes its record again.

**Test.** `refund_after_an_older_loss_is_prepared_once_the_channel_peer_answers` in `tests/wallet/lost_purchases.rs`. **Cost.** One more request to the node in each poll.

**A related lead that is no bug.** `describe_sale` searches only the newest 1,000 history entries for the receipt of an invoice without a record. By reading, an older entry cannot match:
only `confirm_payment` appends a received payment, it rebuilds the invoice's record in the same commit, and a taken invoice is never pruned.
