# `GET /v1/takings` rounded its span up to a quarter of an hour

**Found by** a tester of the clients, on real processes. A shift that began within a quarter of an hour lacked its first sales. The command and the page pass midnights, and were right.

**Cause.** The index kept only each interval's sums, and a span took the intervals that start in it.

**Fix.** The index keeps each payment's time and amount, and a request sums those in its span.

**Test.** `span_of_the_takings_is_exact_to_the_second` in `tests/wallet/takings.rs`.

**Cost.** 32 bytes of memory for each payment, instead of 8 for each sale. A request passes over the payments of its span, and `/v1/funds` over those of a day.
