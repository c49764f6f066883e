# `ledger_unreachable` followed a proposal that the ledger had stored

**Found by** a tester of the bindings. A proxy dropped the ledger's answer. `open_channel` failed with the code for "no effect", and the deposit moved.

**Cause.** The node had one error for a visit that was not sent and one that was not answered.

**Fix.** A request that proposes, accepts, withdraws or declines fails with `interrupted` (exit code 4) once its visit may have arrived. A plain visit keeps
`ledger_unreachable`. Documenting that code as ambiguous was rejected, since every request during an outage would become so.

**Test.** `proposals::proposal_without_a_response_is_undecided`. **Cost.** None.
