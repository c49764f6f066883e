# A resume starved behind the messages of 400 payments

**Found by** `burst_on_a_slow_link_keeps_every_promise`, when a change of the simulator moved its frame losses.

**Symptom.** On a direct link of 5 kbit/s, a rebooted kiosk needed up to 12 minutes to resume one channel, and its locks missed the lock bound. With the seeds 0, 11 and 16, 32 to 34 did.

**Cause.** The kiosk asked that neighbor about 400 interrupted payments, with 7,335 messages in all. They shared one flow of the link's queue with the resume.
That flow stayed at its limit of 24 kB, which takes over a minute to send. A message of the resume was dropped at the tail, or replaced by its own repeat, which starts at the tail again.

**Fix.** Messages under an alias, which are those between payer and payee, are a flow apart. A channel has one current message, so its flow stays short.
The last resume of those three runs moved from 585 to 790 s to about 230 s, and no lock misses the bound.

Letting a repeat keep its predecessor's position was considered, and not built: it leaves the drop at the tail, and a minute's wait for each step of the resume.

**Cost.** None was measured. With and without the change, the share of counter payments on time was equal in four towns, one run each:

| town | nodes | on time |
| --- | --- | --- |
| `village` | 300 | 91.89% |
| `patchy`, until 36,000 s | 210 | 83.04% |
| `scattered`, until 2,400 s | 315 | 11.06% |
| `payday`, until 2,100 s | 315 | 88.70% |

**Test.** `messages_under_an_alias_do_not_displace_another_for_the_same_neighbor`.
