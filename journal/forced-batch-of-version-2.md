# A forced batch can repeat a payment of release 0.2 (open)

**Found by:** a tester of the clients.

**Symptom:** A batch is paid under 0.2; the payer upgrades and loses its store. `pay-all --force` then pays a recipient again if the
batch's name is not in its canonical spelling, as with a typographic apostrophe, or if that row was paid after a failure. By reading,
`refund --force` has the second case too.

**Cause:** Those payments have other ids than today's. The command looks for the old ids only in the payer's history.

**Not fixed,** and not attempted, for lack of time. A candidate: if the history is not complete, send each old id with `is_repeat`
before paying. It needs a bound on the failure count, and finds only the spelling that the user types.

**Test:** `forced_batch_finds_a_payment_with_an_id_of_version_2_after_a_disk_loss` in `tests/wallet/known_issues/upgrades.rs` is
expected to fail. It covers the spelling, with the old id passed to `pay --id`.
