# `refund` returned a sale that was already paid back

**Found by:** a tester of the wallet's commands.

**Symptom:** The vendor returned a sale with `pay`, and `refund` then paid it again without `--force`.

**Cause:** Only `pay-all` looked for an equal recent payment.

**Fix:** The preparation of a refund warns of an equal [recent](age-without-wall-clock.md) payment to that payer after the sale,
unless that is a refund itself or was refunded. The command then needs `--force`; the page, the API and the bindings show the
warning.

**Rejected:** Correcting the manual instead.

**Test:** `refund_after_an_equal_payment_needs_force` in `tests/wallet/repeats.rs`.

**Cost:** The preparation reads the recent history.
