# A payment stays committed if its payee returns within the margin (open)

**Found by** a tester who checked a record of clients' requests. A payee restarted before the secret arrived, and had no radio contact for 66 days. With everybody in contact again, the payment stayed `committed` until day 90. No money is lost.

**Cause** (by reading). Within the off-ledger margin, `settle_payment` neither settles nor releases, since an earlier boot may have filed the proof (L5).

**Not fixed.** It was found too late for an attempt. A payee with a complete history could release once a view of this boot shows the lock pending on the closed channel.

**Test.** `known_issues::payment_is_final_when_its_payee_returns_within_the_off_ledger_margin` in `lab/conformance`, expected to fail.
