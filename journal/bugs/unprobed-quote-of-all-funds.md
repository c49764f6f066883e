# The quote of `pay --all` probed no route through a phone

**Found by:** a tester who compared quotes with payments on real processes.

**Symptom:** It passed while a relay of the only route was off. With all relays running it named 40.96, and the payment sent 49.00.

**Cause:** On a route that counts as carried, only a quote for a given amount sent probes. This one took the low estimate of the routing table.

**Fix:** Every quote probes.

**Rejected:** Falling back to the estimate when the probes get no answer, which is the wrong verdict again.

**Test:** `quote_of_all_funds_probes_a_route_through_a_phone` in `tests/wallet/quotes.rs`.

**Cost:** `pay --all` starts with this quote, so it needs relays that answer now. A payment that is to be carried needs an amount.
