# A short payment of prepared money failed after a reboot with a kiosk off

**Found by** a tester of the fix that waits for resuming channels before a release. It was a regression of that fix.

**Symptom:** `pay --timeout 4` failed with `timeout` after 3.5 s, although its quote passed.

**Cause:** The release waited 4 s for the absent kiosk's resume, however little time the payment had.

**Fix:** The wait for resumes and echoes takes at most half of the remaining time. That payment now took 1.9 s.

**Rejected:** No wait long after the boot. Idle channels resume at a limited rate, so the time since the boot does not show that a peer is away.

**Test:** `short_payment_takes_prepared_money_after_a_reboot_with_a_channel_peer_off` in `tests/wallet/second_channel.rs`.

**Cost:** A payment with a timeout below 8.5 s waits less for slow echoes.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
