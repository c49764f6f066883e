# A party declares its own locks when it closes (L7)

**Problem.** A lock binds on its offerer's signature alone, and at a close each party submitted only
what the *other* had signed. So the one copy of an add that the ledger could ever see was on the
receiver's disk. Take a payer P, a relay R and a payee:

1. P signs an add. R forwards it, and R's countersignature to P is lost.
2. The payment is paid downstream, and P gets its receipt directly.
3. P has heard nothing from R and closes unilaterally, with the state before the add.
4. R loses its disk. P has stopped using the channel, so no resume gives R the add again.

The ledger paid the old state. P kept its receipt and its money, and R lost the amount. Everyone was
honest and only one disk was lost, so this was inside the guarantee. It came up while reading the
engine against the rules; `honest_close_keeps_a_lock_that_a_wiped_peer_forwarded` failed before the
change. The earlier models had neither a ledger nor amounts.

| option | verdict |
| --- | --- |
| List the case as outside the guarantee | No. A unilateral close and a lost phone often have one cause: the peer went silent. |
| Forward only after the offerer holds the countersignature | It costs a round trip on every hop of every payment, for a case that is rare. |
| Keep answering resumes during a dispute | The wiped peer must reach the offerer within the window, and a node would merge lists on a channel that the ledger may already have decided. Acting on a release from such a list loses money. |
| The submitter adds its whole own lists | A submitter could then add a settlement that it never sent, after claim expiry, and be paid without a timely filing. |
| The submitter declares only its adds | Chosen. It can only cost the declarer. Its settlements reach the ledger as filed proofs (L3), and its releases as `Release` actions. |

**Two details that the first sketch got wrong.**

- Deciding by lock index ("count it if the decided state has not reached its index") revives the
  lock of `close_from_a_backup_does_not_revive_a_fenced_lock`: an add that was never delivered, voided by a fence, and found again on a restored
  backup. The relay has refunded upstream by then. Declarations therefore count per *version*, and
  any list that the peer holds for that version replaces them.
  `close_from_a_backup_does_not_revive_a_fenced_lock` pins this.
- A declared lock may spend money that the submitter's previous list settled. It is therefore taken
  from the payout after the filed proofs are applied, not from the state's balance.

**Cost.** An add that was never delivered now becomes a pending lock. A live peer releases it at its
next visit. If the peer is gone for good, the money returns at claim expiry (90 days) and not at the
end of the dispute (30 days), like any lock that such a peer did receive.

The models `payer-closes`, `relay-closes`, `payee-closes` and `close-from-backup` check the rule.
