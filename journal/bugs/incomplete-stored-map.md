# Kiosks that had just booted did not learn the kiosks that their stored maps lacked

**Symptom.** The gateway test in network namespaces gave the visitor `queued` inside a window in four of six runs with 200 residents, and never with 8 or 50 ([the wrong guesses](gateway-review.md)).
The visitor's kiosk got the announcement, which passes from neighbor to neighbor, but no routed request reached the gateway two kiosks away.

**Cause.** The residents only made the setup last longer than 30 s. Each kiosk is set up alone, its credential changes its map, and 30 s later it stores that map, which holds only itself.
After the next boot it was *restarting* for a minute, and sent its neighbors a [regional summary](../decisions/stored-map.md). The answer to that has only the kiosks that the summary lists, here none.
The neighbor's own record arrived without its key, because a restarting kiosk expects its neighbors to have stored that. A missing key causes another summary, which was regional again.
So the maps stayed apart until the next periodic summary, five minutes later. Payments across those kiosks had no route either.

That affects every kiosk that is set up at an office and then installed beside kiosks that have just booted, as after a power cut.

**Evidence.** With 8 residents and a pause of 35 s before the kiosks stop, the test failed in three of three runs, with the same `queued`.
The ten earlier variants on the virtual clock had passed. A test network gives each kiosk its credential before the first boot, so a kiosk without a neighbor stores no map there.

**Fix.** A summary is regional only if the stored map has the neighbor, and that neighbor has sent no record of an unknown kiosk since the last summary. A boot of a town with complete maps sends the same summaries as before.

| test | the stored maps |
| --- | --- |
| `visitor_reaches_a_gateway_across_kiosks_that_were_set_up_apart` | each holds only its kiosk |
| `kiosks_that_boot_with_the_maps_of_different_towns_learn_each_other` | lack the neighbor |
| `kiosk_learns_a_kiosk_that_only_its_own_stored_map_lacks_in_a_boot_of_the_town` | one lacks a distant kiosk |

All three failed before the fix. With it, the test with 200 residents passed in four of four runs.

**Not built.** A kiosk that boots late in that minute can still miss the record of a new distant kiosk until the next summary. A resolver delivered its packets to that kiosk in a test.
Asking for the whole map whenever a record has an edge to an unknown kiosk would close that gap, but one new kiosk could then cause whole summaries on every edge of a booting town.
