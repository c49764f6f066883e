# Radio bytes per payment, and the town's capacity

## Problem

A saved payment cost 41 kB of radio traffic, 3.4 times less than with LDK, against a target of 4. At
400,000 payments an hour the busiest link was full in every 10 s window, and only 80% of the ceiling of
counter payments was on time. Queueing was the largest cause of a late payment, so capacity is a matter
of bytes too.

All figures are from `port-halder` at full size, seed 1, one run each. "Normal load" is 10 minutes at
20,000 payments an hour.

## Where the bytes went

Every delivered message was counted with the radio links that it crossed, at about 70 B of headers and
acknowledgement per link. At normal load, per saved payment:

| message | count | radio links | size, B | radio kB |
| --- | --- | --- | --- | --- |
| new lock | 6.19 | 5.9 | 298 | 13.6 |
| countersignature | 7.81 | 5.8 | 106 | 8.0 |
| settlement | 4.53 | 5.0 | 193 | 5.9 |
| release | 1.56 | 7.4 | 111 | 2.1 |
| accept, secret and receipt | 3.07 | 3.5 | 70 to 142 | 2.0 |
| other messages | 0.38 | | | 1.2 |
| copies in custody, undelivered packets, link retransmissions | | | | 8.2 |

The guess was that messages were too large. The larger part was waste: 3,450 of 19,000 signed locks
belonged to remote payments that never succeeded and kept trying, mostly for lack of liquidity.

## Changes

| change | effect |
| --- | --- |
| The router probes a risky route, and a hop that has refused, before it locks. | 40.9 to 31.0 kB at normal load, with smaller changes of the mesh. The probes count as overhead. |
| An update's first transmission leaves out the boot nonce and the echoed token. | 18 B less on five of six messages; by the counts, 1.6 kB per payment. Not run by itself: with the mesh's fewer copies for absent phones, 31.0 to 25.0 kB. |
| The first retransmission timeout grows with the path. | See below. |

At 480,000 payments an hour, a fifth of the delivered bytes were repeats of messages that had only been
queued, on paths of 9 to 15 links. The timeout was 2 s on nearly every path.

| first timeout | on time at 560,000 an hour, % of the ceiling | radio kB there | counter payments at normal load, % | radio kB there |
| --- | --- | --- | --- | --- |
| 2 s | 92.9 | 37.5 | 98.9 | 25.0 |
| 2 s plus 16 times the idle latency (kept) | 94.5 | 33.2 | 98.9 | 24.3 |
| 2 s plus 40 times | 94.6 | 32.7 | not run | |

## Why only a first transmission is compact

Both omitted values enter the envelope's key, so a receiver in another session cannot open it, and
cannot answer with a challenge (S1). The first design used the full envelope when the retransmission timer
had fired. But a countersignature has no timer: it is repeated only in answer to the peer's repeat. One
with a stale token would have been dropped forever. So any update that equals the last one to that peer
has the full envelope.

## Rejected

- Delaying a lock's countersignature by 1.4 s instead of 0.9 s: 792 instead of 797 B per hop, and 31.9
  instead of 31.0 kB on the radio.
- Leaving the payer's key out of the first hop and the payee's out of the last: about 1% by the counts.
  Not built.
- When two lists cross, each end's reply repeats its own list. That is roughly a tenth of the bytes at
  480,000 an hour and nothing at normal load. It was [removed later](../decisions/crossing-lists.md).
