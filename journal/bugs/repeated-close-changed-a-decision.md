# A repeated close paid a lock that the lost close had refunded

**Found by** a tester of the fix for [forgotten closes](forgotten-close.md). The relay had refunded the payer, and lost 20.00.

**Cause.** The old outcome was the only record of a release at the ledger. The payee discarded it, and accepted the lock again.

**Fix.** A node stores the decided incoming locks of an outcome before it gives that outcome up. It releases or settles each of them as before, also after a restart.

**Cost.** One more store read per channel at a boot or a changed listing.

**Not covered.** A receiver that is dishonest, or has lost its disk too, can still decide otherwise. Funding locks have [their own entry](repeated-close-lost-a-claim.md).

**Tests.** `old_ledger::repeated_close_refunds_a_refunded_lock` and `old_ledger::repeated_close_pays_a_paid_lock` in `lab/conformance`. The second also passes without the fix, and guards against releasing a paid lock.
