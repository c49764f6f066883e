# `ledger withdraw` exited with 1 and took effect

**Found by** a tester of the operator's commands. The ledger was paused until the command had timed out, and then applied it.

**Cause.** Every error of the operator's commands became exit code 1, and the client had one error for a failed and for a broken connection.

**Fix.** The client tells a request that was not sent from one without a response. The commands exit with 4 if they may have taken effect, and with 5 if the
ledger is unreachable. Retrying until an answer arrives was rejected, since it has no bound.

**Test.** `ledger_exit_codes::ledger_command_without_a_response_is_undecided`. **Cost.** Scripts that test for exactly 1 must also handle 4 and 5.
