# `address` failed at a paused node

**Found by:** a tester of the page and the command line.

**Symptom:** It exited with 5 after 45 s, although it needs no node.

**Cause:** Only a node that was not running led to the address without hints.

**Fix:** So does a node that is unavailable or does not answer within 10 s.

**Test:** `address_is_printed_while_the_node_is_paused` in `tests/wallet/command_input.rs`.

**Cost:** A slower node gives no hints.
