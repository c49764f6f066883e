# `prepare` renewed no reservation

**Found by** a tester of the town's runbook.

**Symptom.** Six days after `prepare`, `town check --days 10` prescribed another `prepare`. That printed `unchanged`, and the reservations ended on day 8.

**Cause.** The plan counted every open reservation, whatever its expiry.

**Fix.** A preparation opens a successor of each automatic reservation that is over a day old, and closes the old one once the successor is open.
Even in a line of three nodes the relay had no room for both, so the successor may be halved, and the rest is reserved after the close.
Closing first needs less room, but leaves the wallet with nothing if the payee is off. An option for the horizon would not have fixed the default.

**Cost.** The wallet needs the free money for the successor, and the route the room for an eighth of it. Without those, the renewal fails and the old one stays. A reboot during a renewal can leave both open, or only the halved successor.

**Test.** `prepare_renews_a_reservation_that_would_expire_during_the_outage`.
