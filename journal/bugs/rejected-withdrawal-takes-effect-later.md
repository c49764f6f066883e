# A rejected withdrawal took effect later

**Found by** a tester of the ledger's tools.

**Symptom.** `withdraw` went to a paused replica. Its repeat with the same id was rejected, so no cash was paid. After a deposit the replica resumed, and the first request took 80.00.

**Cause.** A rejection was stored under the request's nonce, and each attempt has its own. `correct` and the steps of a recovery had the same gap.

**Fix.** A rejection is stored under the adjustment's id or the step, with its revision number. Only a request that presents that revision or a later one is considered again.
A client that lacks the revision gets it with the refusal, and signs its command once more. A delayed request has no client left to do that.

**Rejected.** Rejecting the id for ever: a script that repeats its id after the account is funded would stop working.
A new kind of record: a replica of 0.5 would stop at it during an upgrade, while it skips a new field.

**Cost.** One more round trip for a repeat after a rejection, if the operator's directory keeps no revision. The command of 0.5 needs a new id in that case.

**Tests.** `crates/ledger/tests/ledger/rejections.rs`, and `replay::rejected_withdrawal_stays_rejected_until_the_operator_repeats_it` for the second request.
