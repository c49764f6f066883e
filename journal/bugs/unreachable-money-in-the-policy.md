# The reservation policy counted money that no payment could reach

**Found by** a tester of payments under load.

| Symptom | Cause | Fix |
|---|---|---|
| After a channel refill with a vendor off, the balance and a quote offered too much, and the payment failed at its deadline | A closing reservation on the old channel was credited to the new one, which has the same peer | `measure_funds` omits a reservation whose lock is on a closing or closed channel |
| In the same state, `prepare` reserved nothing, claimed to know no vendor and exited with 0 | Those reservations used up the budget, and a payee without budget left no trace in the plan | The same. The plan also counts such payees, and `prepare` exits with 3 if it has no other |
| Beside a close that waited for an absent vendor, a payment took no prepared money | Every closing reservation was expected to return in time | `plan_release` requires the same echo of a closing reservation as of an open one |
| With one of two kiosks off, a payment below "Can pay now" failed | The balance with the absent kiosk seemed to cover it | `plan_release` starts from the channels with a live path. The others count only if that cannot suffice |

**Rejected:** ignoring channels out of reach altogether, since a carried payment may need both them and a reservation. An echo to every channel peer before each payment would add a round trip
to all of them; so for the seconds in which the mesh still reports a dead peer as live, a payment can fail as before.

**Tests:** the first three and the last in `tests/wallet/reachable_funds.rs`.

**Cost:** a payment waits up to 4 s for the echo along a closing reservation. One that a carried channel could have paid may close a reservation.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
