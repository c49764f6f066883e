# Computing the bound

## Problem

Every run prints the bound, so it must take seconds for 20,000 payments and a million contacts. Each
channel hop is an earliest-arrival search over the radio graph, and its start time depends on the hops
before it. The plain method, one search per reachable channel node and hop count, was estimated at a
thousand core-seconds or more and was not built.

## Options

CPU time of `scenario bound` with loading, on a busy 32 vCPU machine, one run each. `islands` is cut to
20 minutes. The variants are one-line changes to `Solver::find_best_schedule`.

| method | `port-halder`: CPU | counter, 5 s | `islands`: CPU | by the deadline |
| --- | --- | --- | --- | --- |
| greedy only: a shortest channel path, always to the peer reached first | 18 s | 84.4% | 19 s | 69.6% |
| branch and bound only | 95 s | 93.2% | 85 s | 86.1% |
| greedy, then branch and bound down to the exact finish time | 78 s | 93.2% | 82 s | 86.1% |
| greedy, then branch and bound only at the reported limits (chosen) | 29 s | 93.2% | 41 s | 86.1% |

Greedy alone is cheap and wrong by 9 and 17 points, in the direction that flatters a router. The
brute-force test fails on it, which shows that the test can fail. As a first pass it saves a factor of
2 to 3, since most payments then need no backward search. Stopping at the reported limits saves another
factor of 2 to 3. The price is that `PaymentBound::finish_us` is feasible but not always earliest, so
exact times come from the same solver on a sample.

Two parts were not measured alone. Links are indexed in 16 s buckets, so a search reads a node's links
once and afterwards only the links that come up. Backward searches reuse the forward code on mirrored
time. For that symmetry, a message needs the link for its whole flight.

The three exact variants gave the same shares, and 10,000 random small scenarios agreed with the
brute-force solver, for the bound and for the roofline.

## A queue without a heap

Of all commands, `bound` grew worst with its input: ten times the nodes and payments of an imported
trace took 73 times the CPU, since each search floods a larger town. A profile of `port-halder` put 27%
in the heap's `pop`. All links have one flight time, so an arrival over a link that is already up is
never earlier than the previous one. Those arrivals now go into a FIFO queue, and only arrivals that
wait for a link go into the heap. CPU seconds, one run each, side by side on a busy machine; the
outputs were identical:

| scenario | heap | heap and FIFO (chosen) |
| --- | --- | --- |
| `port-halder` | 21.1 | 14.6 |
| `islands --node-count 1260` | 14.5 | 12.1 |
| 5,000 random walkers, 15,000 payments | 15.6 | 15.0 |

The gain shrinks as more arrivals wait for a link, and the growth is unchanged. Half of the walkers'
payments cannot finish, and proving that takes a search over the whole timeout. `--from-s` and `--to-s`
used to filter after solving every payment; they now solve only the window.

## A roofline that was not one

The first simulator runs on imported traces finished counter payments in 0.84 times the roofline. Most of
them used a direct channel. The roofline charged the countersignature and a separate receipt there too,
but the last sender is then the payer, and the settlement already carries the receipt (P7). The
brute-force test had the same mistake, because both followed one list of messages. Generated towns have
no direct payments, so only foreign data showed it.

On longer paths the receipt also returns with the settlements. Counting that would make a label depend
on its whole path, so it is left out. It can win only where walkers carry the messages.
