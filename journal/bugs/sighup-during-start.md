# SIGHUP killed a starting node

**Found by:** a tester of the storage.

**Symptom:** A reload killed a node that waited for its predecessor's lock.

**Cause:** The handlers were installed after the home was opened.

**Fix:** They are installed before it. The one for SIGHUP also precedes the reading of the configuration. The default action applies only while the program loads and parses its arguments.

**Test:** `sighup_does_not_kill_a_node_that_waits_for_its_home` and `sighup_does_not_kill_a_node_that_reads_its_configuration` in `tests/wallet/start_and_stop.rs`.

**Cost:** SIGTERM during that wait takes effect only after it.
