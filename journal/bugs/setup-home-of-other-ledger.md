# `ledger setup` kept a trial ledger's channel in a home

**Found by** a tester of the operator's commands. After a trial, the final roster ran on a new ledger with the same homes. A payment used the channel that no
ledger backed, and the relay lost 20.00.

**Cause.** The run replaced the list's ledger key, and kept every earlier channel.

**Fix.** A home that is pinned to another ledger, or lists an unclosed channel of one, stops the run before any change. Dropping those channels was rejected: a
wrong `--data-dir` would then erase real ones.

A node also closes such a channel at its boot, which protects the homes that were already written.

**Test.** `homes::channel_of_another_ledger_carries_no_payment`,
`rosters::home_of_another_ledger_is_refused`. **Cost.** Starting over needs an empty `--homes`.
