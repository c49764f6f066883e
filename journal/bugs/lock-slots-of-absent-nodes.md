# Locks of absent nodes took every slot of a channel

**Found by** testers of the protocol, the core and the wallet.

**Symptom.** After 48 customers had left without countersigning, or were away at the kiosk's restarts, a vendor could not be paid. One payout with a long timeout to phones that were
off left its wallet unable to pay. Quotes passed, and the failures blamed a node that was running.

**Cause.** A settled lock keeps its proof until its payer countersigns (C4), and counted against `lock_slot_count` meanwhile. A wallet's own locks could take every slot, also those
that a relay signs toward an absent phone.

**Fix.** Only open locks count against `lock_slot_count`. An own lock with over 60 s left leaves the last 4 slots to interactive payments. A lock that expires while it waits for a
slot is released as `too_many_locks`.

**Limit.** A state holds 256 locks per direction. If that many await their payers at once, the relay refuses further ones with `too_many_locks`, which a quote does not predict.
Dropping a proof earlier would cost a relay its money after a disk loss.

**Tests.** The last two of `tests/wallet/stuck_locks.rs`.

**Cost.** The resume of such a channel carries up to 256 locks in place of 48.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
