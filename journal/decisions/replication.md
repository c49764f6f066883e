# Replication along an age gradient

## Problem

On another generator's `scattered` (1,575 nodes, no connected district), custody delivered a message in 4.3 times
(to kiosks) and 6.0 times (to phones) the earliest journey, and 76 and 80% in 20 minutes. The town-wide partition
flag also failed live payments where three kiosks were dead. `custody.md` had rejected replication on paper.

## Roofline

- **Delay.** The earliest journey of a message with no live path takes 127 s (kiosks) and 78 s (phones) at the median.
- **Flights.** A payment of four hops needs four flights of its lock, and three more between its ends. A channel has one
  pending state, so a lock may also wait a round trip for its turn on each hop.
- **Bytes.** About 19 messages of 270 B. At two thirds saved, 2 MB per saved payment allows 260 copies of each,
  those after the delivery included.

## Rules, in a model

A throwaway model: 1 s steps, no loss or rate limit, ages of every node, purges passed to holders, 6,756 messages of
real payments, no retransmission. Messages to kiosks:

| rule | delay p50 / p90, s | in 20 min | copies until delivery / in all | offers |
| --- | --- | --- | --- | --- |
| plain epidemic | 163 / 609 | 97.8% | 587 / 1,059 | 46,650 |
| gradient, 60 s of slack | 167 / 829 | 95.1% | 319 / 492 | 10,441 |
| 10 s plus 20% of the best age | 173 / 823 | 95.1% | 304 / 469 | 11,956 |
| 20 s | 190 / 1,041 | 92.4% | 228 / 377 | 5,127 |
| 20 s, holders share their best age | 192 / 1,066 | 91.7% | 193 / 306 | 1,465 |
| 20 s, silent after 120 s without progress | 191 / 1,074 | 91.8% | 225 / 364 | 4,936 |

No rule met both 97% and 260 copies. For phones, ages of every node gave 134 s and 357 copies; the last kiosk with
sightings 141 s and 429; the same plus the ages of the 192 nearest nodes 135 s and 381. Sightings cost no bytes, and won.

Stores are compared by inventories of 3 bytes per offered replica. Only what the rule passes on is listed, and the receiver
answers with a bit each. That is 8 to 9% of the radio bytes, against 55% for the replicas. No set reconciliation crate was tried:
those compare whole stores at 10 or more bytes per difference, and neighbors' stores differ by design.

## Saved payments against bytes

The first 3,300 s of that town, so most payments are unfinished, with the reservation policy on. Shares are of the ceiling by
the deadline; one run each, on the tree just before `46ae7e1`.

| setting | committed | saved | median phone, MB an hour | payment MB per saved |
| --- | --- | --- | --- | --- |
| slack 6 s | 38.1% | 36.6% | 4.6 | 3.8 |
| slack 20 s | 41.1% | 39.7% | 5.4 | 4.2 |
| slack 60 s, four times the budget | 43.9% | 42.6% | 12.4 | 11.2 |
| slack 20 s, a store of 1 MiB for 384 KiB (**kept**) | 43.9% | 42.4% | 4.4 | 2.9 |
| `f36457c` | 43.7% | 42.2% | 4.6 | 3.0 |
| `f36457c`, reservation policy off | 49.1% | 47.5% | 4.0 | 2.3 |

With no gradient and no budget, the run was stopped at 1,425 s, after 12.2 million copies: as many as `f36457c` makes in 3,300 s.

The curve is flat because the mesh is no longer the largest loss. `mesh_benchmark` at `f36457c`, 3,600 s, gives 1.22 times the earliest
journey and 98.2% in 20 minutes to kiosks, and 1.59 times and 98.1% to phones. About half of the late payments wait longest
for their turn on a channel (`stop-and-wait.md`).

## Each change by itself

`mesh_benchmark`, about 300 samples per run, so a ratio of medians is good to about 0.1. Rows have different references.

