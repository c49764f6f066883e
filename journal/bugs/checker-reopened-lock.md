# The checker expected a second signature for a lock that was closed

**Found by** the fault search, in seed 96008195 at 46c39fa.

**Symptom.** `LockBound` reported a lock that closed at 220.6 s as due at 145.5 s. The nodes had kept the bound, and the payment was saved.

**Cause.** The payee settled the lock at 122.8 s, before its deadline, in a state that never reached the payer. It lost its disk at 199.2 s, got the lock back at the resume at 217.1 s,
and signed its settlement as soon as the secret arrived again. The checker kept only an end's last close. It therefore saw a payee that held the secret and left the lock open in an idle channel.

**Fix.** The checker keeps the periods in which a lock was closed before a disk loss reopened it. The time to sign runs only while the receiver's state holds the lock.

**Rejected.** Exempting a reopened lock would hide a late first or second signature. Using the first close would hide a late second one.

**Cost.** None in the nodes.

**Test.** `resolution_that_a_disk_loss_undoes_must_be_signed_in_time_both_times` in `lab/checker` has the same sequence at a relay. Either signature is still a violation if it is 0.1 s late.
