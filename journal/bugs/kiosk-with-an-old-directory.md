# A kiosk with an old directory was ready

**Found by:** a tester of the town's tools.

**Symptom:** A kiosk was off while a roster added another. `town check` named nobody, and that kiosk's `town status` later omitted the dead new one.

**Cause:** The check read only the time of the last report.

**Fix:** It also compares the reported digest with that of the present membership.

**Cost:** The ledger builds each member's membership for a check, as it does for one sync of that member.

**Tests:** `kiosk_with_an_old_directory_is_named_until_it_syncs`.
