# A wrong ledger key, or a lying peer, put a false payout into the history

**Found by** a tester of backups and restores. The peer's variant had been listed as a limit.

**Symptom.** A wallet was restored from its phrase, and its user set `ledger_key` to an account key. Every channel showed as closed at 0.00, and "payout 0.00" stayed in the history after the correction.
Without a pinned key, a peer could also sign an outcome itself, with any payout.

**Cause.** The boot believed a typed key over every certificate, and the history recorded the outcome of any certifier.

**Fix.** The history records a payout only if the pinned key has certified the channel. The sync that pins the key records the earlier ones. A node whose `ledger_key` has certified none of its
channels refuses to start, and names both keys. A warning lost, since the boot would still end the wallet's reservations.

**Cost.** Until a restored wallet has the key, its history lacks the payouts that peers and gateways report. If all its channels are from a false certifier, its user must remove `ledger_key` until a direct sync, or move `channels.bin` away.

**Tests.** `ledger_key_that_has_certified_no_channel_is_refused_and_changes_nothing`, `history_shows_only_the_payouts_of_the_pinned_ledger` and `payout_that_a_peer_has_reported_enters_the_history_with_the_ledger_key`.
