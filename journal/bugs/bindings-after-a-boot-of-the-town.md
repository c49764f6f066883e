# A phone away from its anchor was not found after a boot of the town

**Found by:** reading the code, after a simulated `port-halder` of 25,000 nodes recovered slowly from a reboot of every kiosk:
17, 27, 38, 51, 53, 62, 77 and 82% of the counter payments were on time in successive periods of 15 s.

**Cause:** A phone that has moved since its last publication registers without asking for one, and its kiosk assumes that the resolvers hold its anchor.
The kiosk learns otherwise from a resolver's new boot number. With [stored maps](../decisions/stored-map.md), that takes up to 0.2 s per kiosk of the town: four minutes at 25,000 nodes.

**Fix:** For a minute after a boot with a stored map, a kiosk publishes the binding of every phone that registers.

**Test:** `phone_away_from_its_anchor_is_found_after_a_boot_of_the_town` in `crates/mesh/tests/mesh/stored_map.rs`.

## Measurements

`port-halder`, with every kiosk off from 120 to 125 s. Counter payments on time, by the period of their start. One run each.

| nodes (kiosks) | build | 120 to 135 s | 135 to 150 s | 150 to 165 s |
| --- | --- | --- | --- | --- |
| 1,260 (60) | before stored maps and idle phones | 3 of 10 | 4 of 8 | 10 of 11 |
| | with them | 3 of 10 | 4 of 8 | 10 of 11 |
| 4,200 (200) | before them | 8 of 34 | 26 of 36 | 30 of 32 |
| | with them | 8 of 34 | 26 of 36 | 28 of 32 |
| | and the [fixes to flooding](map-records-after-a-reboot.md) | 10 of 34 | 29 of 36 | 28 of 32 |
| | and this fix | 9 of 34 | 28 of 36 | 30 of 32 |

So these sizes show neither a regression nor a gain. At 4,200 nodes, the report's most frequent cause of a late payment is `stale_address`, in every build.
On the second generator's `outage`, cut at 1,950 s, 81.9% of the counter payments were on time without this fix and 81.7% with it.

## Open

The town of 25,000 nodes was not run with this fix, so it is not known how much of its slow recovery this bug explains. Two other suspects were not measured:

- A kiosk forgets where its channel peers are. After a first boot every phone announces itself to them, but not after their reboot, so they need the resolvers.
- A kiosk publishes a binding again when its resolver announces its boot, even if that boot has already confirmed it.
