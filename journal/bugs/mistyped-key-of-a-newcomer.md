# A newcomer with a mistyped ledger key stayed `queued`

**Found by** a tester of refills and gateways.

**Symptom.** Each request answered `queued` beside an online gateway, and nothing warned. With the right key in `config.toml`, the node did not start.

**Cause.** The ledger cannot decrypt a request that is sealed for another key, and the node only backed off. `init` had pinned the wrong key.

**Fix.** The node warns when a gateway rejects a sync, while the pinned key has signed nothing for this wallet or for a known gateway. `ledger_key` replaces such a key, and the queued request then goes out.
It also warns if the key is no curve point, so that nothing can be sealed for it; a first version missed that half of all typos.
Failing the request lost: a dishonest gateway can claim a rejection and deliver it later (U5).

**Cost.** A dishonest gateway can cause a false warning at a wallet that has never synced.

**Tests.** `newcomer_with_a_wrong_ledger_key_gets_a_warning`, `newcomer_is_warned_of_a_mistyped_ledger_key_and_corrects_it`.
