# `town check` counted any private channel as preparation

**Found by:** a tester of the town's tools.

**Symptom:** A resident without a reservation was ready because a neighbor had 1.00 toward her, or because she had spent her private channels in an earlier storm.

**Cause:** The ledger reported only that a private channel existed.

**Fix:** The wallet reports until when it can pay without a kiosk: money in a private channel never expires, and an exhausted reservation does not count. Checking the deposit at the ledger lost, since it misses spent channels.

**Cost:** The operator learns whether a member has any money in private channels. A wallet of an earlier release reports only its reservations, and is `not_prepared` without one.

**Tests:** `private_channel_prepares_only_the_end_that_has_money_in_it`.
