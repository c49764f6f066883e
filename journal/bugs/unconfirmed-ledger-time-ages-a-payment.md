# A saved ledger clock and an unset payer let a payout be paid twice

**Found by** a tester of the [fix for a step of the ledger's clock](ledger-clock-step-ages-a-payment.md).

**Symptom.** After two days the ledger booted with its last saved time, and the payer at 1970. After a batch, the ledger's correction and the payer's restart, the same list was paid again without `--force`.

**Cause.** The upper bound on the payment's time was the later of two clocks, but the unset one added nothing, so the stale time alone decided.

**Fix.** A period gets no ledger time while the wall clock is over a day behind it.

**Rejected.** Asking the peers: those that have visited repeat the ledger's time.

**Test.** `ledger_clock::correcting_a_saved_ledger_clock_does_not_end_the_repeat_check_of_an_unset_payer`.

**Cost.** After a restart, an equal payment of such a wallet needs `--force` until a day of uptime, or a later entry made with a set clock, proves the age.
