# A restored wallet trusted a ledger that it had left

**Found by** a code review of [the endorsement of the ledger's key](unverified-refill.md).

**Symptom.** A wallet that had only its phrase took any key as its ledger's if a peer returned the wallet's own signature on that key.

- That signature never expired. The holder of an earlier ledger's key could sign refills of any amount, and could get pinned through a gateway. The wallet lost what it sold against them.
- If no peer held the signature, the wallet used no gateway, and so could not finish a close. Release 0.4 could.

**Cause.** One signature stood for unbounded and global trust. Such a wallet cannot tell a ledger that it has left from its current one: a peer of either shows it the same bytes.
Neither an opening nor a state names the ledger. So it may rely only on amounts that it has signed for, and a certifier may decide only the channels that it has certified.

**Fix.** The endorsement of a key is deleted, with its two stored fields.

- D3a, D3b: the peer endorses each refill, after it has verified it with its pinned key, and the list carries that signature. A restored wallet takes only those. What a lying peer can show is again bounded by the wallet's own signatures, as for an old state.
- S9f: a wallet without a pinned key seals its sync for the certifier of its channels, and takes only their disputes, outcomes and fences from the answer. That is what the proxy of 0.4 trusted. No client's request goes into such a sync.
- S9d: the certifier has gained power, so only a channel's own peer may name it. Before, any node that had seen a certificate could sign it again.
- S9g: an independent test found that a false certifier could still list locks of any amount in an outcome, also in a peer's statement. They must now fit into the verified total. An honest outcome whose locks need a refill that the wallet has not seen waits for the pinned key.
  Its proofs must verify too: with a junk receipt, the peer made a new invoice `paid`. The model `forged-outcome` finds the defect `TrustCertifiedOutcome`. The payouts are not bounded, so a lying peer can still put a false one into the history.
- A test on real processes found that `balance` and the router counted a withheld refill as payable. Neither does now, and the funds have a part for it.

**Rejected.** None of these was built.

| option | why not |
| --- | --- |
| Bind the key's endorsement to the opening | A peer of the earlier ledger has such an endorsement, and its refills stay unbounded. Two ledgers with one roster also have equal openings. |
| Let the endorsement expire | A restored wallet has no signed time, and an outage has no bound. |
| No endorsement: reject every refill without a pinned key | A list that is pending during the restore cannot be withdrawn, so the channel and its locks would wait for the ledger. The defect `NoRefillOffer` shows that. |
| Let a refill be spent only once it is endorsed, and sign other lists meanwhile | A payment right after `channel refill` would fail for one round trip. The offer now takes the place of a list, and locks queue behind it. |
| With several certifiers, sync with each | Each would read the proofs and submissions of the others' channels. |

**Cost.**

- A refill takes one more round trip, of two handshakes with snapshots, and 64 more bytes in its list. A channel's first resume saves 64 bytes in each direction. The effect on a town was not measured.
- A wallet without the key no longer gets it through a gateway. Until a direct sync or `ledger_key`, it sees no account, opens no channel, and its peers' new refills are withheld.
- A peer that forges a certificate keeps such a wallet from gateways if it has a channel of another certifier.

**What the new seeds found.** Three of the first 32 failed.

| seed's last digits | cause | change |
| --- | --- | --- |
| 16 | A payer with only its phrase and a clock of 1970 dated a lock so. Its payee first saw the lock in a resume, checked no date, and drew a commit for a lock past its claim expiry. The `committed` payment failed; no money moved. | S4b: the payee asks for no commit for such a lock. |
| 23 | Both ends had lost their channel, and the simulator's clients asked for its close before any sync. | The clients sync first in those seeds. |
| 25 | The simulator recorded a withheld refill as part of the final state. | It records the state's balance. The checker adds the refill at the payout, as before. |

**Tests.** The models `dishonest-peer-of-restored-key`, `refill-toward-restored-key` and `gateway-restored-key` find the defects `TrustCertifier`, `NoRefillOffer` and `PinThroughGateway`.
The seeds from 11,000,000,000 restore nodes from their phrase alone, beside refills, closes and gateways; they have no false certifier. See also `restored_node_rejects_the_refill_of_an_earlier_ledger`
and the tests around it, and `wallet_without_the_ledger_key_finishes_a_close_through_a_peer_that_has_lost_its_store`.
