# A repeated `ledger setup` made a restored wallet deny a payment

**Found by** a tester of the operator's commands. A wallet was restored into the homes directory, and the roster was repeated. The repeat of a saved payment
then answered `failed`.

**Cause.** A home without `data/` counted as new, and got a default list without the mark of the restore.

**Fix.** The run locks the home, and leaves its list alone if that is missing, restored, or shows a boot. It also skips a wallet whose channels at the ledger
show that it has run elsewhere. Adding channels to such a list was rejected, since only the node can keep its witness valid.

**Test.** `rosters::repeat_keeps_the_list_of_a_restored_or_used_home`. **Cost.** Such a wallet learns of a new channel from its peer or the ledger.
