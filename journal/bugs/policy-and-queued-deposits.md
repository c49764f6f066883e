# The refill policy overlooked queued deposits

**Found by** a tester of refills and gateways.

**Symptom.** A kiosk spent the money of its operator's queued proposal, which the ledger then rejected. And it deposited 75% of its account on one day, with a limit of 50%.

**Cause.** The policy subtracted only the proposals of the last view. A new day discarded the deposits that no view had decided.

**Fix.** `sum_promised_deposits` is the one sum for the policy and for pooling, and includes the undecided requests. A new day's total starts with the undecided deposits.
Counting a deposit only on the day of its request lost: the limit is about what leaves the account.

**Cost.** A deposit whose answer arrives after midnight counts on both days.

**Tests.** `refill_policy_leaves_the_money_of_a_queued_proposal`, `refill_that_the_policy_has_queued_counts_on_the_day_of_its_delivery`.
