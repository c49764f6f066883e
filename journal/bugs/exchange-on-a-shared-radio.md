# An exchange was late on a radio that many links share

Found by the fault search, in seed 1799541804 of 79fe7d01: nodes 8 and 9 had a direct link from 426.1 s, and agreed on version 37 at 438.6 s.
The checker allowed them until 438.2 s (promise 3). No money was at risk.

**Trace.** Each frame was logged with its priority. At 426.1 s the drain gave node 8 eight links and node 9 seven, on devices of 100 kbit/s. Both radios were full
for the whole 12 s.

| bytes on the radio, with retransmissions | node 8 | node 9 |
| --- | ---: | ---: |
| route searches and repairs | 67,408 | 86,192 |
| messages that end a lock, including resumes | 31,257 | 20,483 |
| acknowledgements | 23,842 | 21,356 |
| link control | 19,890 | 17,042 |
| all traffic on the link between 8 and 9 | 20,718 | 20,718 |

So the link got a seventh of the radio. The checker's `exchange_us` assumes that it gets all of it, and only its 10 s of slack hide the difference.

**Smallest case.** No payment load is needed. On 20 kbit/s, with eight other kiosks that meet both ends at the same moment, a resume with one lock took
29 s instead of the allowed 16.3 s. With 30 kiosks that all have a channel to one end, it also fails on 100 kbit/s. `lab/sim/tests/shared_radio.rs` has the first case.

**Wrong guess.** That a node's other links do not yield. They do, while one link has a backlog for its neighbor (`Tier::Direct`). But acknowledgements never pause,
and a neighbor's frames use the receiver's radio without knowing of that backlog.

**With hubs.** A test from outside found the same in `scenario generate bluetooth --node-count 315 --duration-s 3600 --seed 7 --past-purchases`, with every kiosk off from 1 s to 3,651 s.
That town kept all promises before hub channels. Now the drain links a hub to each funder, and their channels have an exchange bound. In one run a kiosk got 151 links within 3 s on a radio of 350 kbit/s, and held 123 hub channels.
The checker reported 47 late exchanges. Two of those channels agreed after 32 and 40 s, where it allowed 27. With the policy of 2abbd612 there are 4.

A run with `--until 20` logged the frames of the node with the most links, 250. Its radio was full for 45 s. Link messages took about 55% of the bytes, and messages that end a lock about 13%.
A second run counted the link messages that busy nodes queued. At one with 197 links, half of 1.48 MB were 38,941 copies of vicinity queries, and a fifth were purges of bundles.

| option | verdict |
| --- | --- |
| Divide the device's rate by its number of links in `exchange_us` | True to the link model, but it lengthens the time that promise 3 and the lock bound allow. Not done. |
| A node with a direct backlog asks its other neighbors to pause | Keeps the bound among honest nodes. Built, as below. |
| A node with many links passes a query to fewer of them, or drops it in an overload | Aims at the largest share above. It changes which phones a search finds, so it needs measurements in all towns. Not tried. |

## The fix

A trace of every frame and message in the smallest case, in the town above and in two seeds of the fault search with hubs found three causes.

1. **Pacing keeps the radio full.** Each link pauses in proportion to its own wait, so the waits settle just below the 300 ms of an overload, and the exchange gets one frame per turn. A kiosk with 90 links was saturated for 60 s, with about 40% link messages.
   *A node whose direct messages have waited too long now pauses all links of its radio, and asks each neighbor that sends to pause too.* Only the busy node knows that an exchange is late, so this needs a message.
2. **Repeats on a reliable link.** The end-to-end timer fired after 2 s while the original was still on the link, and each repeat drew another snapshot. *A repeat for a neighbor now waits up to 4 s more while that link is busy.*
3. **Old hub handshakes.** Bundles from earlier boots arrived when the links came up, and each drew a chain of challenges: 234 handshakes for 4 hub channels in 22 s. The limit on detoured handshakes
   missed those of hub channels, and saw only their sender's alias. *It now covers them.*

Any change moves a seed's faults, so the two seeds pass with each change alone, which shows nothing. The table therefore counts the violations of six such seeds with the checker's slack cut from 10 s to 2 s.

| change | smallest case: agreement after (bound 16.3 s) | violations with 2 s of slack |
| --- | --- | --- |
| none | 29 s | 61 |
| only the pause | within the bound | 42 |
| only later repeats | late | 56 |
| only the limit on hub handshakes | late | 45 |
| the pause and later repeats | within the bound | 31 |
| all three | within the bound | 26 |

Over 240 seeds with hubs, that stricter checker reports 66 violations before and 31 after. The town above has 4 violations before and none after (one seed), and that kiosk's radio is free after 15 s.

**Wrong guess.** That idle hub channels cause the traffic. The drain closes them, which is work that must be done; the waste lay in the repeats.

**Cost.** A pause needs 1.5 s of waiting, so most towns never start one. The counter shares were equal in small towns of the presets `port-halder`, `storm`, `scattered`, `payday`, `harsh-radio` and `bluetooth --crowded`, and in the second generator's `lossy`.
With 12,000 payments an hour in `bluetooth --crowded --node-count 420`, 16.14% were on time against 16.29%. A neighbor's request pauses only its own link, for at most 8 s.

**What remains.** Exchanges do not yield to each other, so a radio with more of them at once than it can carry in the bound still breaks it. The pause reacts to waits in the driver's queue, which a UDP socket does not show.

**Tests.** `ends_agree_within_one_exchange_on_a_slow_radio_with_eight_other_new_links`, and one unit test for each change.
