# The record of the final build

A tester who wrote no product code checked commit 4239f2c against the requirements and the documents. No run lost money, reversed a `saved` payment or paid one twice.

## Method

A ledger and 16 nodes ran as processes under API and CLI clients for 40 to 70 s, with random faults. Then every channel closed, and each account was compared with the receipts.
The harness is an earlier tester's, outside this repository, with 48 checks. On one record they detected all 62 mutations. The machine's load was 20 to 85 on 32 cores.

Six checks were added, and each detected a mutation: every receipt's signature; stable answers; no negative balance; the sum of `history --csv`; tokens and file modes;
and the same final answers after a last kill and a restart in isolation (22,321 payments and 11,730 invoices). All six passed in every run.

## Counts

- **19 runs**, seeds 91001 to 91018 and 91020: 7 with the default faults, 2 without the ledger, 3 with phones offline, 2 with intact disks, 2 with internet links, 3 with ledger restores. Seven failed a check.
- **36,921 payments** in 158,890 calls: 13,520 saved (9,724 locks, 770 split, 3,026 vouchers), 15,161 failed, and 8,240 rejected or `unknown`.
- **5,711 faults**: 2,307 kills, 304 stops, 147 pauses, 386 old or lost disks, 237 storage faults, 367 link faults, 319 cut or delayed ledger paths,
  80 ledger kills and pauses, 6 ledger restores, 888 closes, 552 fee changes and 118 wrong clocks.

## Failures

| Seed | Failure | Cause |
| --- | --- | --- |
| 91010 | A lock stayed for 84 s, until the ledger returned. | [New, open](../bugs/lock-between-two-restored-lists.md). |
| 91016 | "You own" was 4.12 too high for 2 s, and not marked. | [New, open](../bugs/owned-money-counts-a-paid-lock.md). |
| 91006, 91018 | The estimated "You own" lacked the account for up to 2 s. | [Known](../bugs/owned-money-during-a-refill.md). |
| 91009, 91013 | A request with `is_first` ended as `unknown`. | The payer lost its store seconds before the request and restarted during it, and the payee had lost history earlier. The documents allow that answer; the check expects `failed`. The deciding rule was not identified. |
| 91017 | A `received` event came 8 s late. | The check's error: a partition withheld the countersignature (P10). |

The runs with ledger restores report the two checks of "You own" without failing. It was off by up to 315.31 in the run that was traced, for under 2 s at a restore, and not always marked as estimated. That is outside the guarantee.

## The relaxed checks

The harness had relaxed two checks. Both excuses are right in kind, and wider than needed, so every record was also checked more strictly.

- With a grace period of 1 s, any `committed` payment may fail late. The stricter check demands a fault on its route in the grace period. One payment needed the excuse, and had such a fault.
- An unmarked request may be `recovering` for 15 s after any close of its payer. Without the excuse one payment fails the check (91018): a new channel made the history `unverified` at the moment of the answer.

It also omits void channels from one comparison after a ledger restore, and has 14 general clients instead of 40.

## Not covered

Dishonest nodes, privacy, discovery, routing and mesh bounds, a town's scale, size limits, upgrades, the page, the bindings, `ledger setup`, the simulator, suspend and real power loss.
The lock bound is checked only as 27.2 s without a fault on the route. Signed states and each hop's outcome come from the nodes' own logs.
