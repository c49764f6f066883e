# A wallet without the ledger's key trusted any refill

**Found by** a code review of refills.

**Symptom.** A peer could present its own certificate of a real opening to a wallet that had only its phrase, and then sign a refill of any amount.
The wallet sold and forwarded against it. Before refills, that peer could gain only the total of an opening that the wallet had signed.
A forged refill up to the largest amount also panicked the node: the node's own release then overflowed the peer's balance, and two valid lists did not merge.

**Fix.** D3b: while the peer's balance is below such a refill, the node gives nothing for that channel's locks. A balance in a state has no limit below 64 bits, and a refill's total has the usual one.

**Rejected.**

| option | why not |
| --- | --- |
| Reject the list | An honest peer cannot withdraw it, so the channel would stop. |
| Release recovered locks and refuse commits | The lost store may have paid them. They wait instead. |
| Limit a state's total | The node's own refill could then make its own list invalid. |

**Cost.** Such a wallet sells nothing beyond the opening's total until it has the key. A payment that was committed before, and whose channel then depends on a refill, stays `committed` until then.

**Tests.** `node_that_has_only_its_key_*` and `release_merges_with_a_forged_refill_that_raises_the_balance_to_the_maximum` in `lab/conformance`. Each failed without its fix. D3b has no `Defect` and no model of its own.
