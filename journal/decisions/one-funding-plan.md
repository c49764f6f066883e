# One plan of routes and closes

## The problem

The dispatcher closed reservations by the sum of the channels' balances, and the router then searched apart from it. Each disagreement between the two had got its own clause: a second search that counted only
the channels under reservations, a check for silent peers, a check for stalled searches, and a quote that had the router assume money. Four known issues remained:
a payment missed prepared money beside a channel without a route or with a narrow one, a payment closed a reservation and then found no route, and `prepare` waited in vain. Hub channels would have been a fourth source for those clauses.

## What was built

The router gets the reclaimable reservations, in the wallet's order of preference, with what each returns to each hop. The split planner, which already served quotes and divided amounts by exact reports, now also chooses the closes.

- It tries prefixes of that order (0, 1, 2, 4, ... and each hub channel) until a flow covers the amount, and then spares every reservation that no hop of the flow needs.
- It closes only after the probes have reached the payee, each path has answered an echo, and the fees are within the limit.
- A search on one route hands over to it when the amount fits no channel, when no route has room, or when it has stalled for 2 s and reclaimed money would open a live route.

`search_checks.rs`, `ChannelFilter`, the second search, `plan_release`, four of the dispatcher's five stages, and the router's `released` and `lacks_inbound` are gone.
`payments/` shrank from 1,670 to 930 lines, and the router grew by about 790 with hub channels.

Two designs were rejected without a trial. A second search for the plan, beside the payment's, would not share its hints, answers and failures. Probing over a first hop without money would have been a second mechanism for the same thing.

## What failed

- **The fewest closes kept a silent route.** With a dead channel peer, the empty prefix still "covered" the amount, so no path was tested and the quote timed out. A stalled plan now also probes the detour with all reservations, at once.
- **Asking for routes on every stall** made a quote fail on links of 2.4 s, as it had in an earlier trial. It now asks only while it lacks some of the payee's channels. The quote with one hint passes by the detour, which counts a channel's whole capacity.
- **A channel that had not resumed** counted as empty, so a payment closed a reservation 0.3 s after a boot. The old wait of 4 s is back.
- **Giving up at a dead end after 2 s** failed a reservation on a network that was seconds old: a neighbor's degree was still 1. It now takes 15 s, and only for reservations.

Three tests had forced a close with a payment that could not arrive. They now use a cancelled invoice, which the payee refuses only when the lock arrives.

## Gain

It is a gain in correctness: the four known issues and the quote with one hint pass. On the second generator's `sleeping` (14,400 s, seed 1, no hub opened), counter payments on time went from 71.1 to 73.0% and remote ones from 28.8 to 27.6%. That is one run each, and may be noise.

## What remains

- A payment does not ask whether its invoice is still open before it closes. It reopens the reservation afterwards, if the relay allows that.
- A quote still fails beside a relay that drops packets. Giving its echo request the priority of a lock did not change that.
- The quotes of a batch still take their routes in the order of their answers ([dry run](../bugs/dry-run-in-another-order.md)).
