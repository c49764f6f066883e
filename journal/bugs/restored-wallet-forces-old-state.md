# A restored wallet forced a close with its backup's state

**Found by** a tester of backups and restores.

**Symptom.** A vendor was restored from an 80-day-old backup that held a reservation. Its first sync forced the close, unasked. The honest customer was away for 35 days, so the ledger paid the old state,
and the vendor lost a saved sale of 30.00.

**Cause.** L4 and V14d force a close for a lock near its claim expiry. They took the locks of an unresumed copy for open, although the node knew of its restore, and so bypassed the check that refuses a user's forced close.

**Fix.** If the store was found old or copied after a channel's last resume, those rules freeze the channel, submit its state and file its proofs, but start no window (L8c). The ledger pays once the peer has submitted
its newer state, or once the user forces the close. Both boots are stored, so the rule outlasts the sync and a reboot. A filed proof counts by the time of its filing, so a late payout loses no lock.

| rejected | why |
| --- | --- |
| Do nothing until the channel resumes | The next hop could settle off the ledger after the previous hop's refund, at the relay's cost. It is the defect `NoOldStateFreeze`. |
| Ignore a lock whose claim is worth nothing | An old store does not know the lock's later claims. |
| Start no window after any boot | A plain reboot would then let an absent peer freeze a channel until its user acts. |

**Cost.** If the peer is gone for good, the money of such a channel waits for `channel close --force --accept-risk`, which `channel list` names. That includes a home that was only moved to another disk, since it equals a restored one. A channel whose peer is in reach is still closed, at the right balances, if the first sync precedes its resume.
An undetected disk image equals a reboot, and still starts the window.

**Tests.** The models `old-lock-at-payer`, `-relay` and `-payee` (defect `ForceOldState`) and `withheld-settlement`. `lab/conformance/tests/conformance/old_states.rs` varies the node, the kind of lock and a reboot.
`restored_vendor_starts_no_dispute_window_with_its_old_state` runs the symptom on real processes.
