# A refund to an absent payer blocked the page's other payments

**Found by:** a tester of the wallet page.

**Symptom:** After a history loss, "Pay now" on a refund whose payer had left delayed another tab's payment for 30 s, and that was then
refused. "Refund" left the Pay tab blank for as long, and then showed an error without a button.

**Cause:** The page reads `/v1/refunds` again while it holds the spending lock, and that call had begun to wait for the payer.

**Fix:** Only the first read waits. A later one has a timeout of 1 ms: it still finds a payment of the refund, and on `expired` the page
keeps the id that the node has checked. The Pay tab shows the first wait with "Cancel", and its error above the form.

**Rejected:** A timeout of a few seconds that refuses the refund. It still holds the lock, and fails every refund over a slow route.

**Tests:** `tests/wallet/page_refunds.rs`.

**Cost:** A confirmation keeps the node's warnings of its first read while the history is not complete.
