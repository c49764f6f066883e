# An old roster undid a vendor's demotion

**Found by** a tester of earlier fixes.

**Symptom.** After `--demote-vendors`, a repeat of the first roster made the member a vendor again, and `town check` no longer asked whether she had prepared.

**Cause.** The ledger could not tell a demoted vendor from a resident, whom any roster may promote.

**Fix.** A demotion stores `max_takings` of zero, which no roster can give. Only `--promote-vendors` ends it, and a warning names that option. Requiring the option for every promotion lost, because a corrected roster would then be ignored.

**Cost.** One more option.

**Test.** `repeat_of_the_first_roster_keeps_a_later_demotion`.
