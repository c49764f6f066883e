# Open: through a phone, a kiosk syncs only once in a window

**Found by** a tester of payments under load.

**Symptom.** A vendor's channel ran empty 20 s into a phone's window. The kiosk had 500.00 in its account, and had refilled nothing 19 minutes later.

**Cause,** by a reading of the code. Only an announcement schedules the kiosk's next sync (`handle_offer`). The phone's last one comes 120 s after the last request. The kiosk's view is then younger than `REFRESH_AGE`, so it sends no request, and the announcements end.

**No fix was tried.** The kiosk could schedule its next sync after each answer of an online gateway.

**Test.** `kiosk_refills_during_the_long_window_of_a_phone` is expected to fail.
