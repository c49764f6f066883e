# A second refill replaced the first without a word

**Found by** testers of the clients and of the page.

**Symptom.** Two concurrent `channel refill` commands both exited with 0, and only the larger was made. On the page, adding 30.00 and then 5.00 without the ledger added 5.00.

**Cause.** Each client added its amount to the certified deposit that it had read.

**Fix.** The commands of one home wait for each other, and name a queued refill that they replace. The page adds to the queued refill, which it shows beside the form.
Adding in the command lost, since repeating it after exit code 4 would then double the refill. An expected deposit in the request lost, since it changes the API and fails a command that can wait instead.

**Cost.** A command waits for the other's sync.

**Tests.** `concurrent_refills_each_add_their_amount`, `refill_names_the_queued_one_that_it_replaces`, `second_refill_adds_to_the_queued_one`.
