# A downtime of the ledger freezes money beyond the promised 90 days

**Found by** a check of the documents against the code, and shown with the conformance harness.

**Symptom.** A payee vanishes with a lock open, and the ledger is down for 10 days. On day 92 the lock is still pending. The promises bound that freeze at 90 days,
and the wallet says "at the latest 90 days after the payment's deadline". The times of a reservation depend on the same expiries.

**Cause.** [A downtime](ledger-downtime.md), [a step of a lagging clock](dispute-during-a-clock-lag.md) and a restore postpone every running claim expiry (L2). The wallet's messages name the signed expiry.

**Not fixed.** A lock that expires while its proof cannot be filed [loses a saved payment](claim-period-after-a-downtime.md), which is worse than a late refund. No change of the messages was attempted.

**Tests.** In `ledger_downtime.rs` of `lab/conformance`, `lock_toward_an_absent_payee_ends_after_90_days_although_the_ledger_was_down` is expected to fail.
`lock_toward_an_absent_payee_ends_after_90_days` is its control without the downtime.
