# A second `stop` returned while the node still ran

**Found by:** a tester of the clients and connectors.

**Symptom:** The directory was still locked after `stop` had returned in one of two threads.

**Cause:** The second call found the node taken, and did not wait for the first.

**Fix:** A mutex is held until the node's thread has ended.

**Rejected:** Holding the node's own lock would block other calls, which should fail at once.

**Test:** `embedding_program_has_its_directory_back_after_each_concurrent_stop` in `tests/wallet/start_and_stop.rs`.

**Cost:** None.
