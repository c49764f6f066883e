# A restored relay released a paid lock on a channel that returned as closed

**Found by** a code review of two fixes that were written side by side, and reproduced in `lab/conformance`.

**Symptom.** The ledger had paid a pending lock, and then lost its whole channel. The channel returned as closed with the lock pending. The relay, restored from a backup, released it and lost 12 cents.

**Cause.** The offerer [repeats a lost proof](proof-lost-by-ledger-and-relay.md) before its submission, but skipped that while the channel was void. A channel that returns by its net amount needs no submission.

**Fix.** The offerer also files while the void channel can be funded again, so its proofs precede its request to reopen it.

**Cost.** One filing for each such lock, even if the channel never returns.

**Test.** `lost_filings::payer_repeats_the_proof_before_its_void_channel_returns_as_closed` in `lab/conformance`. It needs `start_stored_ledger`: the harness's other ledger signs no revision and keeps no entries, so it reopens no channel.

## Still open

If the relay's backup holds the ledger's statement of the close, the relay can return the channel itself before the offerer visits. That is the [open case](proof-lost-by-ledger-and-relay.md#still-open) of a restored pending lock.
