# `pay --all --timeout 2` answered after 3 s

**Found by** a code review, and reproduced on real processes: 2.95 s, with a payee behind a relay that had answered a quote over 2 s earlier and was then paused or killed. Nothing was paid.

**Cause.** [`search_timeout_ms`](short-timeout-of-pay-all.md) bounded only the route search. A quote also waits up to 2 s for the payee's echo before that, and up to 4 s after it.

**Fix.** It bounds the three together, and the command sets it for every timeout that they could exceed. The search gets at least 400 ms, which fits into the second that the command keeps for the payment.

**Rejected, without a trial.** A timer in the command, which could not report the quote's reason.

**Test.** `payment_of_all_to_a_paused_payee_answers_by_its_deadline` in `tests/wallet/short_sweep.rs`.

**Cost.** With a short timeout, a payee whose echo is slower than the limit counts as absent.
