# A quote misses its payee in the first seconds of a network (open)

**Found by** a developer's test of batches.

**Symptom:** Seconds after a line of four kiosks and two phones starts, a quote or dry run for the last phone fails after 4.6 s with `timeout`. Its payment succeeds. Three quotes that started 10 s later passed.

**Cause:** The payee's echo reply does not arrive, although the relays confirm the route. Why is unknown. One guess is that its resolver lacks its location, which is published again after 10 s.

**Tried and undone:** Sending the later echo requests with the locator of the payee's address. The quote still failed in 3 of 3 runs, each of up to six networks.

**No test:** The failure depends on a fast set-up, so a test that expects it would be unreliable under load. Restarting three kiosks of a running network did not show it.
