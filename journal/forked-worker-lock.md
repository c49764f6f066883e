# A forked worker kept a stopped wallet's directory locked

**Found by:** a tester of the clients and connectors.

**Symptom:** `start` after `stop` failed with "in use" while an idle worker lived.

**Cause:** The node only closed its descriptor, and the worker's copy kept the `flock`.

**Fix:** Locks are released explicitly, the address book's too. A socket has no such call, so a forked worker still holds a fixed
`udp_listen` port.

**Test:** `embedding_program_restarts_its_wallet_beside_a_forked_worker` in `tests/wallet/start_and_stop.rs`.

**Cost:** None.

**Open:** `tests/wallet/known_issues/embedding.rs` shows the held port. `SO_REUSEADDR` would let two nodes bind one port without an error.
