# A wallet without the ledger's key trusted any refill

[A later design](earlier-ledger.md) has replaced this fix, and removed both cases under "What remains".

**Found by** a code review of refills.

**Symptom.** A peer could present its own certificate of a real opening to a wallet that had only its phrase, and then sign a refill of any amount.
The wallet sold and forwarded against it. Before refills, that peer could gain only the total of an opening that the wallet had signed.
A forged refill up to the largest amount also panicked the node: the node's own release then overflowed the peer's balance, and two valid lists did not merge.
The same wallet could use no gateway, and so could not close over the mesh.

**Cause.** The wallet had no way to recognize its ledger's key. Its phrase lets it verify only its own signatures.

**Fix.** S9f: each channel peer keeps the wallet's signature on the ledger's key, and returns it with the certificate. D3a: no refill without that or a pinned key.
D3b: a depositor withholds its refill while it lacks the signature, so no honest list is ever rejected. A balance in a state has no limit below 64 bits, and a refill's total has the usual one.

**Rejected.**

| option | why not |
| --- | --- |
| Trust the certifier, but take no new lock that the refill funds | Shipped first. A lying peer could still show a payment of any amount as a recovered lock or a voucher, which weakened a promise. |
| Let those wait for the key | The model `refill-disks` found an honest committed payment whose lock then never resolves without the ledger. |
| Reject the list, without D3b | A peer that has lost the endorsement cannot withdraw its list, so the channel would stop. |
| Return the endorsement in the resume | A frozen channel has no resume, and its close needs the gateway most. |
| Pin the returned key | A peer of an earlier ledger would make the wallet refuse its current one. A direct sync now overrides the endorsed key, and two endorsed keys disable gateways. |
| Limit a state's total | The node's own refill could then make its own list invalid. |

**Cost.** Two bytes in each handshake, and 64 in each direction at a channel's first resume and after a peer's disk loss. The effect on a town's first hour was not measured.

**What remains.**

- If no peer in reach holds an endorsement, the wallet uses no gateway until it syncs or gets `ledger_key`. That needs peers that have lost their stores, or have not resumed with it since the opening or the upgrade.
- An endorsement never expires. If the phrase was used with an earlier ledger, a peer can return that one's. Whoever holds that ledger's key can then sign refills until the first sync, which closes the channel,
  and that ledger can get pinned through a gateway. `restore --ledger-key` prevents both.

**Tests.** The model `dishonest-peer-of-restored-key` finds the defect `TrustCertifier`. See also the tests from `node_that_has_only_its_key_takes_a_refill` on in `lab/conformance/tests/conformance/refills.rs`,
and `wallet_restored_from_its_phrase_finishes_a_close_through_its_peer`, which no longer sets `ledger_key`.
