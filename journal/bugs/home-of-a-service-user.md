# A later roster locked a kiosk out of its home

**Found by** a tester of [the check of owners](foreign-files-in-a-home.md), which caused it.

**Symptom.** One home in `--homes` ran in place under its own user. `ledger setup` set `--homes` to mode 700, and then refused the roster.

**Cause.** The mode changed before the owners were checked, and every home counted as an entry.

**Fix.** Owners are checked first too. In `--homes`, a directory may have another owner if no other user can write there, and the mode then stays.

**Cost.** None.

**Test.** `foreign_files::later_roster_leaves_the_home_of_a_service_user_reachable`, which changes the owner only as root.
