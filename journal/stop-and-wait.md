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
