# `channel close --all` closed channels and exited with 1

**Found by** a tester of the ledger's tools. With `--force` and one channel that had not resumed, the command closed the other and exited with the code for
"no effect".

**Cause.** Any refusal became a plain error, also after a success, and also when it was an interruption or an unreachable ledger.

**Fix.** A partial result exits with 4. If nothing was closed, the error keeps its own code. Checking every channel first was rejected: a proposal's withdrawal
can still fail at the ledger, and one absent peer would block all other closes.

**Test.** `ledger_exit_codes::close_of_only_some_channels_is_undecided`. **Cost.** None.
