# What else fills the links in a burst

## Problem

Half of the remote payments of another generator's `burst` are late. With ten times the link rate, 80% are on time instead of 42%, so the cause is
capacity. On links with a queue, which do run at their rate, payments are about 26% of the bytes. Bindings, announcements and map records are 22%, and frames
and their acknowledgements add about a third to each. In `lossy`, map and vicinity records were 45% of all packet bytes.

## Changes

`burst` from 900 to 1,520 s; counter and remote payments on time, as means of three seeds. One run varies by 1 and 2.5 points.

| variant | counter | remote |
| --- | --- | --- |
| key queries in the class of their step | 84.3 | 38.0 |
| and minor map records delayed, and no notices of a phone that has just lost its route | 83.4 | 42.7 |
| **and detours for probes of remote payments** | 83.2 | 44.8 |

Key traffic fell from 4.6% of the busiest links to under 2%. In `lossy`, map records fell from 12% to 3% with a tolerance of two links. A tolerance of three cost 1.3 points at its counter
against one link, which was chosen. Where counter payments themselves fill the links (630 nodes, 8 a second, six seeds), the delay costs 2 points and the
fewer notices gain 2.

These gained nothing beyond the noise, and were not committed unless a commit is named:

| attempt | result |
| --- | --- |
| no notices of departures at all, with no pointer at the anchor for a kiosk that was visited before | remote 41.0 against 41.4 |
| a first timeout of 12 s for remote locks | a third as many repeats; 41.4 both ways |
| no record for the sender's neighbors | 22% fewer map bytes, but not on the cut |
| a phone keeps its home unless another is two links nearer | 3 points fewer at the counter (one run) |
| a batch probes too; only on long routes; keeps its window slot 20 s longer | remote 38.6; 40.0; 43.4, against 44.7 |
| probes every 45 s; `Background` may fill a link; a probe that has waited ranks higher | no gain |
| a counter payment ignores congestion after a refusal (132e7b5) | 2 points at the counter, but 3 fewer under a steady overload |
| it only retries after a prompt release (131e4a9) | neither |

## Remote payments in idle towns

`thin` and `lossy` were about 2 points below cdf1f41 over three seeds. Traces of the payments that differ on every seed showed:

- Large payments now succeed by splitting, and empty the payee's channels for several small ones after them. That is no defect.
- A search that had tried to split gave up at half its timeout, although relays still answered. That was fixed.
- A distant payee's answer retraces the path of the query, which can take 9 s, and is then lost. That remains.

## An outage

While a district's kiosks are down, the two sides of `outage` are joined only by chains of 13 to 19 phones. Most late payments within the bound need such a
chain, and a bridge has at most 8 links. Limits of 16 and 26 gained nothing, and 16 cost `thin` half as many bytes again. We guess that nearer components fill a
phone's three offers. Publications take a quarter of the busiest links meanwhile. Remembering former resolvers did not lower that, and ignoring congestion in the router gained under a point.
