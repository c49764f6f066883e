# A visit that was delivered twice counted as not sent

**Found by** a tester of the fix for [replays](replayed-ledger-requests.md). Behind a proxy that repeats requests, `channel open` exited with 5, and the channel opened.

**Cause.** The client took every rejection for a request without effect. That of a repeated visit means the opposite.

**Fix.** It has an error of its own, which counts as undecided (exit code 4). A repeated command of the operator stays rejected, since its first delivery was.

**Test.** `proposal_races::proposal_that_is_delivered_twice_is_undecided`.
