# `prepare` asked for the file that it was given

**Found by:** a tester of the town's tools.

**Symptom:** A resident with a private channel to each of her vendors read that her wallet knows no vendor.

**Cause:** The plan omits payees that a channel pays directly, and the command took an empty plan for an empty history.

**Fix:** With an empty plan it lists those channels and their balances.

**Cost:** None.

**Tests:** `private_channel_prepares_only_the_end_that_has_money_in_it`.

**Later find, by a tester of this fix:** `prepare` reserves nothing for a vendor that a public channel pays, but the report counted only private channels, so `not_prepared` never cleared. The report now counts a planned channel with a vendor. Test: `channel_with_a_vendor_prepares_a_resident_until_it_is_disputed`. A resident's wallet knows no other peer's role, so the bug stays open for her own channels and for those that `ledger setup` opens itself, and `unplanned_channel_with_a_vendor_prepares_a_resident` is expected to fail. Counting every channel with a phone lost: the report has one expiry, so a neighbor's channel would hide her reservations.
