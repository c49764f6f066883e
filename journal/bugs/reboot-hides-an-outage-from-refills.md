# Open: a rebooted kiosk skips its refill window

**Found by** a tester of payments under load.

**Symptom.** A kiosk rebooted in an outage, 10 s before a gateway's window. It got a view, and left its vendor's empty channel unrefilled. A gateway kiosk that boots with its connection up does the same.

**Cause,** by a reading of the code. `offline_since` of the refill policy is only in memory, so the window's one view counts as that of an ordinary day. The next sync is due 900 s later.

**No fix was tried.** The kiosk could store the time of its last direct view, and schedule a sync when it has withheld a refill that is due.

**Test.** `kiosk_refills_in_a_window_that_follows_its_reboot` is expected to fail.
