# Through a phone, a kiosk syncs only once in a window

**Found by** a tester of payments under load.

**Symptom.** A vendor's channel ran empty 20 s into a phone's window. The kiosk had 500.00 in its account, and had refilled nothing 19 minutes later.

**Cause.** Only an announcement schedules the kiosk's next sync (`handle_offer`). The phone's last one comes 120 s after the last request. The kiosk's view is then younger than `REFRESH_AGE`, so it sends no request, and the announcements end.

**Fix.** The phone now [announces itself after each of its syncs](online-phone-is-no-gateway.md). A timer at the kiosk lost: after each window, every kiosk would leave a request at the gateway and repeat it all day.

**Cost.** None beyond that fix.

**Test.** `kiosk_refills_during_the_long_window_of_a_phone`.
