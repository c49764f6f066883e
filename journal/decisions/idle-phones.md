# Idle phones

## Problem

94% of a ten-day run's frames were upkeep. A build with counters gave the causes, per node and hour, in
`port-halder --node-count 840 --seed 303` with one payment an hour: 3,955 frames, of which 1,547 were bare acknowledgements.

| messages on links | count | why they were sent |
| --- | --- | --- |
| advertisements | 858 | every change of a route went to every neighbor |
| `Register`, `PathChanged`, `Lost` | 449 | a phone behind walkers changes its path every 25 s |
| `Publish`, `Published` | 352 | a new anchor after five kiosks or three minutes, 6.5 links away |
| hellos | 327 | one for each end of each contact; 85% of those are between two phones |
| handshakes | 303 | with the first hop of every route, used or not |
| announcements, and the probes that each one started | 264 | mostly from the router, for every phone that stood still |
| `Moved`, `Located`, `Departed` | 185 | |
| the kiosk map | 121 | |
| routing tables | 111 | every kiosk asked four others every 12 s |
