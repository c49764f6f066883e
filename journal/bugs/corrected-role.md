# A vendor could not become a resident again

**Found by:** a tester of the town's tools.

**Symptom:** `ledger setup` exited with 0 for a corrected row, and every kiosk still showed her name. `town plan` could cause the slip silently.

**Cause:** A stored vendor stayed one whatever the row said, so that a later roster may omit the kind.

**Fix:** Only an empty kind keeps the role. `phone` without takings makes a resident, with a warning. `town plan` names the residents that it lists as vendors.

**Cost:** A later roster that calls a vendor `phone` now changes its role.

**Tests:** `only_the_kind_phone_turns_a_vendor_into_a_resident`, `plan_names_a_resident_that_it_lists_as_a_vendor`.

**Later find, by a tester of this fix:** A repeat of the first roster demoted a member that a later one had made a vendor, and erased her takings. A demotion now needs `--demote-vendors`; without it the role stays, and a warning names the option. Refusing the run lost, because a ledger's recovery repeats old rosters. Test: `repeat_of_the_first_roster_keeps_a_later_role_and_its_takings`.
