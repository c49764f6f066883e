# A saved payment was refunded after a restore of the ledger and a relay

**Found by** a tester of the ledger's tools.

**Symptom.** The ledger had paid the first hop of a payment by the relay's proof, and the last hop had dropped the lock. Ledger and relay returned to one backup. The payer got its 10.12 back, and the relay lost 10.00.

**Cause.** A node kept only the incoming locks of a lost outcome. The restored relay found no forward, and released the lock in the repeated close.

**Fix.** The offerer also keeps the proofs and claims that the lost outcome had paid beyond its state. It files them before its submission, until the ledger has paid them again.

**Cost.** One filing for each such lock, after a restore only.

**Tests.** `lost_filings` in `tests/wallet` and in `lab/conformance`.

## Still open

If the ledger's backup already holds the close with the pending lock, the restored relay can release it before the offerer visits.
No fix was attempted. The ledger would have to defer each release until the offerer has confirmed the restore.

**Expected to fail:** `known_issues::restored_relay_is_paid_although_it_visits_the_restored_ledger_first` in `lab/conformance`.
