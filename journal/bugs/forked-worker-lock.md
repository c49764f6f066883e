# A forked worker kept a stopped wallet's directory locked

**Found by:** a tester of the clients and connectors.

**Symptom:** `start` after `stop` failed with "in use" while an idle worker lived.

**Cause:** The node only closed its descriptor, and the worker's copy kept the `flock`.

**Fix:** Locks are released explicitly, the address book's too. A socket has no such call, so a fixed `udp_listen` port stayed bound.
A stopping node now connects its socket to itself and sets `SO_REUSEADDR`. The same process sets that option for its next `bind` of the port, and clears it afterwards.
Leaving it set was rejected: two live nodes could then share a port without an error.

**Test:** `embedding_program_restarts_its_wallet_beside_a_forked_worker` in `tests/wallet/start_and_stop.rs`.

**Cost:** None.
