# Recovery by statements, instead of an incremental repair

## The problem

A ledger on an old database kept serving, and repaired itself one fact at a time: a lost channel was void until both deposits were back, and lost releases,
expiries and ends each had a statement, an action and a waiting rule of their own. Twelve known ways to lose or create money were gaps between those rules.
Nearly all had one cause: the ledger signed final answers ("no such channel", "this lock is paid") before it had heard the node that knew better.

## The options

| Option | Result |
| --- | --- |
| Keep the repair, and close each gap | Rejected. Each earlier fix had added a statement or a wait, and the next gap lay beside it. |
| Refuse to run on old records | Rejected. It stops a town for good, and one wallet that has used a test copy could cause that. |
| Pause, collect, decide once, and hold the rest | Chosen. The ledger answers nothing while it is ignorant, so a node needs no state for "void, but may return". |

The price is a pause that only the operator ends, and held locks that need a command each. Payments on open channels do not notice it.

## Choices inside it

- **An outcome's attestation has no revision.** The first sketch signed the revision into each statement. Outcomes are ordered by their content already (`Outcome::includes`),
  and a revision would have changed the signature at every sync, so that a peer would pass on each close result again and the models would see new states.
- **The ledger signs an attestation only when the request lacks its id.** Signing every closed channel into every view costs one signature for each channel that the account ever had.
- **A node compares, and returns only what is missing.** A recovering ledger still lists its channels. That needs no paging cursor, and the same comparison catches a statement that a peer passes on after the node was heard.
- **Statements are collected first and adopted at the end.** Adopting on arrival is simpler, but a test copy signs with the real key, and only the operator can tell its statements from lost ones.
- **A late statement does not block the node.** The sketch rejected its views until the operator decides. It would then miss a dispute on another channel, so it keeps its own listing and only its money is blocked.
- **A dismissal excuses only the runs that it has seen.** Excusing everything older, as an end does, would hide a lost withdrawal behind a move that the operator believed complete.
- **No suggested decision for a held lock.** "End it if another hop was refunded" looked safe, but a dishonest relay can release its incoming lock to get the payee's hop refunded, and parts share a condition.
- **Debts instead of an order.** Deposits and payouts are sums, so a channel is adopted whatever the balances are, and a shortfall is a listed number.

## Checks

Five models restore the ledger at every step, with the end at any time and lost disks. The seeds from 4,000,000,000 restore it in the fault search, also to an empty database.
Both fail with the defect `no_statements`, in which nodes take the old ledger's word. The scripted tests of `lost_decisions.rs` cover X6.

## What stays

A single replica that is rolled back as a disk image is in the same state as before the lost changes, so it pays a withdrawal until a wallet or its operator says otherwise.
Money that only lost disks knew of is gone: a deposit outside the books, or a channel whose two channel lists are lost.
