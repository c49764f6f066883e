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
| Hub channels cover the amount only together | The lock went to a sleeping phone whose channel covered it alone. The mesh still reported a live path to that phone. | Split among the hubs first, and penalize every phone that is no neighbor. Both lost; see below. |
| One of several hubs is silent | The split waited 2 s for the cheapest route, although others had reported. | Probe three more hubs, and lock once the reported routes suffice. |
| The hub or the vendor has no radio path | In `half-connected`, 72 of 80 payments whose covering hubs were out of reach had a vendor that reached none of its channel peers either. | None: only a voucher pays there. |

## Each change by itself

Percent of counter payments on time, one run each with seed 1, from one build with a switch for each change. The towns have 646, 1,500, 457 and 237 such payments, so `bluetooth` varies by about 3 points.

| build | `sleeping`, 9,000 s | `storm` 630, 10,800 s | `port-halder` 630, 1,200 s | `bluetooth` 630, 600 s |
| --- | --- | --- | --- | --- |
| all changes | 92.6 | 78.4 | 91.5 | 47.3 |
| without the split among hubs | 92.6 | not run | not run | 55.3 |
| and without the penalty for phones (**kept**) | 92.0 | not run | not run | 58.6 |
| and without the query to the hub | not run | not run | not run | 56.1 |
| all but the query to the hub | 92.6 | not run | not run | not run |
| none, also no spare probes and no quick refusal | not run | 78.5 | 92.3 | 56.1 |

- **The split among hubs lost.** Its probes cost a round trip, which a slow radio does not have, and the logs had misled: most of the payments that it was meant for failed anyway, because one of their hubs was out of reach. It is [a patch](hub-routes.patch) on the commit that removed it, there limited to towns whose phones sleep.
- **The penalty for phones** repeats one that the power modes added for towns whose phones sleep, and is gone.
- The query to the hub and the spare probes gain nothing measurable in these towns. They stay, since they cost nothing measurable either, and the table of another town may lack the hub's channels.

So the gain of hubs comes from having them: `sleeping` had 71.7 before. What the router still loses is mostly payments without a covering hub in reach.

## When the busiest hub dies

In `sleeping`, the kiosk that was the hub of the most payments was switched off at 5,400 s. From 60 s later until 8,970 s, its customers had 91 of 109 purchases on time, against 106 with it. That misses the target of 5 points.
Of the town's 33 purchases that the death cost, 30 were outside the routing bound, so no router could have paid them, and the other 3 had no radio route. On the virtual clock, the second hub takes over within 1.5 s, and only one payment waits.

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
