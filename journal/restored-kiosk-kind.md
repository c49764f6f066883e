# A kiosk that was restored from its phrase ran as a phone

**Found by** a tester of the ledger's tools. **Cause.** Only a channel list or `--kiosk` told `restore` the kind.

**Fix.** With neither, `restore` makes a ledger visit without actions, and takes the kind of the wallet's newest channel. It prints the kind, and how to change
it, since nothing can tell it while the ledger is out of reach too.

Rejected: changing the kind when the running node sees its certificates. The link drivers and the mesh take the kind at their start, an embedding host owns
its configuration, and an owner may have changed the kind on purpose.

**Test.** `homes::wallet_that_is_restored_from_its_phrase_keeps_its_kind`. **Cost.** Such a restore waits 10 s for a ledger that does not answer.

**Expected to fail:** `homes::kiosk_that_is_restored_without_its_list_or_the_ledger_keeps_its_kind`.
