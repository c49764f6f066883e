# A damaged transaction id dropped the last commit of a version 1 store

**Found by** a tester of [the fix for the header bit](version-1-header-bit.md), which caused it.

**Symptom.** With one bit cleared in the newest slot's id, the store was migrated without its last invoice.

**Cause.** The damaged slot looked like the older one, and the requested recovery fell back to the other.

**Fix.** Before it requests a recovery, the migration opens an unchanged copy in memory, and fails if that fails.

**Cost.** The store's size in memory, once, and only with such a header.

**Test.** `store_of_version_1_with_a_damaged_transaction_id_is_refused`.
