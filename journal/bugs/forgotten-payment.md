# Open: a payment whose payer and payee have both lost their disks

**Found by** a review of the documented limits.

**Symptom.** A repeat of the saved payment answers `unknown`. It does not pay again.

**No fix exists** without another copy. Take a payer and a payee with one channel and no third node in reach. In one execution the payer
pays 5.00 with the id A, and in another with the id B. Both nodes then lose their disks. The ledger, the keys and every backup from before the
payment are equal in the two, and so is all that the nodes receive afterwards. A repeat of A must be `saved` in the first and
must not be in the second, while `failed` is wrong in the first. Only an undecided answer is right in both, and `unknown` is that answer.
A relay adds nothing: it never learns the id, and keeps only the balances once the lock is dropped.
[The rules for lost history](../decisions/lost-history.md) describe what was tried.

**Expected to fail:** `history::repeat_is_saved_although_payer_and_payee_have_lost_their_disks` in `lab/conformance`.