| change | copies | effect on delivery | kept |
| --- | --- | --- | --- |
| no slack in proportion to the best age (was 1/8) | -39% | none measurable | 1/32 |
| no slack that grows while a replica is idle | -23% | kiosks 97.3 to 95.4% | no |
| batches of 200 ms per neighbor for 500 ms | -4% | ratio 1.45 to 1.12, and 1.61 to 1.34 | 125 ms |
| batches of 1,200 ms | 0 | ratio 1.70 and 2.34 | no |
| drop replicas that are passive for 180 s, or 20 minutes old | -5% | kiosks 96.9 to 91.2% | no |
| holders share their best age | -1% | none | no |
| a replica with no target stops after 30 s | -12% | phones 96.3 to 92.9% | 120 s |

The last three losers were never committed; `026d7bd` has the first rule, and `89d17dd` the unasked pushes below.

## What went wrong

- **Retransmissions were two thirds of all messages.** Every attachment to a kiosk reported all channel peers as reachable. Only
  a live estimate brings a timer forward now. The opposite error followed: any report of a failure, even of a full queue,
  gave a neighbor's timer the carried timeout. The fault search found that.
- **Registrations were the most frequent link message** (1,013,000 in 950 s). A rate limit for idle phones in small components
  left about a sixth.
- **Every kiosk that held a replica routed it.** In `patchy` that made 2.0 million live transmissions in 900 s; with one kiosk per
  component and the fewer retransmissions above, 260,000.
- **Port Halder tripled its bytes** (124 to 391 kB an hour per phone). Its few undeliverable messages never arrive, so no purge ends them,
  and stale ages revived them for an hour. Limits on idle links failed, because any small step of an age reset them. A node whose
  live routes cover the town now gives copies only if the route failed at it. That leaves 157 kB, which still misses the aim of
  10% more; about 10 kB of it is the reservation policy.
- **Urgent locks.** The gradient is too slow for a counter payment across a component of 30 links. Flooding such locks beside the live
  route took `patchy` from 42% to 50% of the counter ceiling (first 900 and 1,200 s), and later tuning to 58%. Pushing them without an inventory gained 0.4 points
  for 12% more copies. In `thin`, where live routes cover the town, flooding gained 0.8 points for 13 times the bytes.

## A phone that stayed unreachable

A kiosk restarted without its links ending. Its neighbor saw a new session and the same offer, so it never told the phone behind it to register
again. A new session on an uplink now does. The seeded test then failed once more in 265 restarts: a resolver had drawn the same 8-bit boot
number, so nobody published to it again. The number has 16 bits now.

## A neighbor's message that waited

With replication, the fault search had 4 seeds in 5,000 in which an exchange on a direct link took over 10 s, after replicas had been moved
below live resolutions. In one, a capped radio served many new links in turn; in another, one message took 10.9 s on a link that
was otherwise quick, which matches the longest first timeout. Replicas now pause on a saturated radio, and the first timeout toward a neighbor is at most 3 s.
The two together gave no such seed in over 4,300. They were not measured apart on enough seeds to tell which one helps.

About 1 seed in 2,000 still failed. Frame traces of three showed that the link restarted its session 15 to 260 times in 15 s.
One acknowledgement outside the window caused a restart, and the delayed frames of each session then restarted the next. Replicas keep
links busy, so there are more such frames. In one seed the ends also disagreed for 11 s without a restart, which needed a stall, at a timeout of 1.6 s.
A session now restarts when every acknowledgement has been outside the window for 2 s, whether or not the link is stalled.

## Where an idle radio helps

With reservations off, cdf1f41 commits 68.2% of the ceiling on that town and saves 58.5%, for 3.8 MB an hour. A slack of 120 s gives 71.6 and 62.1% for 5.2 MB,
and one of 300 s nothing more for 6.0 MB. A whole run takes over 20 minutes, so variants were compared by a throwaway probe: the mean delay, capped at 900 s, of the
about 3,600 first transmissions from 200 to 1,000 s. A difference of 3 s is noise. About a tenth never arrive under any rule.

