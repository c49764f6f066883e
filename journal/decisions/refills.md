# Refills of an open channel

**Problem.** A vendor's channel fills while its kiosk has idle money in its account. The only remedy was to close and reopen. That needs both ends at the ledger,
ends the channel's reservations, expires its invoices, and leaves the pair without a channel if the uplink ends in between. The [rules](../../docs/internals/refills.md) are D1 to D5.

## The representation

Only the last option was built. The others were rejected by reading the code, not by measurement.

| option | verdict |
| --- | --- |
| The ledger fixes the final balances and opens the pair's next channel | The pair must pause from its last signature until an answer that a gateway can withhold. |
| A successor with a new id, to which the locks move | Lock references, the funding index, sessions, hub channels and the history's sources all hold the id, and S2b would need an exception. |
| One id, and one numbered certificate with both deposits | Two certificates can contradict each other after the ledger loses records, and lists of both ends can cross with different ones. |
| One id, and a cumulative certificate for each end | Chosen. The higher total wins on each side, so refills of both ends, repeats and returned statements merge in any order. |

Three choices removed most of the planned work:

- **The state holds the certificate,** 65 to 70 bytes for each end that has refilled. A resume and a submission then carry it without a new message, also for an end that has only its key.
  A state without a refill keeps its bytes and its signatures.
- **Only the depositor adds it.** The plan let either end, and so needed a rule for duplicates. Only the depositor can spend that money anyway. The price: a peer that sees the certificate first cannot pass it on.
- **A certified refill is spendable at once,** since the next list starts with it. The balance, the router and the owned total all read that one figure, so none of them changed.
  Routing tables and hints hold balances and no totals.

## What the first plan lacked

- **A refusal must last.** "Raise my deposit to D" is idempotent only once it has succeeded. A replay of a refused request would have applied after the next deposit, so refills take the sync's sequence, like proposals.
- **The ledger can lose a refill that a state has spent.** Rejecting that state would let the depositor's older one win. Paying it would let the signatures of a ledger's copy create money.
  The dispute therefore waits, and the submission itself becomes a statement for the operator.
- **A declared lock can spend a refill** that is in the same undelivered list, so a submission declares its refills too.
- **A wallet that was restored without the ledger's key cannot verify a refill.** Rejecting it would stop the channel of an honest vendor at its kiosk's next refill, against promise 3.
  Trusting the channel's certifier left a lying peer's gain unbounded. So each peer [returns the wallet's own signature on the ledger's key](../bugs/unverified-refill.md).

A code review found two bugs in the first version. A wallet with a forged refill could never close, because the ledger rejected its only state; it now submits the opening's.
And with two syncs on their way, a wallet kept showing a refusal after the second had got the refill.

## Checks

| check | size | violations |
| --- | --- | --- |
| 16 models, searched completely | 5.3 million states | 0 |
| 3 models of random executions | 1,000 each before gateways, and 300 each with them | 0 |
| fault search, 700 seeds from 9000001000 | 255,054 faults, 3,444 refilled channels, 223 recoveries of the ledger | 0. In 9 seeds, faults outside the guarantee caused a breach. |
| `storm` with 100 nodes for 1,200 s, without refills, before and after | 29,735 records | Equal, but for the size of the routing state, which another commit changed. |

| rule removed | what finds it |
| --- | --- |
| D1a: `RepeatRefill` | the model `refill` |
| D1b's first view: `RefuseOnFirstView` | `refused-refill` ([the bug](../bugs/refused-refill-of-a-backup.md)) |
| D3: `TrustRefill` | `dishonest-depositor` |
| D4: `RejectStateBeforeRefill`, `ShareUnappliedRefill` | `dishonest-depositor`, `dishonest-peer-of-depositor`, and the fault search |
| D5a: `NoRefillStatement` | `ledger-loses-dishonest-refill`, and the fault search |
| D1b's order, the declared refills, and the close on the opening | One sequence each in `lab/conformance/tests/conformance/refills.rs`, which failed when the code was removed. They have no `Defect`. |

The checker compares each state with the opening and the refills that the state names, and those with the ledger's payout. A run without payouts therefore cannot show an unfunded refill.

A model with a spent refill, a close and any two of a ledger's restore and a disk loss passed once, in 376 s on three threads. The tests keep two smaller ones: a restore at any time, and a disk loss after a restore.
