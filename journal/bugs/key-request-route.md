# A request for keys showed the payee an earlier relay

**Found by** a tester of the guards and limits.

**Symptom.** A payer that had been off while distant channels opened asked its payee for the key of the last relay but one.

**Cause.** Hints name nodes only by address. The payer requested exactly those keys of its route that it lacked.

**Fix.** The request names the last relay, which the payee learns anyway, and all nodes of the payee's own hints, sorted. Any other relay is asked only directly and anonymously.
The payee still sees that the payer lacked at least one of those keys for a route, but not which.

**Rejected.** Only the missing keys of the hints: if one is missing, the request shows that the route uses it. Not asking the payee: a relay may be out of reach while the payee is a radio neighbor.
An empty request for the payee's current hints: an old address has others.

**Cost.** A request and its reply have up to about 13 entries, of 6 and 32 bytes. On-time shares of all payments, in one run each, together with the [fix for untagged frames](untagged-frame-at-wrap.md):

| town | payments | before | after |
| --- | --- | --- | --- |
| half connected, 1,050 nodes, first 10 minutes | 336 | 31.25% | 31.85% |
| scattered, 420 nodes, first 6 hours | 880 | 18.75% | 18.86% |

**Test.** `key_request_shows_the_payee_only_its_own_hints`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
