# A rebooted kiosk skips its refill window

**Found by** a tester of payments under load.

**Symptom.** A kiosk rebooted in an outage, 10 s before a gateway's window. It got a view, and left its vendor's empty channel unrefilled. A gateway kiosk that boots with its connection up does the same.

**Cause.** `offline_since` of the refill policy is only in memory, so the window's one view counts as that of an ordinary day. The next sync is due 900 s later.

**Fix.** The kiosk stores that it is in an outage. If a view finds a refill due before its connection has failed for 2 minutes, it syncs again then.
Judging by the age of the last direct view lost, since a kiosk that is off at night would refill on every ordinary morning.

**Cost.** Two writes for each outage. A kiosk that was off during the whole outage, and boots with its connection up, sees no outage.

**Tests.** `kiosk_refills_in_a_window_that_follows_its_reboot`, `kiosk_that_boots_with_its_connection_after_an_outage_refills`, `kiosk_that_boots_in_a_window_refills_when_its_loss_becomes_an_outage`.
`minute_without_the_ledger_causes_no_refill` had used a reboot in an outage as its short loss. It now interrupts a working connection for a minute.
