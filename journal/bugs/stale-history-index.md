# Takings were wrong after a boot on a replaced store

**Found by:** a tester of the API and the bindings.

**Symptom:** After a storage failure that lost the store, the takings differed from the history, and a search by id returned other
payments.

**Cause:** The index in memory outlived the boot, and was rebuilt only if the new history was shorter.

**Fix:** The index belongs to one boot, and is rebuilt after each.

**Test:** `takings_equal_the_history_after_a_boot_on_a_replaced_store` in `tests/wallet/books.rs`.

**Cost:** The first query after a storage failure reads the whole history.
