# Renaming a vendor in a roster created its channel again

**Found by** a tester of the operator's commands. With `ben` spelled `Benjamin`, the run needed no `--additional`, and created another 200.00.

**Cause.** A wallet counted as earlier only if its statement had a roster's entry, and one that only receives has none.

**Fix.** Both ends of every channel that a roster opened count. Counting the names in `addresses.csv` was rejected, since the check must also work after the
loss of that file.

**Test.** `rosters::renamed_wallet_without_deposit_is_refused`. **Cost.** None.
