# Why a node's memory grew

## Problem

A phone's heap was 101 kB after its boot and 766 kB after a week, in `ten-days` with 210 nodes. Every table had a limit, so the growth had to be caches that filled up.

## Measurement

An allocator that kept the stack of one allocation per 64 KiB gave the live bytes by their origin. The figures are kB per node, on average over
phones and kiosks of all uptimes, in `ten-days --node-count 210 --seed 301`. Each is a sample, with an error of about 1 to 7 kB.

| origin | after 2 hours | 1 day | 2 days | its limit | why it did not shrink |
| --- | --- | --- | --- | --- | --- |
| the list and the index of bundles | 150 | 107 | 146 | 1 MB of bundles | only a store with bundles was scanned, and the index never shrank |
| tombstones of bundles | 42 | 33 | 39 | 6,144 | they had no expiry, although no copy outlives an hour |
| cached pairwise keys | 12 | 17 | 19 | 4,096 | one for every neighbor that ever had a handshake; in a large town it fills |
| probes that a relay has forwarded | 4 | 4 | 8 | 1,024 | a probe that arrives returns nothing through its relays |

With 252 nodes, whose 12 kiosks make bundles rare, the first two rows were negligible, and the last two were the largest that grew.

## Changes

Tombstones expire 20 minutes after their bundles, and the store then frees what a peak has left. The keys of links have a cache of their own with 64 entries.
A relay forgets a probe after two minutes.

After one and two days the first two rows together were about 20 kB, in place of 140 and 185, in a build that also had other changes. In it, the index of funding locks and the onions grew by 5 kB a day together, with the reservations that the wallets opened; that was not traced. A whole week was not run again.

The filter of duplicates, the pseudonyms and the known keys still fill up to their limits of 256 to 1,024 entries. They were under 5 kB each after two days.
