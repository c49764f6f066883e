# A stopped relay hid the payee's refusal of an invoice

**Found by** a tester of [the search beside an excluded channel](offer-on-an-excluded-channel.md). It is a regression of that fix.

**Symptom:** An invoice could not use its vendor's new channel, and the relay of the older one had just stopped. The payment failed as `timeout` after 14 s and advised waiting for that relay, although a new invoice was payable.
Before the fix it failed as `refused` after 4.8 s and advised a new invoice.

**Cause:** `diagnose_failure` reported the refused channel only if no attempt was open.

**Fix:** It reports it beside an open attempt too. A new invoice can use that channel, whatever the other attempt waits for.

**Test:** `invoice_that_excludes_the_only_live_channel_fails_as_refused` in `tests/wallet/second_channel.rs`.

**Cost:** The refusal still takes 14 s, since the other relay may return.
