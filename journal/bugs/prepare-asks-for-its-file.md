# `prepare` asked for the file that it was given

**Found by:** a tester of the town's tools.

**Symptom:** A resident with a private channel to each of her vendors read that her wallet knows no vendor.

**Cause:** The plan omits payees that a channel pays directly, and the command took an empty plan for an empty history.

**Fix:** With an empty plan it lists those channels and their balances.

**Cost:** None.

**Tests:** `private_channel_prepares_only_the_end_that_has_money_in_it`.
