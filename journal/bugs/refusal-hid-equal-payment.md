# A refusal advised `--force` and omitted the equal payment

**Found by:** a tester of the wallet's fixes.

**Symptom:** After a restart with a peer away, `refund` and `pay-all` named only a possible backup. A user who ruled that out and
added `--force` paid twice.

**Cause:** `--force` overrides two checks, and each command printed only the first that failed.

**Fix:** One refusal names both causes, the equal payment first.

**Rejected:** One option for each check, which would break scripts.

**Test:** `refusal_for_unverified_history_also_names_an_equal_payment` in `tests/wallet/repeats.rs`.

**Cost:** A longer message.
