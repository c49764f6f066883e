# An interrupted quote said "do not pay again"

**Found by:** a tester of the wallet's commands.

**Symptom:** `pay --quote` and `pay-all --dry-run` exited with 4 when the node was killed.

**Cause:** The client took every interrupted POST as possibly effective.

**Fix:** Quotes, decoding, the preparation of a refund and a dry run of `prepare` share the code of reads, and exit with 5.

**Test:** `interrupted_quote_exits_as_unreachable` in `tests/wallet/request_effects.rs`.

**Cost:** None.
