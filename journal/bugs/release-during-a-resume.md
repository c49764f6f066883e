# A payment after a reboot closed a reservation that it did not need

**Found by** a tester of [the fix for unreachable money](unreachable-money-in-the-policy.md), which caused it.

**Symptom.** Right after a reboot, a payment of 8.00 with 52.95 free closed a prepared reservation. Its kiosk then left, so the vendor could not be paid.

**Cause.** A channel that was still resuming counted as out of reach.

**Fix.** If the resuming channels would cover it, the payment waits for them as long as for an echo.

**Cost.** 4 s for a payment that needs prepared money, while a peer has been away since the boot.

**Test.** `tests/wallet/resuming_funds.rs`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
