# An exchange is late on a radio that many links share (open)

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
| A node with a direct backlog asks its other neighbors to pause | Keeps the bound among honest nodes. It changes the frame format and the share of on-time payments, so it needs measurements in all towns. Not tried. |
| A node with many links passes a query to fewer of them, or drops it in an overload | Aims at the largest share above. It changes which phones a search finds, so it needs measurements in all towns. Not tried. |
