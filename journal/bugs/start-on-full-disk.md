# A node that started on a full disk was invisible

**Found by:** a tester of the storage.

**Symptom:** Commands said "no node is running", while a second node said that the home was in use.

**Cause:** Clients read only `api.address`, which the node could not write. On a read-only file system, the failed removal of that file also
ended the node.

**Fix:** While the home is locked, a client falls back to `api_listen` or `api.port`. That is safe since [requests are
signed](token-at-port-successor.md). A failed removal at the start is a warning.

**Test:** `node_that_starts_on_a_full_disk_tells_its_clients_the_cause` in `tests/wallet/start_and_stop.rs`.

**Cost:** A command during a boot waits for it instead of failing. A node without a configured or stored port is still found only once it
can write. Until then commands say that the home is in use, and name a full disk as a possible cause (`first_start_on_a_full_disk_is_not_reported_as_no_node`).
