# A peer visits the ledger for the other end (L9)

**Problem.** A frozen channel resolved its locks only through both ends' own visits. If one end lost the ledger after they had met there, or
returned without it more than a day after a forced close, the hops before that lock stayed locked although the two were in contact.

| option | verdict |
| --- | --- |
| The peer forwards a whole visit | No. The answer shows it every channel and the account. |
| A frozen end goes on exchanging lists, and acts on them once the ledger holds them | Not built. Every conclusion from a channel's state would need a second condition. |
| The peer forwards signed actions for that one channel, and returns the ledger's signed outcome | Chosen. The peer can only withhold them. Nothing is sent before a visit has failed. |

## If neither end reaches the ledger

The lock then waits, and no rule can change that while a close pays out at once. An offerer that has consented cannot know whether the ledger
has paid its receiver on a filed proof. A dishonest receiver can collect that and then sign a release, which looks exactly like an honest
one. So the offerer cannot refund upstream. The alternative is that every proof waits up to 30 days for the offerer's objection, which would
delay a payee's money whenever its peer is gone, and that is the usual reason to force a close.

## Found by the models

Every state with a frozen channel and a lock must now also resolve with each end in turn cut off from the ledger.

- A rebooted relay could not rule out a later channel with the peer. The outcome now says that there is none, and echoes the boot nonce.
- A wiped end saw no lock, and so did not ask. Any frozen end asks until the payout.
- A lock on another channel waited while the frozen one held only a funding lock, and no notice was repeated. It now is, until the payout.
- A forwarded release can be applied after its payee has rebooted and taken the secret. The filed proof would then pay the hops before
  a refunded lock. A receiver now names the lock with its proof, and the ledger drops the proof of a refunded one. `release-by-proxy` finds
  the defect `FileAfterRelease`.

## The peer reads the actions

A code review asked whether a dishonest peer could take such a proof out of the actions, and use it upstream. Since the [ledger fence](ledger-fence.md) there is none to take:
a rebooted payee signs no receipt until the ledger has signed an outcome with its fence, which either shows the refund or voids the release.
`ledger_fence::peer_that_withholds_the_result_of_a_release_gets_no_proof` in `lab/conformance` checks that, and passed without a change.

## Replaced

[Gateways](../decisions/ledger-over-the-mesh.md) have replaced this. They carry the whole sync, sealed, which answers the objection to the first option.
