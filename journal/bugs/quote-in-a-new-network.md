# A quote missed its payee in the first seconds of a network

**Found by** a developer's test of batches.

**Symptom:** Seconds after a line of four kiosks and two phones started, a quote or dry run for the last phone failed after 4.6 s with `timeout`. Its payment succeeded.

**Cause:** A payment takes the payee's key and locator from the address or invoice. The quote's echo request used neither, so it and the key query before it depended on the resolvers, which did not know the payee yet.

**Fix:** `Request::ProbePayee` gives the node both, from the first echo request on.

**Rejected:** Only the locator, as in a first attempt: the request still waits for a key query that has none. On a virtual clock, either half alone failed in 12 of 12 networks, and both together in none.
A longer wait after the last echo request would slow down every quote for an absent payee, and leave the cause.

**Tests:** `tests/wallet/payee_location.rs`, and `echo_request_of_a_quote_reaches_a_payee_in_a_new_network` in `lab/sim`.

**Cost:** The payee's key takes an entry of the key directory, even if it never answers.
