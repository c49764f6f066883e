# Release 0.5 against the work on speed, town by town

aaea801f and a later commit ran alternately on a machine with 32 cores, with `--skip-drain` and the seeds 1 to 3. So no run checked a promise.
[Performance](../../docs/performance.md#beside-release-05) has the towns of the second series, at 0d4ac9f6. The first, at 6d1c8149, preceded the early hedges and had these further towns:

| town, and its end | counter, 0.5 | counter | remote, 0.5 (mean) | remote (mean) |
| --- | --- | --- | --- | --- |
| `bluetooth --crowded --past-purchases`, 1,260 nodes, 900 s | 36.6, 33.0, 35.1 | 36.4, 36.3, 36.4 | 45.3 | 52.0 |
| `storm`, 315 nodes, 12 hours | 82.0, 82.7, 82.6 | 82.0, 82.6, 82.4 | 81.3 | 80.9 |
| another generator's: barely connected | 79.9, 79.8, 79.9 | 80.2, 80.7, 80.4 | 86.7 | 87.0 |
| a crowd at ten tills, 720 s, probably before its mass payout | 94.3, 94.5, 94.4 | 94.4, 94.5, 94.4 | 84.6 | 84.5 |
| scattered, 900 s | 4.5, 4.8, 4.4 | 5.0, 4.7, 5.2 | 5.7 | 6.5 |
| scattered for days, 6 hours | 18.5, 19.0, 18.5 | 21.7, 22.2, 21.8 | 19.1 | 18.4 |
| asleep, 5 hours | 84.6, 83.6, 83.6 | 84.1, 83.5, 84.0 | 32.6 | 32.2 |

No town loses more than 1 point at the counter, or 3 of its remote payments, on the mean. Single seeds do: up to 1.8 at the counter, and 4.7 remotely in a town with 86 such payments.
Most runs end before their first night, so the backoffs of an idle town were hardly exercised. The burst's remote share fell in all three seeds of the second series, and not in the first; that was not bisected.

## Risks that a reviewer read, and nobody has reproduced

- The quotas of bundles grow with the kiosks in unsigned age reports, so a neighbor may be able to raise its own quota eightfold.
- A carrier does not request an evicted bundle again, even once it has room.
- Pings to a peer that was never heard back off to 2 hours, which may delay its rediscovery after two partitions merge.
- The test of a lying advert's budget now has an informed wallet. An uninformed one has no such test.
