# Finding phones, and knowing when they are gone

## Problem

A walking phone changes its kiosk about every minute. Telling the whole town does not fit the links, and
neither does a flood per message.

## Location

A move costs two local forwarding pointers. Two resolvers on a hash ring learn only of the anchor, a kiosk at
which the phone has stayed. A lookup is dear: in a traced `port-halder` run a packet from a kiosk to a phone
crossed 3.6 links with a known location, and 33 through a resolver. So a phone also announces its anchor to its
channel peers. When that was added, it cut the mean path to a phone from 15.3 to 9.3 links.

Packet traces showed four ways to lose a phone that had a live path:

| defect | fix |
| --- | --- |
| A publication was dropped, and the next came after 20 minutes | resolvers confirm |
| Under load, publications repeated every 10 s took up to 2.3 kB/s of the busiest links | the timeout doubles |
| The phone moved before its first publication, and the new home assumed that it was done | the old home publishes for it |
| A packet waited at a kiosk that had been a resolver only during a cut | the lookup starts again |

## Retransmission to an absent peer

A message without a route was repeated after 8 s, doubling to 120 s, although the mesh already held a copy and
reports the peer's return. It is now 30 s, doubling to 25 minutes.

| payment bytes per channel hop | 8 to 120 s | 30 to 1,500 s |
| --- | --- | --- |
| `port-halder`, 1,260 nodes, 20 minutes | 991 | 947 |
| the SFHH conference trace | 122,495 | 21,432 |

The on-time shares stayed within 0.2 points. In the trace, peers are apart for hours and few payments
succeed, so the repeats of each unanswered message are divided by few settled hops.

## Presence

Of 500 sampled packets that waited in `port-halder`, 283 were for a phone with no radio path. The first lock
toward such a phone was always signed, and then stayed until the phone returned.

- Periodic pings on all channels: about 240 kB/s in the town at one a minute, by calculation. Not built.
- A ping before each lock adds a round trip to every hop. Not built.
- Pings only to a peer that was reported unreachable or never heard.
- Those, and the home kiosk tells a phone's channel peers of its departure and return.

| 1,260 nodes, 20 minutes | locks undelivered after 4 s | of counter payments | counter on time |
| --- | --- | --- | --- |
| none | 228 | 82 | 88.8% |
| pings | 233 | 83 | 88.9% |
| **pings and notices** | 190 | 58 | 88.9% |

| 6,300 nodes, 20 minutes, with route probes | counter on time | bytes per hop | radio bytes per payment | median phone | windows within 5% |
| --- | --- | --- | --- | --- | --- |
| none | 91.4% | 816 | 36.0 kB | 118 kB/h | 99.75% |
| **pings and notices** | 91.3% | 788 | 32.6 kB | 126 kB/h | 99.64% |

We expected a higher on-time share, and got none: hedged attempts already rescue the payments that have
another route. It stays because it prevents a sixth of the stuck locks and 9% of the payment bytes.

## With no kiosk

Phones flood a search. Electing phones to act as kiosks would scale further, but was not built. In a town of
300 phones ([kiosk-routing.md](kiosk-routing.md)):

| change | counter on time (bound 99.6%) | median | median phone |
| --- | --- | --- | --- |
| at first | 96.1% | 1.85 s | 15.9 MB/h |
| a waiting payment packet searches again after 2 s | 97.7% | 1.86 s | 15.9 MB/h |
| upkeep packets search at most every 2 minutes | 97.3% | 1.99 s | 11.5 MB/h |
| the wide search follows after 100 ms, not 200; together with the channel router's probes | 99.6% | 1.51 s | 16.7 MB/h |
