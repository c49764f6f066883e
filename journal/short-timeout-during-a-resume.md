# Open: the wait for a resume outlasts a short timeout

**Found by** a tester of [that wait](release-during-a-resume.md), which caused it.

**Symptom.** After a reboot with one kiosk off, `pay --timeout 4` of prepared money fails, although its quote passes.

**Cause.** The payment waits 4 s for the absent kiosk's channel before it closes the reservation.

**Not attempted.** The wait could end after half of the remaining time. It has no test yet.
