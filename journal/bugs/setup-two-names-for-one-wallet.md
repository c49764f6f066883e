# One wallet under two names passed the roster's checks

**Found by** a tester of the operator's commands. One row named a home, and another gave that home's address. The run failed after it had created money.

**Cause.** Only the `address` cells were compared with each other.

**Fix.** The addresses are compared after every name is resolved. Merging the two rows was rejected, since their funds conflict.

**Test.** `rosters::wallet_under_two_names_is_refused`. **Cost.** None.
