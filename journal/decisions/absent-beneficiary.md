# A vendor that never returns

**Problem.** The funder's money came back after 104 days, while the docs said 44 and 90, and L4 forced her own channel closed.
The wish was a refund within 31 days of her asking the ledger.

| option | why not |
| --- | --- |
| She asks the ledger to move the claim expiry to 30 days from now | A relay may visit once in 30 days, and must not countersign a redeem that it cannot file in time. One that learns of the request on day 2 may next visit on day 32, so it has to freeze its next channel at once. Any customer could then close the channels between kiosks, and that of a vendor who is off for a night. |
| The same, with 60 days | The vendor's 30 days and the relay's 30 have no slack between them, and a relay's last safe visit may fall on day 31. A vendor that keeps every rule can still lose its channel. Not built: it gains at most 44 of 104 days. |
| The last relay ends its incoming lock when the ledger says that the vendor has not visited | If that relay has an old disk, the vendor can later submit a state with a higher redeem, and the relay pays it. Waiting for the dispute window makes it 61 days. The ledger would also have to know whose condition it is. |

So 31 days is not safe: one absence of the beneficiary and one of a relay have to fit, one after the other.

**Kept.** The figure stays 104 days, and her channel stays open. Only the offerer of a *forwarded* lock has to freeze before the
claim expiry. A funder has no upstream lock to protect, and a receiver's filed claim pays whenever the channel closes. Both now wait
until 30 days after the claim expiry, by when the ledger has ended the next hop and the relay has passed that on.

The first version still closed her channel when she had spent anything: the relay learned the claim from the ledger on day 90, and
L4 counted it as not countersigned in the same visit.

**What that cost the relay.** The test `late_claim_pays_both_hops_although_the_relay_is_wiped` wipes a relay at the claim expiry while its upstream peer stays silent for good. L4's close had left a copy
of that channel at the ledger; without it the relay lost the claim. The test was first changed to let the peer answer, which was wrong. The relay
now files the channel's state where L4 would have closed it, once per boot and lock, and that test is as it was.
