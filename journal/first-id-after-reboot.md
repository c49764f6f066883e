# `pay --first` stayed undecided after a plain reboot

**Found by:** a tester of the wallet's fixes.

**Symptom:** After a reboot without the ledger, a payment above the balance with `--id ID --first` answered `recovering` while its
payee was away. Release 0.3 failed it at once.

**Cause:** The option set only `may_retry`, so the failure waited for [proof that no disk image lacks a channel](rolled-back-disk-image.md).

**Fix:** The command also sets `is_first` if every known channel shows the history with that payee to be complete.

**Rejected:** Always setting it. A script that reruns its command unchanged on an old disk would hear "Nothing was paid" of a paid id;
`repeat_on_an_old_disk_that_is_cut_off_is_undecided_and_then_saved` forbids that. Such a rerun can now hear it only on an image from before
the channel that paid.

**Test:** `first_request_of_a_chosen_id_fails_without_the_ledger_after_a_reboot` in `tests/wallet/repeats.rs`.

**Cost:** One more local request.
