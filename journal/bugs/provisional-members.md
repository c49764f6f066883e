# `town check` guessed which members an interrupted setup had left

**Found by** testers of earlier fixes.

**Symptom.** An unused member with another member's name was omitted. A member without a key stayed listed if the repeated setup used other names.

**Cause.** The records that `ledger setup` stores before its first credit looked like any other, so equal names had to identify them.

**Fix.** Those records have version 0. One without an account and without a report is omitted, whatever its name. A new field lost, because it changes the wire format.

**Cost.** None. The records stay in the ledger.

**Tests.** `unused_member_of_another_roster_is_listed_beside_its_namesake`, `interrupted_setup_leaves_no_member_whatever_names_its_repeat_has`.
