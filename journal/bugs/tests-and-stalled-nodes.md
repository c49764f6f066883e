# Two tests failed when a node stalled

**Found by** CI on a loaded machine, once each. The output of those runs is lost, so the causes below are reproduced ones, and not proven to be theirs.

Sharing one core reproduced nothing in 96 and 80 runs. Pausing each test's nodes at random with SIGSTOP did.

| test | longest pause | failures | cause |
| --- | --- | --- | --- |
| `nothing_is_locked_toward_a_phone_that_has_just_left` | 6 s | 3 of 100 | It took one remaining link as proof that the kiosk had lost the payee's. A stalled payer loses its own link first, and the kiosk then rightly locks. |
| the same | 6 s | 26 of 100 | Its request of 4 s expired, or got no answer, while the payer stalled. |
| the same | 6 s | 1 of 100 | Its first payment timed out. |
| `dry_run_takes_another_route_when_one_is_exhausted` | 2.5 to 3 s | 5 of 160 | The dry run failed. In the three that were read, a quote reported a stalled relay as out of reach, which is the right answer. |
| the same | 2.5 to 3 s | 1 of 160 | One payment failed with `no_liquidity` 2.3 s after the other was saved. By reading, the other's second attempt held its route, and a search waits only 2 s for liquidity. |

**Fix.** The first test waits until the kiosk's only link is the payer's, and sends an expired request again, since that had no effect. It then passed 48 runs with the same pauses.

The second repeats its dry run only if every failed row has the reason `timeout`, so a [quote that is counted twice](quote-counted-twice.md) still fails it.
That also happened without a pause, once in about 550 runs of its set-up. In two traced slow runs, the payer could not reach the payee for 2 to 4 s after the five nodes had booted; a quote's last echo request leaves at 4 s.

Its `no_liquidity` probably had [another cause](estimate-reported-as-a-full-channel.md) than the table's guess: pauses reproduced that one, which also fails after 2 s, and it is fixed.
