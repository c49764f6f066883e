# The history log lacked a reservation

**Found by** an external checker of clients' requests, which stopped at a voucher whose reservation was in no node's `history_log`.

**Cause.** The payer had been killed while it opened reservations. An event waits for the commit of its change, so a kill between the two leaves the change without its line.
A SIGKILL injected into that commit's `fdatasync` gave the same result: after the restart the reservation was open, and the log lacked it.

**Fix.** Only the manual, which promised every event, was wrong. No answer or balance depends on the log.

**Rejected.** Writing before the commit would log states that never existed. Keeping the events in the store until they are written would enlarge every commit for a diagnostic.
