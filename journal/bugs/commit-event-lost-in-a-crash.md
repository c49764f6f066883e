# The checker did not know of a commit whose event a crash had lost

**Found by** the fault search, as "the payer answered both committed and failed".

**Sequence.** A payer stored the commit of two parts, and crashed before the effects of that write: neither the secret nor the `committed` event left it. It booted and answered `committed`.
The payee lost its disk 0.2 s later, before the secret had arrived, and the search then kept all nodes apart. In that phase, 14 s of the simulation are 20 days at the ledger.
The channels closed on day 60, the ledger refunded both parts on day 90, and the payer met the payee on about day 140.

**Wrong guess.** The first reading took the simulation's seconds for real ones, and saw a payment that failed after five minutes, within its grace period.

**Cause.** The nodes were right: `committed` is paid only if the secret reaches the payee within the grace period. The checker has that rule, but applies it to committed attempts, and the history named none.

**Fix.** A payer reports each committed attempt at every boot (`commit_loaded`), as a boot already reports signed locks. The checker's rule is unchanged: the attempt was committed, and its lock waited for the whole grace period.
The history of the failing run, which lacks the new event, still violates it.

| rejected | why |
| --- | --- |
| Repeat the `committed` event | The checker compares its time with the deadline. |
| Take the answer `committed` as evidence for every attempt | An uncommitted attempt with a stuck lock would then excuse a failure. |
| Let the simulator record the events of a crashed write | Real processes lose them too. |

**Tests.** `boot_reports_each_committed_part`, `grace_period_of_an_uncommitted_attempt_excuses_no_failure`, and the sequence itself in
`committed_set_fails_only_if_its_wiped_payee_gets_no_secret_before_the_claim_expiry`: a meeting on day 58 pays, and one on day 145 does not.

**Again, after locks got a salt.** The history then named a lock by its salted id, but the record of an unsplit payment stores no salt. So `commit_loaded` matched no attempt, and the fault search raised the same false alarm.
The boot now takes the salt from the lock on its channel, which the rule needs to be open anyway (`boot_reports_an_unsplit_commit_with_the_hash_of_its_lock`).
