# What congested links carry, on slow radios and in a burst

## Method

An experimental build counted the packet bytes, by kind of message, on each link whose queue delay exceeded 300 ms, and logged every step of every search.
[The patch](congested-links.patch) has those counters (`TRACE=1`) and all but one of the rejected variants as a `K_*` environment variable. It applies to 48db0174.
Figures are percent of the payments on time, one run each unless stated. Two runs of like settings differ by up to 2 points.

## Slow radios

`bluetooth --crowded --node-count 630 --duration-s 600 --payments-per-hour 4000 --past-purchases`, with the seeds 11 to 13.

We expected poor routes. Instead, about two fifths of the congested bytes were two kinds of message that nobody needed.

- **Echo requests and replies, 17 to 35%.** The sender of a carried message [tests its receiver](reservation-bursts.md) at doubling intervals while the message's timer runs.
  An answer does not end a timer, and a message through a tunnel has the carried timeout of over ten minutes. So both ends of each reservation that
  was opened online tested each other early in the outage: 10,000 to 12,000 requests in 11 minutes. The sender now asks the engine whether the answer is still due.
- **Carried key requests, 14 to 21%.** These were 30 to 45 messages, each of which was copied and rerouted for as long as the run lasted, since its receiver was out of reach.
  A search for a reservation now sends one only in a partition. A payment still sends one anywhere.

| each row adds to the one above | counter, by seed | mean | remote, mean | kB an hour from the median phone |
| --- | --- | --- | --- | --- |
| 48db0174 | 40.7, 42.0, 42.8 | 41.8 | 73.0 | 777 |
| no echo request for an answered message | 39.0, 42.8, 47.3 | 43.0 | 76.0 | 748 |
| **a reservation's key request is carried only in a partition** | 44.5, 45.0, 46.5 | 45.3 | 76.5 | 424 |

Both changes together on other prepared towns:

| town | counter, before and after | remote | kB an hour |
| --- | --- | --- | --- |
| `port-halder`, 630 nodes, like options, seed 15 | 89.5, 89.9 | 84.0, 83.0 | 378, 280 |
| `scattered`, 315 nodes, 1,200 s, seed 16 | 33.0, 33.5 | 64.0, 64.0 | 2,475, 2,325 |
| the second generator's `half-connected` until 4,500 s (258 counter payments), with the first attempt below too | 47.7, 46.9 | 64.5, 64.5 | 1,387, 1,391 |

The first change's test also showed that a payer with only internet links waited up to 100 s for a probe, which the payee confirms over the radio. It now locks at once.
That changed no figure of this `port-halder`.

These were not kept. The first is against the last row above. The others are against a build with no such request at all, which had 44.2.

| attempt | counter, mean |
| --- | --- |
| a payment looks for reserved money only once its lock is overdue, not after 2 s | 45.0 |
| lock at once, without the 0.4 to 1 s that the nearest kiosk's answer takes | 42.2 |
| the cost of a small balance does not grow with the radio's latency | 44.9 |

**What stands in the way** is the number of radio links in sequence, about four for each channel. With the first seed and no such request, the median receipt took 2.7 s over two channels,
4.7 s over four, 5.6 s over five and 7.7 s over six. Nearly half of the routed payments had five or six. A voucher took 0.6 s, and paid 13% of the counter payments.

## A burst of remote payments

The second generator's `burst` from 1,000 to 1,500 s, with payments from 1,100 s. The ceilings are 92.3 at the counter and 82.0 for remote payments.
Payment messages are 35% of the congested bytes, searches 31% and the mesh's maps and locations 28%. Of 10,500 probes, 590 confirmed a route; queues dropped about 6,000.

No variant was kept. Each either changed nothing beyond the noise, or bought remote payments with counter payments.

| variant | counter | remote |
| --- | --- | --- |
| unchanged | 80.8 | 44.3 |
| a congested search still asks its kiosk | 81.8 | 43.4 |
| probes may fill a link, and urgent classes have four times the quota | 79.9 | 43.8 |
| **A:** all searches of a payer share a report of congestion; splits then probe and ask every 30 s, and no query holds a tree | 82.4 | 44.5 |
| A, excess probes rank lower, urgent quotas are tripled, and ordinary map records are upkeep | 80.4 | 45.3 |
| A, like quotas, a window of 16, and a probe that lacks a key counts as refused | 82.5 | 45.5 |
| A, and 15 s for a key, whose query ranks with counter searches; with counter locks | 80.8; 77.4 | 44.4; 44.8 |
| an unconfirmed lock after 30% of the timeout, and probes 60 s apart | 77.2 | 46.2 |
| the first lock is the probe, after the kiosk's answer | 76.5 | 48.2 |
| A, and the first lock is the probe | 73.5 | 47.5 |
| the same, with larger quotas for all locks and lower excess probes | 73.7 | 50.6 |

We had guessed that bytes which searches no longer take would go to payments. Variant A cut the queries' share from 10% to 4% and saved no payment more, since a payment
that waits for a probe does not use the room. In the last row payments are about two thirds of the congested bytes, and only 6 points more are on time. The overloaded links
then drop twice as many updates of phones' locations, and the counter loses 7 points.

**What stands in the way** is the capacity of those links. A payment takes about 1.1 kB of each link before framing, and crosses 30 to 40 links, as its channels are unrelated to
where its ends are. Fewer crossings or smaller messages would help; scheduling alone trades one kind of payment for the other.

## Scarce channels

`port-halder --node-count 315 --duration-s 1500 --payments-per-hour 7000 --funding-scale 1.5 --seed 14` lacks liquidity for a sixth of its counter payments.
Charging 430 ms instead of 30 ms for a hop that leaves its sender no balance gave 69.0 against 69.1 at the counter, and 65.5 against 66.5 in the last five minutes.
The ceiling is 74.7. No run of several days was made.
