# A kiosk that refused every payment was not named

**Found by:** a tester of the town's tools.

**Symptom:** After 200 paid purchases the next 26 failed, and `town status` exited with 0.

**Cause:** The kiosk reported its counts since its start. Channels drain late in an outage, when that average hardly moves.

**Fix:** It reports its last 41 to 80 locks, so 20 refusals in a row always name it. A difference between two queries lost: the first query after the drain would still miss it.

**Cost:** `relay_count` and `refused_relay_count` no longer count since the start. A short burst of refusals now names a busy kiosk until 80 further locks have passed at most.

**Tests:** `twenty_refusals_are_a_quarter_after_any_number_of_forwards_and_then_expire`, `kiosk_reports_only_its_recent_locks`.
