# Routes that start at a hub, and a quick refusal

## The problem

A hub channel must be a first hop that nobody else learns of, and a payer who has just woken must use it within 5 s. The router knew one channel per peer, and put every own channel into its table.

## What was built

- **Hub channels stay outside the table.** A search adds them to its own snapshot, so no hint, answer or gossip can name one. Several may lead to one hub, so a split checks that each part fits one of them.
- **The fee of the relays under the hub** is the first hop's fee, which had always been zero. Every comparison with `max_fee` therefore includes it, and no lock does.
- **A responder keeps the query's edges to itself.** It had dropped them as reports of its own channels, so a hub could not see that the payer starts at it.
- **A hub's release after its reboot** is retried at once on the same route. It had counted as a failure of that hop.

A build that logged each step of every counter payment showed what remained. On the second generator's `sleeping`, 289 of 291 payments with a covering hub on a known live path were accepted in time, and 282 of 283 in a `storm` of 630 nodes.
The late ones with hubs fell into three groups:

| group | what the log showed | change |
| --- | --- | --- |
| Hub channels cover the amount only together | The lock went to a sleeping phone whose channel covered it alone. The mesh still reported a live path to that phone. | Split among the hubs first, and count only a neighbor as awake. |
| One of several hubs is silent | The split waited 2 s for the cheapest route, although others had reported. | Probe three more hubs, and lock once the reported routes suffice. |
| The hub or the vendor has no radio path | In `half-connected`, 72 of 80 payments whose covering hubs were out of reach had a vendor that reached none of its channel peers either. | None: only a voucher pays there. |

FIGURES

## A quick refusal

A payment now gives up early in three cases in which it cannot fit. Each has a test on the virtual clock that expects the failure within 2 s.

- The payee's hints lack the room, and its answer to a query confirms that. An invoice may be old, so the hints alone do not count.
- Only the refund of another payment's open lock could cover the amount.
- A relay has refused the amount for lack of funds, and a split with exact balances and two rounds of queries finds no way around. That took 12 s in `tight`.

**Rejected by the logs:** giving up at 2 s on other evidence loses payments.

| state after 1.9 s | payments | passed later |
| --- | --- | --- |
| no own channel in reach covers the amount, and no lock is open (`storm`) | 137 | 7 |
| the vendor reaches none of its channel peers (`storm`) | 41 | 3 |
| some relay has refused for lack of funds (five towns) | 44 | 9 |

So most failed purchases still take 5 or 14 s: they fail for a missing radio path, which the wallet does not know for certain.
