# A kiosk that was restored from its phrase ran as a phone

**Found by** a tester of the ledger's tools. **Cause.** Only a channel list or `--kiosk` told `restore` the kind, which the phrase does not encode.

**Fix.** With neither, `restore` makes a ledger visit without actions, and takes the kind of the wallet's newest channel. If that tells nothing, it writes nothing and asks for `--phone` or `--kiosk`.
A first fix printed the assumed kind instead, which a script does not read.

Rejected: changing the kind when the running node sees its certificates. The link drivers and the mesh take the kind at their start, an embedding host owns
its configuration, and an owner may have changed the kind on purpose.

**Tests.** `homes::wallet_that_is_restored_from_its_phrase_keeps_its_kind`, `homes::kiosk_that_is_restored_without_its_list_or_the_ledger_keeps_its_kind`.

**Cost.** A restore from the phrase alone waits up to 10 s for a ledger that does not answer, and must then be repeated with the kind.
