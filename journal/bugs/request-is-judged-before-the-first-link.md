# The request that woke a phone was judged before its first link

**Found by:** a tester of the clients, and a tester who read the bug reports of other libraries.

**Symptom:** A sleeping phone with 100.00, partly in prepared reservations, failed an invoice of 90.00 with "you have 76.96", and paid it 3 s later. Its balance said "Can pay now 0.00",
and `channel open` said that the ledger was unreachable, beside a gateway. A batch did not wake it at all, and so could not verify its history. On loopback the link usually won the race.

**Cause:** The request turned the radio on and was handled in the same instant, when every peer looked absent. A list of request types decided what wakes a leaf, and a question about the history counted as a read.

**Fix:** `WakeQueue` keeps the work that depends on reach until the leaf has a route to a kiosk. It waits at most 3 s, 1 s after the first link, or half of the request's timeout.
The work then runs through the code of an awake phone. A payment is stored at once and only its search waits, so its deadline, a repeat and a cancellation are unchanged.
A direct sync starts at once, and only its failure waits. Any answer that only a peer can verify wakes the leaf. The runtime lists the links when it replies, not when the request arrives.

**Rejected:**

- A value "unknown" in each predicate of reach. Every reader would need its own way to wait, and the router would sign locks without a link.
- Keeping the whole payment request back. The node would meanwhile answer that this id was never paid.

**Cost:** A leaf with nobody in range gives these answers 3 s later, and one without a kiosk 1 s after its first link. The table is for this fix together with
[pending work](sleep-follows-timers.md), [the tests of sleeping peers](sleepers-lose-each-other.md) and [the answer "asleep"](payment-misses-a-check-in.md).
Each cell is before and after, without the drain. The last two towns have 210 nodes, with `--random-batteries --set power.min_battery_percent=50`.

| town | counter on time, % | remote on time, % | median phone, % of a battery a day |
| --- | --- | --- | --- |
| the second generator's `sleeping`, first 4 hours | 87.0, 86.9 | 34.5, 34.5 | 3.83, 3.83 |
| `village`, seed 1 | 72.3, 72.3 | 50.7, 53.7 | 3.91, 4.05 |
| `village`, seed 2 | 78.1, 79.4 | 53.7, 53.7 | 4.04, 4.81 |
| `scattered`, first hour, seed 1 | 2.6, 1.9 | 26.0, 27.0 | 11.49, 11.50 |
| `scattered`, first hour, seed 2 | 1.3, 2.8 | 25.5, 29.0 | 11.59, 11.59 |

In `sleeping` the median phone sends 4% more bytes. `village` lasts only 21 minutes, so a minute more for one payment weighs heavily in its estimate for a day.

**Tests:** In `lab/testnet/tests/testnet/sleep.rs`, those that start with `waking_` compare a leaf with a relay, over links with a delay and a set-up time.
`question_about_an_unverified_history_wakes_a_leaf` has the batch's case.

## Three more bugs

**Found by** a tester of this fix.

- **A wait for a `checking` invoice prevented sleep for good.** The runtime reads the invoice every second, and each read was a new wake. Reads less than 20 s apart now count as one wait, which ends after 2 minutes.
  Waking only for the first read of a call would miss clients that poll by themselves. The cost: the leaf then hears a returning peer at its next check-in.
  Test: `wait_for_a_checking_invoice_keeps_a_leaf_awake_for_at_most_two_minutes`.
- **A reservation opened 45 s after its timeout,** when a suspend fell into the wait. Only a quote deducted the delay. A reservation now does too, and fails at once if nothing remains.
  The queue also drops a request that the driver reports as abandoned. Requests without a timeout still run late, with the effect that an awake phone would have given them. Tests: those that start with `deferred_`.
- **`invoice` warned "can receive at most 0.00".** The command read the limit before the request that wakes the phone, and now reads it afterwards.
  Test: `invoice_of_a_sleeping_leaf_warns_of_the_limit_of_an_awake_one`.
