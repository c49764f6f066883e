# A wallet without the ledger's key trusted any refill

**Found by** a code review of refills.

**Symptom.** A peer could present its own certificate of a real opening to a wallet that had only its phrase, and then sign a refill of any amount.
The wallet sold and forwarded against it. Before refills, that peer could gain only the total of an opening that the wallet had signed.
A forged refill up to the largest amount also panicked the node: the node's own release then overflowed the peer's balance, and two valid lists did not merge.

**Fix.** D3b: while the peer's balance is below such a refill, the node forwards nothing from that channel, and no open invoice is paid over it. A balance in a state has no limit below 64 bits, and a refill's total has the usual one.

**Rejected.**

| option | why not |
| --- | --- |
| Reject the list | An honest peer cannot withdraw it, so the channel would stop. |
| Release recovered locks and refuse commits | The lost store may have accepted or paid them. |
| Let those wait for the key | Built first. The model `refill-disks` found an honest committed payment whose lock then never resolves without the ledger. |
| Limit a state's total | The node's own refill could then make its own list invalid. |

**Cost.** Such a wallet gets no invoice paid beyond the opening's total until it has the key.

**What remains.** A lying peer can still show such a wallet a payment of any amount that names no open invoice: as a lock in a resume, or as a voucher.
An honest committed payment gives the wallet the same inputs, and must be paid. So this case stays among the [limits](../../docs/promises.md#outside-the-guarantee), and it is new with refills.

**Tests.** `node_that_has_only_its_key_*` and `release_merges_with_a_forged_refill_that_raises_the_balance_to_the_maximum` in `lab/conformance`. D3b has no `Defect` and no model of its own.
