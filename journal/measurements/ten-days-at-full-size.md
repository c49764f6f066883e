# The storm's ten days at full size

## The question

Does a town of 6,300 devices keep every promise over ten days, what share is on time on each day, and what grows or slows down on the later days?
A run takes hours on 32 cores that do nothing else, so it needs a machine of its own. Smaller towns do not answer it: a kiosk's map, and with it the length of its computations, grows with the town.

## The runs

```sh
meshpay scenario generate storm --seed 301 --out given && meshpay scenario replan given --out planned
meshpay sim TOWN --seed 1 --threads 16 --history none --checkpoint-interval 21600 --out run
```

Both towns ran side by side, each on 16 of 32 AMD EPYC cores. Pausing one did not speed up the other. **Neither run is of one commit.** Each was resumed on a faster build, and every device reboots then:

| from | commit | towns |
| --- | --- | --- |
| the start | dc59e450 | both |
| 194,400 s, on day 3 | 89af7dfb | both |
| 259,200 s, the start of day 4 | fc044422 | both |
| 410,400 s, on day 5 | 80f818d6 | planned |

**The planned town reached its verdict, and kept all five promises** in 29.7 million checks, over 318,663 payments and 774,447 locks. The given town was stopped after day 7, so it checked no promise.
[Performance](../../docs/performance.md#the-storm) has the shares of each day. The three reboots of the whole town failed up to 3,824 remote payments as `interrupted`, which lowers the remote shares of days 2 to 5.

## Time

Seconds of real time. Two hours allow 720 a day, without the preparation and the drain.

| | hour 1 | peak hour | hour 3 | 12 hours of trade | night | day |
| --- | --- | --- | --- | --- | --- | --- |
| planned, day 2, dc59e450 | 56 | 111 | 48 | 512 | 377 | 1,104 |
| planned, day 4, fc044422 | 56 | 86 | 29 | 319 | 172 | 662 |
| planned, day 8, 80f818d6 | 32 | 90 | 28 | 307 | 146 | 603 |
| given, day 2, dc59e450 | 60 | 134 | 59 | 653 | 353 | 1,259 |
| given, day 6, fc044422 | 42 | 117 | 47 | 511 | 202 | 919 |

The planned town's last 5.25 days took 3,203 s, its drain 407 s, the close 11 s and the verdict 74 s. At that rate a whole run takes about 1 hour 52 minutes, and one on the given channels 2 hours 45. **Both are estimates.**

## What broke or grew

- **Day 3 was slow again,** at 30 ms a simulated second instead of 12. The cause was [a split that probed all day](../bugs/split-probes-for-a-day.md). From day 4 on, the days did not get slower.
- **Waiting splits then still held up the other threads,** for about a quarter of the real time. A split now computes no flow that a cut beside the payer or the payee rules out, and an old one takes one step for all results of a round of probes.
  A trading hour of the planned town went from 8.3 to 6.7 ms a second, on another day and together with small changes of the reservation policy. A town of 315 nodes showed no gain.
- **The stores grow.** A checkpoint had 605 MB on day 3 and 868 MB on day 9: about 7 kB for each device and day. Resident memory went from 4.9 to 6.0 GB between days 5 and 9, and peaked at 8.7 GB.
- **A lock-ending message once waited for 211 discovery or upkeep frames,** against 1 in shorter runs. That was not traced. The reboots and the drain are the likely times.

## What stands in the way

- **Threads wait.** Five of 16 compute. The profile is flat, also when each sample is weighted by the inverse of the threads that were busy with it: curve operations, the allocator and the links have about a tenth each.
- **The given town has more payments that wait for funds** or for a relay, and each searches until its deadline.
- **The drain** runs until the last deadline, 15 hours after the storm. Its links make every cell a neighbor of every other, and 89% of its samples are threads that poll. Skipping its empty windows would save at most 7 minutes.

## What was not changed

| option | why not |
| --- | --- |
| Cancel the pending payments in the drain, or suspend the town until their deadlines | The checker would no longer see those payments end by their deadlines in a connected town. |
| Fewer meetings of the threads for each invoice | They are frequent only in the peak hour, which is a seventh of a day. Not measured. |
| Defer the acknowledgements of all background packets, which are much of the two fifths of frames without a new message | A lost frame would be repaired later. Not measured. |
