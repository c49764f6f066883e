# `town join` said `queued`, and had accepted nothing

**Found by:** a tester of the operator's tools.

**Symptom:** Between two windows of a gateway, the command exited with 4. The channel was still `offered` after the next window.

**Cause:** The command starts with a ledger sync, and passed on the `queued` of that empty sync.

**Fix:** It exits with 5 and "nothing was accepted". Queueing the consents lost: the user would accept from an old membership and balance, and a wallet that has never synced has neither.

**Cost:** A resident without a connection still joins only during a window.

**Tests:** `join_between_two_windows_says_that_nothing_was_accepted`.
