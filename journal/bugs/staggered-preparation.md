# The cluster's wallets prepared one after another, and the simulator's at once

**Found by** a comparison of 3,150 processes with the simulator, payment by payment.

**Symptom.** While a worker was off, real processes paid 8 to 10 points fewer counter payments on time than the simulator, and their median was slower throughout. Towns of 315 and 630 nodes showed no such gap.
The machines were nine tenths idle, and the lost payments were spread over the whole outage. The simulator had paid many of them in 0.1 s, from a reservation.

**Cause.** The cluster started its wallets' preparations 4 ms apart, which is 13 s at 3,150 nodes and 25 s at 6,300. The simulator starts all in one instant. The wallets then hold different reservations.
Presumably the first ones use up the relays' share, since most of the payers that lost had high ids; the refusals were not counted. A payment without a reservation takes a route, which is slower, and fails when a relay is off.

[A patch](staggered-preparation.patch) for fc5618d2 gives the simulator each of the cluster's two differences. The town is that of [the measurement](../measurements/processes-against-simulator.md#3150-processes-on-one-machine), cut to 150 s, with a sixth of the nodes off from 70 to 132 s. One run each.

| the simulator's wallets prepare | on time in the outage, % | median of all, s |
| --- | --- | --- |
| at once | 41.3 | 0.53 |
| at once, with addresses from the first microsecond | 41.3 | 0.55 |
| 8 ms apart | 35.8 | 0.67 |
| 8 ms apart, with those addresses | 35.1 | 0.69 |

**Fix.** The cluster's wallets all prepare at one time, 4 s after the last node has joined. They also get the payees' addresses from after the joins, as in the simulator, although that alone showed no gain.
The gap in the outage fell from 10.4 points to none.

Letting the simulator stagger would have closed the gap too. It lost because the runners' task is the same scenario, and a scenario has no order of preparations.

**What stays.** Real residents do not prepare in one instant, so both runners now show the better case: by 5.5 points in this outage, and by none outside it. The product's allocation was not changed.

**Cost.** None was seen: the preparation of 3,150 wallets took about 50 s before and after.

**Tests.** `addresses_and_then_all_preparations_follow_the_last_join` checks the times. The effect needs thousands of processes, and has no test.
