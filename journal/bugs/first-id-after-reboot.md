# `pay --first` stays undecided after a plain reboot (open)

**Found by:** a tester of the wallet's fixes.

**Symptom:** After a reboot without the ledger, a payment above the balance with `--id ID --first` answers `recovering` while its
payee is away. Release 0.3 failed it at once. A random id, and `is_first` of the API, still do.

**Cause:** The option sets only `may_retry`, so the failure waits for [proof that no disk image lacks a channel](rolled-back-disk-image.md).

**Tried and undone:** Setting `is_first` if every known channel shows a complete history. That gave [two wrong answers](first-id-wrong-answers.md).

**Why it stays:** Take an image of a wallet. In one run it reboots, and gets the command for the first time. In another it opens a channel, pays
over it with that command, returns to the image, and a script reruns the command unchanged. With only the older peers in reach, the disk, the
messages and the command are the same, and `failed` is right only in the first run. A fix would have to forbid unchanged reruns.

**Expected to fail:** `tests/wallet/known_issues/first_requests.rs`.
