# A relay refunded a lock whose next channel was void, and paid it later

**Found by** a tester of the fix for [void channels](void-channel-funded-again.md). After a lost database and a repeated roster, an honest relay lost 20.00.

**Cause.** A void channel shows no locks and counts as closed, which the relay took for proof that its forward was gone. Funding the channel again reopened that lock.

**Fix.** The relay keeps the incoming lock while the stored state or the pending list of a void channel of its own ledger holds the forward. A funded channel of the same or a later generation ends the wait.

**Rejected.** Keeping the channel void, which strands its whole deposit.

**Cost.** If the pair gets no channel again, the earlier hops stay locked until their claim expiry.

**Test.** `old_ledger::relay_keeps_its_incoming_lock_while_a_void_channel_can_be_funded_again` in `lab/conformance`. Funding locks take the same check and have no test.
