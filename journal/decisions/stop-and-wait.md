# Stop-and-wait channels across a partition

## Problem

Rule C1 allows one pending state per channel, so an end that has signed a list waits for the peer's.
On a channel between kiosks of neighboring districts, a lock waits unsigned for a median of 283 s
(p90: 729 s), and then travels for 430 s. This looked like the reason why `islands` misses its target.

## How the causes were separated

A full-size run costs over half an hour of CPU, and no safe build can pipeline versions. So the options
were tried in a throwaway event model, which is not in this repository. It used the channels, payments
and walks of `islands --duration-s 3600` (seed 1), C1's messages and real balances. It replaced the radio
by 430 s per gap plus a mean of 25 s, and had no loss, no faults and no time to learn the town. It is
therefore optimistic: it commits 49% of all payments where the simulator committed 38%. Use its
differences, not its levels.

| model, one change at a time | committed, of all payments | saved |
| --- | --- | --- |
| reference | 49.4% | 38.7% |
| versions pipelined without limit | 57.0% | 42.7% |
| unlimited balances | 65.4% | 51.4% |
| both | 74.0% | 57.2% |
| an end puts its queued operations into the version that the peer's list opens | 49.3% | 38.7% |
| the same, and lists at least 0.7 trips apart, so that a version takes one trip | 50.0% | 39.3% |
| a relay reports a failure straight to the payer | 49.3% | 38.4% |
| a relay lets a lock wait for funds | 49.2% | 38.1% |
| payers know the amounts in flight toward each channel | 49.9% | 36.6% |
| one attempt at a time | 49.4% | 39.0% |
| hedges after a third of the time | 49.9% | 38.6% |
| a charge for the share of a balance that a payment locks | 50.5% | 38.8% |
| no extra weight on the last hop | 51.6% | 38.9% |
| a copy of each message also goes to the phone's usual districts | 51.7% | 39.9% |
| gaps of 380 s | 51.5% | 40.2% |

With slower delivery to phones, deferring lists that hold only resolutions changed nothing, and two or
three parallel attempts from the start lost a point.

## Result

The guess was half wrong. C1 costs about 8 points, and liquidity twice that. Only channels within or
next to the payee's district are fast enough, and payments drain them in one direction. The ceiling
does not see this: its bound ignores balances, and its liquidity replay may use any channel in town.

The target is 68% of all payments committed and 60% saved. The model reaches the first only without
both limits, and the second not even then: the bound counts one trip after the lock, while a receipt
needs the accept, the secret, the last hop's exchange (P10) and the receipt.

Pipelining stays out, since two ends would differ by more than one pending state. The best signing
policy gains 0.6 points and would add a timer to the code that holds money, so lists are still signed
as soon as possible. The two route costs were built. Copies to a phone's usual districts were not, and
are the most promising step left.

The simulator agrees on two points (2,100 nodes, shares of the ceiling, `12227f9`). Against 29.0%
committed, 256 lock slots instead of 64 give 29.1%, and no hedging gives 29.3%.

## Rejected, with their price

Points of the ceiling on another generator's `scattered` town, committed and saved. The figures are from an outside emulation and
model of cdf1f41, and were not reproduced here.

| design | gain | why not |
| --- | --- | --- |
| signed lists that grow before they are acknowledged | 13.7 and 11.5 | several pending states, against promise 3 |
| the secret travels with the lock | 4 | the payer could no longer choose among its attempts, or fail a payment safely |
| the receipt before the last hop's countersignature | 4 | a payee that loses its disk could lose a saved payment |
| the last hop sends the receipt to the payer | 1 and 2 | it would have to know the payer |
| a relay chooses the remaining route | 5 and 4 | it would have to know the payee |
| stored routes, bundling, no hedges | 0 | no gain |

## Operations that join the peer's version

The first model above had constant delays, and found no gain in this. A second one, over the contacts of two scattered towns with the simulator's
spread of delays, did. When a list arrives at an end that has none pending, the end used to merge it with an empty list, and spend the next version on what had waited.
It now puts that into the same version, and can sign once more before the answer. The states are those of two lists that cross, so promise 3 is unchanged.

| model, % of the ceiling committed and saved | `scattered` at 1,575 nodes | another generator's `scattered` |
| --- | --- | --- |
| reference | 64.2, 40.1 | 79.1, 66.8 |
| **waiting operations join the peer's version** | 70.7, 46.2 | 81.9, 69.3 |
| and the next list waits for 0.7 trips | 72.1, 46.5 | 81.4, 69.4 |
| upstream settlements wait up to 20 minutes for a lock | 65.6, 40.7 | 78.8, 66.5 |
| two pending lists, against promise 3 | 73.7, 49.2 | 85.7, 73.7 |

The simulator gained less: 5% more commits in the first hour of the first town, and 3.4% in the second. In the first, two thirds of the lists that met waiting locks had crossed anyway.
Omitting the last answers of a crossing, together with a longer carried timeout, gained nothing.

**What the model check found.** With two faults, a wiped payee kept the money of a sale but never showed it. The peer's `Drop` had crossed the payee's own list, so the lock was only
in the state that the adopted copy follows from. Any crossing could cause that; no earlier model had three payments on one channel.
