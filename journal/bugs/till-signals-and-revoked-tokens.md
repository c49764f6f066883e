# The till signalled another customer's payment, and a revoked token kept effects

**Found by** a tester of the page and the API, on real processes. Each test failed before its fix.

| symptom | cause | fix | test in `tests/wallet` |
| --- | --- | --- | --- |
| An unpaid request showed a green card and played the sale's sound when another customer paid its amount to the address. | Only the amount links the two. | A warning without a sound, which says that the request is not paid. | `payment_of_another_customer_neither_looks_nor_sounds_like_the_sale` |
| After a fast clock was corrected, each new request showed an earlier payment of its amount. | The time range had no end. | It ends at the node's time. | `request_omits_an_earlier_payment_that_a_fast_clock_has_dated_later` |
| A revoked token's waiting reads held every connection, so the owner got 429. | Any token exempted a connection from eviction. | A scoped token's connection is evicted after the anonymous ones. | `connections_of_a_revoked_token_do_not_exclude_the_owner` |
| A revoked token cancelled an invoice. | Only the head was authenticated, and the body can follow 10 s later. | A write is checked again after its body. | `write_whose_body_arrives_after_the_revocation_has_no_effect` |
| A saved name followed by U+3164 or U+2800 got no warning of an imitation. | The collator compares these blank characters. | The comparison removes them. | `name_is_unverified_until_the_payee_is_saved_and_an_imitation_gets_a_warning` |

**Limits.** A request that is open when the clock reaches a wrongly dated payment still shows the warning. A similar letter of another script gets no warning of an imitation, only the mark "unverified".
Scoped tokens now share a token bucket that is separate from the owner's (`scoped_token_does_not_consume_the_owners_request_rate`), so one can still use up the rate of the others.

**Scans.** In a test build, a frame of noise of 1 MiB takes 15 ms, and one of 2,500 finder patterns 6 s, during which other scans wait.
With 100 concurrent frames of 1 MiB the node peaked at 167 MB, and two payments took 0.05 and 0.07 s.
