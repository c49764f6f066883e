# Open: a hub ignores the resume of a hub channel that it has closed

**Found by** a tester of payments under load.

**Symptom.** A funder closed its hub reservation while a relay under it was off, and restarted. Its history stayed `unverified` with its peer, the hub and the ledger in reach, so `pay-all` refused and advised `--force`.

**Cause,** by a reading of the code. `find_named_hub_channel` skips closed channels, and the hub prunes them. The funder waits for the hub as a source of its history until the first hop ends.

**No fix was tried.** The hub could answer with its final claim. Or the funder could store that it has verified the closing state.

**Test.** `history_of_a_rebooted_funder_is_complete_although_its_hub_channel_is_closing` is expected to fail.
