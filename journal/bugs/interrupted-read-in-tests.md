# A test's HTTP read could end early

**Found by** a developer's test run on a loaded machine. One request of `payee_lists_every_page_of_paid_ids_only_to_their_payer` had an empty response, and the nodes' logs were clean. 20 reruns passed.

**Cause,** read and not proven. The tests' client ended its loop on any read error, and Linux interrupts a read with a timeout when a signal arrives.

**Fix.** The read is repeated after that error. No limit or assertion changed.
