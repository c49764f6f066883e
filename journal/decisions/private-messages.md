# Messages that name neither end

## Problem

Routing messages were in the clear, and the header of every accept, secret and receipt named payer and payee. In release 0.2.0,
`tests/wallet/privacy.rs` finds both ends, the amount and exact balances at a carrier, and both ends and the amount at a query's responder.

## Keys

Tables name a node by 6 bytes, but an envelope or an onion needs its key of 32.

| option | why not |
| --- | --- |
| the ledger hands out all keys | 200 kB on each phone of a town of 6,300, growing with the town; and an account that is newer than the last visit still needs another way |
| keys in every table message and hint | a vertex grows from 10 to 36 bytes in every update, and an invoice has no room for them |
| a relay re-encrypts for a next relay whose key the payer lacks | that relay reads a layer that is not its own |
| **fetch each key once, from the sender of the table; on demand for the rest** | chosen |

In the first minutes of `port-halder`, 1 of 236 locks waited for a key. In `scattered` it was 72 beside 611 that started, most of them for
a last relay that only the payee's hints named. Keys in addresses would remove that wait, at the cost of most hints; that was not tried.

## Headers and queries

A packet names an alias as its source, and carriers remember its ingress link. Dropping the source would have been simpler, but
answers and reports of a missing route need a way back. The envelope's boot nonce and counter link a node's messages too, so the whole
envelope is wrapped, for about 64 bytes.

A query has placeholders for both ends. Two mistakes followed from that:

- A placeholder that kept the kind "kiosk" would count as a hub without news, and raise every cost. It is always a phone.
- A payee could no longer look the payer up in its table, so a split of 12 parts missed its last route in 2 of 5 runs. Each query of a
  split now names all of the payer's channels, and every round asks the payee.

## Price

This step alone, one run per seed. `port-halder` has 1,260 nodes and 1,200 s, `scattered` 630 nodes and 3,600 s.

| seeds 1 and 2 | before | after |
| --- | --- | --- |
| `port-halder`: counter payments on time | 89.8, 89.2% | 89.6, 89.1% |
| their median | 0.83, 0.77 s | 0.85, 0.79 s |
| median of remote payments, which wait for a probe | 1.92, 1.86 s | 2.25, 2.19 s |
| payment bytes per channel hop | 755, 754 | 811, 812 |
| `scattered`: counter payments on time | 5.1, 4.4% | 5.2, 4.6% |
| remote payments on time | 55.2, 39.5% | 52.7, 37.3% |

With the [onion](onion.md), on all 6,300 nodes of `port-halder` for 900 s:

| seeds 201 to 203 | before | after |
| --- | --- | --- |
| counter payments on time | 93.5, 90.2, 93.9% | 93.3, 90.3, 93.7% |
| their median | 0.68, 0.72, 0.70 s | 0.72, 0.73, 0.74 s |
| median of remote payments | 2.06, 2.22, 2.35 s | 2.37, 2.50, 2.65 s |
| payment bytes per channel hop | 702, 726, 709 | 806, 828, 804 |
| routing state of the median phone | 26 to 27 kB | 45 kB |
| CPU time of the simulation | 226, 230, 219 s | 253, 268, 257 s |

And on the small `scattered`, where larger messages use up the carriers' budgets and locks wait for keys. The two causes were not separated.

| seeds 1 and 2 | before (f80a122) | after |
| --- | --- | --- |
| counter payments on time | 1.9, 2.3% | 1.9, 2.6% |
| remote payments on time | 58.2, 40.5% | 54.2, 37.7% |
| median of all payments | 1,988, 2,595 s | 2,060, 2,625 s |
| payment bytes per channel hop | 1,535, 1,787 | 1,924, 2,249 |

Release 0.2.0 fails the [privacy test](../../docs/internals/threat-model.md#who-learns-what) with 13 kinds of leak.
Commit e099bb6 fails it with 11 of them: both ends and the amount at a carrier and at a responder, and at a relay both ends, the route, an earlier
channel, the payee's signature and guessable terms. It has no surveys and no reservations. Its first run failed only because the recording could not read format 1.
