# Open: a saved payment later answered `failed`

**Found by** the fault search: seed 99002871, of the 20,000 from 99000000 at 209344f. It also fails at 46c39fa.

**Symptom.** The payer and a channel peer lose their disks within a second. The payer then answers `failed` for a payment that it had reported as `saved`.

**Cause,** from the history and the code. The payer's old store has the payment as pending without a lock, so the boot presets its failure. A repeat of a known id drops its mark.
The wiped peer shows nothing newer, and the payment fails without the payee's answer. Nothing is paid twice.

**Not attempted.** Only the payee's answer could end such a payment. After a plain reboot, it would then stay `recovering` while the payee is away.

**Expected to fail:** `restored_payer_with_no_lock_waits_for_the_payee_if_its_peer_has_lost_its_disk` in `lab/conformance`.
