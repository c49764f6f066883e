# SIGHUP killed a starting node

**Found by:** a tester of the storage.

**Symptom:** A reload killed a node that waited for its predecessor's lock.

**Cause:** The handlers were installed after the home was opened.

**Fix:** They are installed before it. The default action still applies from `exec` until the configuration is read.

**Test:** `sighup_does_not_kill_a_node_that_waits_for_its_home` in `tests/wallet/start_and_stop.rs`.

**Cost:** SIGTERM during that wait takes effect only after it.
