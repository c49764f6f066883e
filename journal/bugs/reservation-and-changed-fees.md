# A reservation failed after four relays had changed their fee

**Found by** a tester of the fix for [stale fees](stale-relay-fee.md).

**Symptom.** Five relays lowered their fee, and `reservation open` failed with `fee_too_high`.

**Cause.** A release corrects one relay's fee, and a reservation had four funding locks in all.

**Fix.** The first 12 releases for a fee, one for each hop of the longest route, do not count. An automatic reservation that gets no retry in a partition still gets none.

**Rejected.** A higher limit for every cause would send more locks to a beneficiary that has no room.

**Cost.** Up to 12 more funding locks for a reservation.

**Test.** `reservation_opens_after_five_relays_change_their_fee` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