| change to cdf1f41's rule | delay, s | copies before + after the delivery | kept |
| --- | --- | --- | --- |
| none | 223 | 246 + 90 | |
| slack 60 s | 213 | 289 + 106 | no |
| 200 s more in a replica's first 90 s | 213 | 304 + 118 | no |
| 60 s more toward phones | 217 | 271 + 103 | no |
| slack grows by 70% of the idle time, not 25% | 212 | 288 + 112 | no |
| slack of a quarter of the best age | 216 | 283 + 96 | no |
| idle limit 600 s | 218 | 259 + 121 | no |
| phones that hear from 8 senders are landmarks | 224 | 246 + 91 | no |
| a store eight times as large | 223 | 246 + 90 | only by town size |
| purges wait one batch, not six | 226 | 247 + 88 | no |
| **200 s more, divided by the square of the neighbors** | 210 | 278 + 127 | yes |

| change on top of that | delay, s | copies | kept |
| --- | --- | --- | --- |
| 800 s, and the idle limit of 600 s | 205 | 327 + 243 | no |
| in a crowd, offer to half of the neighbors | 228 | 258 + 119 | no |
| no batch in a replica's first 30 s | 212 | 279 + 123 | no |
| **no batch where the best age falls** | 204 | 275 + 121 | yes |
| batches of 30 ms per neighbor, not 125 ms | 197 | 275 + 116 | 60 ms |
| scans five times as far apart | 208 | 274 + 125 | yes |

The surprise was that batches matter as much as the rule: the median contact lasts 10 s, so a component is gone before a batched replica has crossed it.
In whole runs, 50 ms for 125 ms gave 72.5 and 63.6% against 71.2 and 61.9%, for 4% more bytes.

Nothing stopped copies sooner after a delivery. A purge moves no faster than the copies that it follows, and most late copies are made where no chain of contacts
from the destination has arrived yet.

A scan now reads 8 bytes of a replica that cannot spread, not 88. That was the largest item of the simulator's profile at 11%, and the rest is flat: 31 million
frames in 2,400 s, each a few cache misses. Halving the simulator's time needs fewer frames, which is the opposite of what the payments need.

## The budget began to bind

Onions made locks larger, and replicas beyond a neighbor's quota get only part of the budget. Remote payments on time in the first 1,500 s of another generator's
`patchy`, with reservations off: 70.2% in cdf1f41, and then 65.5%. Without the quota they were 68.5%, and with 60 MB an hour 70.2%, for 7% more bytes. Knowing every key,
ignoring congestion, or not charging for silent kiosks each gained under a point. The default rose from 10 to 24 MB. That leaves the shares of `burst` and `outage` within a point,
adds 12% to the bytes of `outage`, and 23% in `port-halder` with three jamming phones.

## A full store requested what it had just evicted

On `scattered` at 1,575 nodes, the release after cdf1f41 sent twice the bytes for no gain. A message's mean delay beyond its earliest journey grew from 14 s in the second ten minutes to 48 s in the fifth.
About 40% of a phone's replicas were beyond some neighbor's quota, and a full store evicted those first, while their holders still offered them.

| seed 1, one run each | commits | MB an hour |
| --- | --- | --- |
| until 4,200 s, in % of the ceiling: as it was, with the second list of `stop-and-wait.md` | 41.9 | 10.9 |
| the same with no quota, and a far larger store and budget | 46.2 | 7.6 |

Such a replica now only counts as older. With that the budget hardly bound (92% of the burst unspent), but the store did: 1,340 of 1,770 replicas had spread within five minutes.
So it reaches 2 MiB at 64 kiosks, not at 256. A larger town probably needs more; 6,300 such nodes would not fit the simulator's 32 GB.
A slack of 120 s with no budget gained nothing at 630 nodes.
