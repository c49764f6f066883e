# Background traffic: what a town sends while no customer waits

## The problem

The storm's ten days at 6,300 nodes take over five hours to simulate, and the profile is flat, so [only fewer packets help](simulator-regions.md). The nights had never been counted.
The aim was half the frames and half the CPU time of a day. **It is missed:** these changes remove a quarter of a day's frames at 630 nodes. They remove half of a night's, and three fifths of an idle hour's at full size.

A build with counters named each packet at its source, counted its transmissions, and timed each input of a node. All figures are single runs of `storm --seed 301` with `--seed 1 --skip-drain`, on an overloaded machine,
where CPU times vary by a tenth or more. Counts are per hour. The three towns:

- **630 nodes**, the first day. A *trading hour* is the mean of hours 3 to 14, with 85 payments each, and a *night hour* that of hours 17 to 23.
- **2,520 nodes**, three trading hours after the peak, cut out with `cut_scenario.py`.
- **6,300 nodes, idle**: the second of two night hours, cut out, without payments or reservations. Its sleeping phones have never registered, which overstates the pings.

## Where the transmissions went

| thousands, at dc59e450 | 630, trading | 630, night | 6,300, idle | first cause |
| --- | --- | --- | --- | --- |
| map updates and vicinity records | 18 | 20 | 783 | Every link between kiosks fails every 4 minutes, for a median of 14 s. This grows with the square of the town. |
| pings | 3 | 4 | 990 | A peer that was never heard got one every 11 minutes, by way of both resolvers. |
| probes and echo requests | 34 | 87 | 0 | Remote payments with a day's timeout searched every few seconds. Each probe made the last relay test the sleeping payee three times. |
| reports of a missing route | 21 | 29 | not counted | The row above. |
| table requests and replies of kiosks | 18 | 10 | 70 | Queries of reservations counted as activity. |
| all messages | 305 | 223 | 2,209 | |
| frames | 502 | 387 | 3,366 | Two fifths carry no new message. |

So a night hour without a new payment cost three quarters of a trading hour.

## The changes

They were measured in groups. Each row gives the kind of packet that only its change affects, in thousands.

| change | measured |
| --- | --- |
| A kiosk that has seen no awaited packet for 15 minutes reports an outage of an intermittent link only after 5 minutes. | 630, night: map 20 to 2.2. 6,300, idle, with the next row: 783 to 196, before both were limited to intermittent links. |
| Beyond 50 kiosks, an intermittent link that has a detour stays in the record for two record intervals. An outage of 5 minutes is no minor change. | Not by itself. Ordinary records were 71% of all at full size. |
| Pings to a peer that was never heard back off to 2 hours. | 6,300, idle: 987 to 267. |
| A search's intervals are at least a 32nd of its age, up to 3 minutes. | 630, night: probes 47 to 17. |
| Where phones sleep, a carried message starts no echo requests. | 630, trading: echo requests 17 to 5. |
| Only a customer's query counts as activity, and an idle kiosk polls tables every 15 minutes. | 630: trading 18 to 14, night 10 to 1.6. 6,300, idle: 70 to 12. |
| Where phones sleep, a kiosk with fewer than six events since its last poll waits 160 s. | 630, trading: 14 to 5.7. |
| An imported report is pushed after a quarter of its age. | Table updates in the first minute at 6,300 nodes: 234 to 142. Bytes of minutes 6 to 10 among 400 routers without hubs: 3.1 to 0.3 MB. |
| Resolvers send no pointer for the next binding of the same boot. | 630, trading: 5.0 to 2.7. |
| The notice that a leaf sleeps replaces the report of a missing route, and the notice of its return. | 630, trading: reports 13.9 to 9.7, and notices of a return 3.3 to 1.9. |
| That notice gives the peer the leaf's kiosk. | 2,520: repeated handshakes by way of a resolver 6.3 to 2.3. |
| A probe that no customer waits for tests a sleeping peer once. | 2,520: echo requests 62 to 56. It has no test of its own. |
| A phone probes its uplink only after urgent messages. | 630, trading: 7.7 to 1.3. |
| [Cycles of uplinks](../bugs/uplink-cycles.md) end. | 2,520, third hour: registrations 91 to 29. |
| A search that is 30 minutes old plans again for a new neighbor only if that is a peer or its payee. A kiosk does not verify a binding that it has stored. A phone's round estimates no path unless a pull is due. A filter of a table copies only what it selects. | No gain beyond the noise of the timings was shown. |

| | before | after |
| --- | --- | --- |
| 630: frames of the day, millions; of a trading hour and a night hour, thousands | 12.6; 502, 387 | 9.5; 403, 208 |
| 6,300, idle: frames, millions; time in the nodes, s | 3.37; 63 | 1.37; 26 |
| 630: CPU time of the day, with the counters, s | 315 | 256 |

The figures at 630 nodes lack three changes: the leaf's kiosk, the single test and the cycles. They include the limit on wake pings below, which removed about 3% of a trading hour's messages.

## On time

Counter and remote payments in percent. The baseline is dc59e450.

| town | before | after | changes |
| --- | --- | --- | --- |
| 630, one day | 81.8, 77.3 | 81.2, 77.1 | as in the table above |
| `storm --seed 302`, 315 nodes, three days | 81.4, 82.4 | 82.2, 82.1 | the map, the pings, the searches' age, the echoes, and the idle polls |
| `storm --seed 907`, 1,260 nodes, six hours | 82.1, 72.9 | 82.2, 72.2 | all but the cycles and the leaf's kiosk, and the limit on wake pings |
| a town of another generator, with an outage of a district | 82.5, 79.0 | 82.5, 79.8 | as for 315 nodes |
| one with sleeping phones, 20,000 s | 81.8, 32.3 | 82.4, 31.7 | as for 315 nodes |
| a thin one, against the build with the first changes | 79.6, 87.5 | 79.2, 86.9 | all, and the limit on wake pings |
| a lossy one, 1,000 s | 89.2, 86.9 | 88.9, 88.3 | all, and that limit |

With all changes, and the reservation rules that changed in the same hour, the day at 630 nodes had 81.5 and 77.0%. It took 193 s of CPU time instead of 279, and 31% fewer radio bytes per saved payment.

## What failed

- **Wake pings only for an invoice, or every 6 hours** ([patch](background-traffic.patch), for 0b0989ea) saved 5,000 transmissions in a trading hour. But two phones that had slept together then showed their channel as out of reach, [as they once did](../bugs/sleepers-lose-each-other.md).
- **Keeping every failed link for two record intervals** made `town status` take over a minute to show a kiosk as down. Only links that have returned before are now kept that long.
- **Any packet of the class `Lock` as a sign of customers** left the small town's night unchanged, since the ends of funding locks have that class.
- I expected a split toward a sleeping payee to probe once per round trip. The counters showed no such case.
- I expected the gossip to churn in every town. With 30 or 100 kiosks among 600 routers it settles by itself.

## What stands in the way

In a trading hour at 2,520 nodes, no kind of packet exceeds a seventh of the messages. The largest are the proofs of delivery (12%), the map (11%), background queries and their answers (7%) and publications (6%).
Proofs are the defence against dishonest relays, and a leaf publishes each new home so that its mailbox is found.

No long computation dominates either. Of that hour's samples, searches had 7%, answers to queries 3%, table imports 2% and the map's timers 2%. So none of them was rewritten.

**The cost.** Where links are intermittent, an idle kiosk's neighbor that has lost power is shown as reachable for up to 5 minutes. A payment that has waited for 96 minutes notices a returned relay up to 3 minutes late.
