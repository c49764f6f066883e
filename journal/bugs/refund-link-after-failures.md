# A refund was counted as a sale after 32 failed attempts

**Found by:** a review of the documented limits.

**Symptom:** Neither history linked the refund to its sale, and the takings of both ends were wrong.

**Cause:** The history index held the ids of only the first 32 attempts.

**Fix:** It holds the refund's series, which every retry's id names. The bound remains only for the unrelated ids of release 0.2,
of which each costs a hash and an index entry per sale.

**Test:** `refund_is_linked_to_its_sale_after_many_failed_attempts` in `tests/wallet/repeats.rs`.

**Cost:** None.
