# A long payout exceeded its own node's request rate

**Found by:** a tester of the wallet's commands.

**Symptom:** With one channel peer away after a restart, a list of 3,000 rows ended with `limit_reached`.

**Cause:** The command asked for the history of every row ten times a second, and took a 429 as fatal.

**Fix:** It asks again only for unverified rows. The client repeats any request without an effect for up to 3 s after a 429.

**Rejected:** Skipping the check with `--force`: a run without it would still fail for the wrong reason.

**Test:** `history_requests_of_a_long_list_wait_for_the_rate_limit` in `tests/wallet/agency/faults.rs`.

**Cost:** A read reports a lasting limit 3 s later.
