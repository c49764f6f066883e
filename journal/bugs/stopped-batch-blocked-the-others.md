# A stopped `pay-all` blocked every other batch

**Found by** a tester of the clients.

**Symptom.** A dry run got SIGSTOP during its checks. `POST /v1/batches` then never answered.

**Cause.** The checks of one home run under one lock, and a run waited for it without a timeout.

**Fix.** A run waits for its timeout, and at least 10 s. It then fails with `unavailable`, and names the cause.

**Rejected.** Going on without the lock would let two spellings of one batch both pay.

**Cost.** A run behind several long checks may have to be repeated.

**Test.** `run_does_not_wait_for_ever_for_the_checks_of_another`.
