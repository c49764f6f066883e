# A waiting split payment probed without a pause, and each step got slower

**Found by** the storm at full size, on planned channels. On day 3, a simulated second took 30 ms instead of 12 for hours, and only 3.7 of 16 threads computed.
Samples weighted by the threads that were busy with them had 40% of the real time in a split's plans and flows, under `handle_probe_result`.

**Cause.** A split probes a route for its balances. A refusal excludes one hop and at once probes the next route, and also resets the backoff of the probes that were lost.
A large town has enough routes that the first exclusion ends before the last route is tried, so a remote payment to an absent payee did that for its whole day.
It also remembered every lost probe, and each step went over all edges for each of them. A real phone would have spent its battery on it.

**Fix.** A search for which no customer waits sends 48 such probes at once, and then one in 20 s. A search remembers the probes of 64 routes.

**Test.** `split_toward_an_absent_payee_probes_at_a_bounded_rate`: 10,217 probes in two hours without the fix, and 403 with it.

**Cost.** A long payment that has used up its probes notices its payee's return up to 3 minutes later.

## Options that lost

They were tried before the cause was known, against the night's searches in general. `storm --seed 302 --node-count 315` for three days, one run each on one thread of a busy machine:

| change | steps of splits older than 15 minutes | CPU time, s | remote payments on time, % |
| --- | --- | --- | --- |
| none | 49,700 | 302 | 82.8 |
| a failed hop's exclusion and the interval of plans grow with the search's age | 33,600 (45,400 without it, on an earlier commit) | 258 (296) | 82.1 (82.5) |
| a deferred search runs for 8 s and then pauses for a sixteenth of its age | 34,300 | 277 | 82.3 |
| the same with an eighth, and no wake for a new link in its first half | 20,600 | 236 | 81.3 |

The pauses are [a patch](split-probes-for-a-day.patch) on 5a75d4ba, with its counters. They left the loop of probes as it was, since a result is no timer.
A milder form of the growing intervals [was kept](../decisions/background-traffic.md).

**Wrong guess.** I took the probes for retries after an exclusion had ended. A town of 315 nodes has too few routes to show the loop.
