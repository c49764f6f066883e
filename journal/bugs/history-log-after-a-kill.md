# The history log lacked a reservation

**Found by** an external checker of clients' requests, which stopped at a voucher whose reservation was in no node's `history_log`.

**Cause.** The payer had been killed while it opened reservations. An event waits for the commit of its change, so a kill between the two leaves the change without its line.
A SIGKILL injected into that commit's `fdatasync` gave the same result: after the restart the reservation was open, and the log lacked it.

**Fix.** The manual no longer promises every event, and no answer or balance depends on the log. But no other event has a reservation's route and fee, so a checker could not judge its vouchers.
A boot now repeats the event of each reservation that is still opening, as it does for signed locks and commits: `boot_reports_a_reservation_that_is_still_opening`.

**Rejected.** Writing before the commit would log states that never existed. Keeping the events in the store until they are written would enlarge every commit for a diagnostic.
