# A test took an automatic reservation for a stuck lock

**Found by** CI on a loaded machine.

**Symptom.** `every_tab_shows_the_outcome_of_an_invoice` pauses the relay during a purchase. The payment was saved, and the test then timed out waiting until all nodes were idle.

**Cause.** The test was wrong. Under load the pause exceeded 3 s, so the wallet [reserved at the payee](../../docs/internals/reservation-policy.md), as it should. `busy_channel_count` includes a channel with a funding lock, so it stayed above 0.
With 6 s added to the pause, the test failed in the same way. No channel was pending or had a payment lock, and each had the funding lock of one automatic reservation.

Runs without a browser that stayed busy:

| Pause of the relay | Automatic reservations on | Off |
|---|---|---|
| 0 or 2 s | 0 of 4 | 0 of 4 |
| 4 to 11 s | 6 of 6 | 0 of 6 |

**Wrong guess.** A lock of an abandoned attempt. 48 runs found none, and missed the cause, since a channel's `locks` omits funding locks.

**Fix.** The test turns the payer's automatic reservations off, and keeps every assertion. It then passed with the added 6 s. On a timeout, `Network::wait_until_idle` prints each node's status, channels and reservations.

**Rejected.** Ignoring funding locks in `is_idle` would weaken the tests that wait for a reservation's end. Turning the policy off in every test network would weaken those that expect no reservation.

**Test.** `purchase_across_a_paused_relay_leaves_only_its_reservation_locked` in `tests/wallet/reservations/automatic.rs` keeps the policy on and pauses the relay until its links are down.
Once any reservation is closed, every node must be idle, with exact balances. It repeats the set-up until a pause has led to a reservation.

**Cost.** None: the product is unchanged.

**Remaining risk.** Another test fails in the same way if load alone makes a relayed purchase take 3 s before it waits for idle nodes. The printed reservations show that.
