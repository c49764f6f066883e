# `pay --all --timeout 2` was refused although its quote passed

**Found by** a tester of [the fix for paused nodes](late-start-after-a-pause.md). It was a regression of that fix.

**Symptom:** If the payee could receive less than the payer had, the command failed as `expired`.

**Cause:** A maximum quote that falls short waits 2 s for more routes, and that counts against the payment's timeout.

**Fix:** `POST /v1/quotes` takes `search_timeout_ms`. With `--all` it is the timeout less 1 s, and at least 500 ms. The command then paid in 0.9 s.

**Rejected, without a trial:** Not counting the quote, which would let a paused node pay late again.

**Test:** `tests/wallet/short_sweep.rs`.

**Cost:** With a timeout below 9 s, the quote can miss a slow route.
