# Two batch names that differed in a symbol were one batch

**Found by:** a tester of the wallet's commands.

**Symptom:** After `Children <5`, the batch `Children >5` reported a household as paid and paid nothing.

**Cause:** Payment ids follow from a slug that drops all ASCII punctuation, symbols included.

**Fix:** The memo of each payment has the name as typed. A name with the same ids is refused if it differs from that memo in one
of `$%+<=>^|~`, or in the punctuation between two digits. The error gives the earlier name.

**Rejected:** Other ids for such names: a batch begun under 0.3 would pay again once its history is lost, since the payees know
only the old ids.

**Test:** `name_that_differs_from_an_earlier_batch_only_in_symbols_is_refused` in `tests/wallet/agency/faults.rs`.

**Cost:** The second batch needs another name. A wallet that has lost the memos cannot compare them, and treats both names as one
batch.
