# Open: `prepare` renews no reservation

**Found by** a tester of the town's runbook.

**Symptom.** Six days after `prepare`, `town check --days 10` prescribed another `prepare`. That printed `unchanged`, and the reservations ended on day 8.

**Cause.** The plan counted every open reservation, whatever its expiry.

**A fix that was undone** ([patch](prepare-renews-nothing.patch)). A preparation opens a successor of each automatic reservation that is over a day old, and closes the old one once the successor is open.
Even in a line of three nodes the relay had no room for both, so the successor may be halved, and the rest is reserved after the close.
Closing first needs less room, but leaves the wallet with nothing if the payee is off. An option for the horizon would not have fixed the default.

A tester of that fix showed that it was worse than the bug, with no fault. A second `prepare` shrank 12.00 to between 1.50 and 11.02 and exited with 0, since the rest had one attempt, under the budget.
With channels of 50.00 not even an eighth fitted beside the old reservation, so every later `prepare` failed. The next attempt should close the old reservation while its payee answers, store the replacement as a restoration with retries, and let `prepare` wait for it.

**Expected to fail:** `prepare_renews_a_reservation_that_would_expire_during_the_outage`.
