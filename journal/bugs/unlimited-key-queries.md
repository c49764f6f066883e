# Requests for a node's key do not count toward its limit for strangers

**Found by** a code review.

**Symptom.** A node takes more than 100 requests for its key from unknown senders in one instant, although it takes only 100 other messages of theirs a second.

**Cause.** `Transport::unpack` returns a key query before it charges the strangers' bucket. The outer envelope of a pseudonym is opened earlier still.

**Still open.** Both small fixes are worse than the bug, by the code. With the shared bucket, 100 invalid messages a second would hide a relay's key, and so fail payments that only pass through it.
With a bucket of their own, 100 queries a second would. A query costs one short answer, and neither a key agreement nor a record.
An outer envelope hides whether its sender is a stranger, so a limit on those would also drop the vouchers of known customers.

**Test.** `key_queries_count_toward_the_limit_for_strangers` in `crates/node` is expected to fail.

## Later

Each link now has its own bucket of 100 queries a second, so a flood hides the key only from those who share its last link. The test is `key_queries_are_limited_for_each_link`. Outer envelopes stay unlimited.
