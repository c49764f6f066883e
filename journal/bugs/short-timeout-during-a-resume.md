# The wait for a resume outlasted a short timeout

**Found by** a tester of [that wait](release-during-a-resume.md), which caused it.

**Symptom.** After a reboot with one kiosk off, `pay --timeout 4` of prepared money fails, although its quote passes.

**Cause.** The payment waits 4 s for the absent kiosk's channel before it closes the reservation.

**Fixed** as in [a later entry](short-payment-after-a-reboot.md), which names the test.
