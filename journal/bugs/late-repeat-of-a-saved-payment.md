# The documented repeat of a saved payment answered `expired`

**Found by** a tester of the API. A client stores its request with `sent_at_ms`, and repeats it after the node's restart. Past the timeout it got 400 `expired`, although the payment was saved.

**Cause.** The deadline was checked before the id was looked up.

**Fix.** An expired request returns the stored payment of its id, or `conflict` if that is another payment. Without a record it is still `expired`, and the API's steps now say to go on with `is_repeat`.

**Test.** `repeats::repeat_after_its_timeout_reports_the_saved_payment`. **Cost.** None.
