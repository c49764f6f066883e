# The kiosk map across boots

## Problem

After a boot of the whole town, every kiosk needed the record and the credential of every other one: about 740 bytes per kiosk
of the town, with the duplicates of a flood. At 25,000 nodes, 74% of the counter payments were on time from 15 to 30 s after it.

## Design

Storing the map was not enough. Three things in a boot were still linear in the town, and each got a rule:

| what | why it was sent | now |
| --- | --- | --- |
| one urgent record of every kiosk | its boot number tells the others that it has lost its bindings | at a random time within the record interval, unless a neighbor has kept running |
| a summary on every edge, 6 bytes a kiosk | repairs what a link has missed | only the region, between two kiosks that have just booted |
| records that withdraw and restore the edges of late neighbors | kiosks do not boot at one instant | no withdrawal in the first minute |

Ordinary records from beyond six links are also limited to one a second on each edge. Only their sum was measured, not each rule alone.

## Measurements

A throwaway program ran only the meshes of the kiosks of `port-halder --seed 301`, on its contacts, with 250 kbit/s links and 1% loss.
All kiosks booted again after 300 s. Random pairs exchanged 250-byte messages. One run each.

| kiosks (nodes) | boot | map bytes sent per kiosk in 130 s | delivered within 2 s, sent in the first 10 s |
| --- | --- | --- | --- |
| 300 (6,300) | at once, no map | 224 kB | 86% |
| | **at once, stored map** | 88 kB | 100% |
| | over 20 s, no map | 315 kB | |
| | **over 20 s, stored map** | 88 kB | |
| 1,190 (25,000) | at once, no map (a first boot, 120 s) | 881 kB | 45% |
| | **at once, stored map** | 86 kB | 100% |
| | **over 20 s, stored map** | 105 kB | |

## What stands in the way

- **A first boot is still linear per kiosk**, and that is how every simulated storm starts: no radio link exists before it. A bound of
  the square root needs kiosks that know only their region and a graph of the regions. The ring of resolvers and every locator would then have to name a region. Not built.
- Urgent records, which add or remove connectivity, still reach the whole town, so their rate at each kiosk grows with it.
- A kiosk that was cut off when a map was stored stays unreachable in it after a boot of the town, until the next record of its neighbor arrives.
- With phones, a boot also has publications, resumes and table requests. The payments after a boot with stored maps were not simulated.
- We considered not flooding a record to the neighbors of its sender, which should save a third. The map's edges may be minutes old, so a missed record would wait for a summary. Not built.
