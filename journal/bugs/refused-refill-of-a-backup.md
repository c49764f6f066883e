# A refused refill took effect after a restore (D1b)

**Found by** an independent test, on real processes behind a proxy that held and replayed their ledger requests.

**Symptom.** A wallet queued a refill that exceeded its account, was backed up, and sent five more syncs, which the proxy held. Restored from that backup, it showed the refill as `refused`.
The operator then funded the account, the proxy delivered the held syncs, and the ledger applied the refill. The money stayed the wallet's own.

**Cause.** A refusal was final once the ledger had seen the highest sequence in the store, and the lost store had signed higher ones.
A sequence starts from the last signed time so that it exceeds those, but a boot's first sync knows only the time in its backup.

**Fix.** A boot's first view makes no refusal final. The node syncs again, with a sequence from that view's time.

**Rejected.** Raising the sequence at every boot's first view would also cover proposals. It costs the ledger a write for each boot of each node.

**What remains.** The sequences of two stores can still overlap if both have had a view in the same second of the ledger's time.

**Tests.** The model `refused-refill` finds the defect `RefuseOnFirstView`. The fault search has delayed refills and old disks, but its checker does not judge refusals.
