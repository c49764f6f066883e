# Payments to sleeping phones took every lock slot of a channel

**Found by** a tester of the limits and power modes.

**Symptom.** 48 phones each paid one sleeping phone behind another kiosk, with a day's timeout. Every counter payment between the two kiosks then failed, with 99,951.00 free.
With payees that were off, the block outlasted the payments' deadlines and a reboot of both kiosks.

**Cause.** The [earlier fix](lock-slots-of-absent-nodes.md) kept slots free only of a node's *own* long locks. A relayed lock competed by its rank alone, and each payer's first lock has rank 0.
An open lock held its slot until its payee returned. Long locks also raised the rank of their payer's counter payment, filled the queue, and made a wallet avoid its hub channel.

**Fix.** C6. Interactive and long locks have separate slots, queue limits and ranks at every hop. A lock holds its slot only until its payer's deadline, and only in the boot that signed it.
After that it counts against the size of the state, of which long locks get 3/4: 192 of 256, or 6 of a hub channel's 8. The special rank of own long locks is deleted.

Options that lost:

- A share of the same 48 slots. It lowers the rate of payouts, and expired locks still end all remote payments.
- Only ending the slot at the deadline. That moves the block to the 256 locks of a state.
- Deriving the class from the lock's date, which needs no memory. A batch with one deadline would turn interactive in its last minute, all at once, and the class would depend on wall clocks.
- Ending the rank at the deadline too. One payer could then fill a state with short locks, a minute at a time.

**Cost.** A state can hold 96 current locks in place of 48, and expired ones up to 256, so a resume beside absent payees is larger. With `lock_slot_count = 256`, one payer's long locks get 144 slots
at a relay in place of 192.

**Limit.** A state is finite. Interactive locks whose payee vanishes in the seconds before it is noticed can still fill it: 256 locks, or 64 beside a full share of long ones, or a hub channel's 8.
Long payments still wait for each other's slots until their deadlines.

**Tests.** `lab/testnet/tests/testnet/lock_slots.rs`.
