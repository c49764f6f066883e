# Open: a payee without its disk releases a lock whose proof it has filed

**Found by** a review of the limits, which had called this case unavoidable. A test on the virtual clock then reproduced it.

**Symptom.** A payee settled a lock of 0.10, missed its relay for 32 days, filed the proof, and lost its disk. The payer then sent an abort, and the payee released the recovered lock.
The filed proof still settled the first hop. The payer paid 0.12, the first relay kept that, and the payee got nothing.

**Cause.** The payee trusts an abort for a recovered lock, and does not ask the ledger, which has the only copy of the proof.

**No fix was tried.** The payee could wait for a sync before it releases a recovered lock that is old enough to have been filed, or whose channel is frozen.
That makes an honest payer's refund wait for the ledger, against promise 2. A [hub's backup](hub-loses-its-vouchers.md) does not help: this payee has reached no channel peer since it got the secret.

**Test.** `payee_without_its_disk_keeps_a_filed_lock_although_the_payer_aborts_it` is expected to fail.
