# The second search of a quote could exceed the quote's time

**Found by** a code review of [the search after a late echo reply](quote-of-an-excluded-channel.md). It was not reproduced on real processes.

**Symptom:** By the code, a quote could take 8 s for its search, 4 s for the payee and 8 s for the second search, although the command line assumes 14 s. No command would have failed, since it waits 45 s longer.

**Cause:** Only `search_timeout_ms` limited the sum, and a quote of an invoice usually has none.

**Fix:** The second search gets what is left of 14 s, and at least 400 ms.

**Test:** `second_search_ends_by_the_quote_timeout` in `crates/runtime/src/wallet/quotes.rs` checks only the computed timeout. On real processes, both searches would have to be slow and the reply arrive between them.

**Cost:** Such a quote can fail as `timeout` where a longer search would have found a route.
