# A relay trusted a close that a test copy of the ledger has signed

**Found by** a review of the message `ClosedChannel`, and reproduced on the virtual clock.

A test copy has the ledger's key, and a node adopts each outcome with that signature that its channel peer passes on. A dishonest payee that reaches the copy has two sequences:

| message | at the copy | needs |
| --- | --- | --- |
| `ClosedChannel` (S9c) | The payee forces a close with a state that lacks the lock. | The copy serves for the 30 days of the dispute window. |
| `CloseResult` (L9b) | The payee submits the relay's signed close actions, and releases the lock. | One failed sync of the relay after a close notice. |

The intact relay then refunds the previous hop, and the payee claims the lock at the real ledger. For a payment of 0.10, the gains of the payer, the two relays and the payee are 0, 0, -0.10 and 0.10.
Without the outcome they are -0.12, 0.01, 0.01 and 0.10. The operator's rejection of the copy's statement comes too late for the refund.

| option | why it was not built |
| --- | --- |
| Only a restored node accepts `ClosedChannel` | The second sequence remains, and it is the faster one. |
| An outcome from a peer resolves no lock | That removes the [close by proxy](close-by-proxy.md), so the locks of a node without the ledger would stay open. |
| Each outcome names the signer's epoch, and a node accepts only that of its last view | It was the first plan. But a dishonest gateway passes the relay's own sync to the copy, and the relay must adopt a new epoch from a view, as after a move. The test with diverted syncs loses the same 0.10 without any `ClosedChannel`. |
| A test copy serves with a throwaway key | No wallet accepts it, so it tests nothing that an offline check does not. Every stored certificate would fail its signature check too. |

**Cause.** Both sequences need a copy that serves. A copy already started paused, but the only way to test a backup was to start it, and `recovery dismiss` ("nothing was lost") was the natural next step. The manual called that a *test copy*.

**Fix (X9).** `ledger verify-backup` runs the checks of a start on a copy in memory, without a socket or a signature. `recovery end` and `dismiss` need `--only-ledger`, and their refusal names the loss. The manual has no test copy any more.

**What remains is a limit.** In history A the ledger is moved, and its operator declares the new directory the only one. In B the original keeps running, and the declaration is false. The copy gets the same inputs in both, and so does a relay
whose syncs reach only the copy. A requires the relay to follow its closes, and B forbids that. A cloned [disk image](copied-ledger-directory.md#no-rule-detects-a-disk-image) needs no declaration, since it equals a reboot.
A paused copy can still pause the real ledger once, through a revision that it has signed.

**Tests.** `ledger_copy.rs` runs both attacks against a paused copy, and as expected failures against a declared one. `recovery_commands_name_what_is_wrong_and_change_nothing` has the refusal,
and `backup_is_verified_without_a_running_ledger_or_a_write` the check.
