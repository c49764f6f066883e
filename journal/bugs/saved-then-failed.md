# A saved payment later answered `failed` (S6)

**Found by** the fault search: seed 99002871, of the 20,000 from 99000000 at 209344f. Reproduced on real processes.

**Symptom.** The payer and a channel peer lost their disks within a second. The payer then answered `failed` for a payment that it had reported as `saved`. Nothing was paid twice.

**Cause.** The payer's old store had the payment as pending without a lock. Such a payment failed once every channel had resumed without showing a newer signature.
The wiped peer showed none, and the payee, which held the receipt, was not awaited.

**Fix.** A peer's silence counts only if it cannot have lost its disk. The stored state holds the nonce of the peer's last fence (S5). If the peer resumes in that same boot, it has run since
the store was written, and has seen all that any copy signed. If it resumes in another boot, or the channel closes without a resume, only the payee's answer ends the payment.
That decision is stored in the commit that takes the peer's new fence, since a later boot could not tell.

| rejected | why |
| --- | --- |
| Keep the mark of a repeat for a known id | The failure needs no request. A repeat that comes after the resume is too late. |
| Notice that the peer's copy is older | A wiped peer adopts the payer's copy before it sends its own, and a copy of the same age looks like a plain reboot. |
| Always wait for the payee | After a crash of only the payer, which is the common case, its channels do know. |

**Cost.** If the payer crashes while a payment looks for a route, and a channel peer has restarted since its last fence, that payment stays `recovering` until its payee answers. It holds no money, and other payments go on.

**Not covered.** An id that an old store has no record of, and that is sent again without `--repeat`, can still fail after both ends of a channel have lost their disks. [Promises](../../docs/promises.md#limits) has always listed that.

**Tests.** `saved_payment_does_not_fail_on_a_pending_backup_beside_a_wiped_peer` in `tests/wallet`, and `restored_payer_with_no_lock_waits_for_the_payee_if_its_peer_…` in `lab/conformance`, for a wiped, an old and a closing peer.
`payment_without_a_lock_fails_after_a_reboot_while_the_payee_is_off` restarted the relay too, and so required `failed` in the very state of this bug. It now pauses the relay, and a second test has the restart.
