# What three changes of the mesh cost

Each column adds one change to the one before: [overloaded radios](../decisions/radio-overload.md), [a longer latency](../bugs/longer-link-latency.md) and [borders](../decisions/borders.md).
A cell has the percent of all offered counter and remote payments on time, in one run with `--skip-drain`. Any changed frame changes the later random losses, so a few payments either way are noise.

| town | payments | before | overload | latency | borders |
| --- | --- | --- | --- | --- | --- |
| connected, 6% loss: 1,260 nodes, 400 s | 94 / 43 | 90.4 / 67.4 | 88.3 / 72.1 | the same | 89.4 / 67.4 |
| barely connected: 630 nodes, 900 s | 346 / 151 | 82.1 / 84.8 | 83.0 / 84.8 | the same | 82.1 / 83.4 |
| half connected: 1,050 nodes, 900 s | 470 / 178 | 25.1 / 53.9 | 25.7 / 52.8 | the same | 26.2 / 57.9 |
| `scattered`: 420 nodes, 1,800 s | 525 / 225 | 4.6 / 11.1 | 4.4 / 10.7 | the same | 4.4 / 11.1 |
| `payday`: 630 nodes, 460 s | 155 / 867 | 83.2 / 81.2 | 85.2 / 81.0 | the same | the same |
| `bluetooth --crowded`: 630 nodes, 8,000 an hour, 560 s | 778 / 333 | 30.0 / 77.2 | 31.5 / 77.5 | the same | 30.6 / 77.8 |

The first three towns come from another generator, and the presets have seed 3. The median phone's bytes stayed within 4% of the first column.
The last column also has a late correction of the first change: a link wakes for frames that its driver never reports after 30 s instead of 3 s.
