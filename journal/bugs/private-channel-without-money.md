# `town check` counted any private channel as preparation

**Found by:** a tester of the town's tools.

**Symptom:** A resident without a reservation was ready because a neighbor had 1.00 toward her, or because she had spent her private channels in an earlier storm.

**Cause:** The ledger reported only that a private channel existed.

**Fix:** The wallet reports until when it can pay without a kiosk: money in a private channel never expires, and an exhausted reservation does not count. Checking the deposit at the ledger lost, since it misses spent channels.

**Cost:** The operator learns whether a member has any money in private channels. A wallet of an earlier release reports only its reservations, and is `not_prepared` without one.

**Tests:** `private_channel_prepares_only_the_end_that_has_money_in_it`.

**Later find, by a tester of this fix:** The report of a phone that was off still counted a private channel that its vendor had disputed. It now counts only while the ledger has an open private channel or vendor channel of that member. Until her next sync, she is therefore `not_prepared` even with a reservation, and an open but empty second channel still hides the dispute. Test: `channel_with_a_vendor_prepares_a_resident_until_it_is_disputed`.
