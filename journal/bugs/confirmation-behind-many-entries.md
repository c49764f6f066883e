# A second tab missed a payment behind 50 history entries

**Found by** a tester of the page's fixes. "Pay now" paid again if 50 entries or five minutes lay between it and another tab's payment.

**Cause.** The check before a request read one page of recent history.

**Fix.** A confirmation notes the history's next sequence, and the check reads every entry from there on. The warning of a recent payment reads 1,000 entries.

**Test.** `confirmation_finds_a_later_payment_behind_many_sales`. **Cost.** One more local request for each confirmation.
