# A restart forgot an answer that had arrived

**Found by** a tester of the time bounds.

**Symptom.** After one reboot, a node waited again for a party that had answered and left. A relay kept a lock that the next hop had refunded. A vendor did not take a voucher's commit.
A refused payment stayed `committed`. An invoice stayed `checking` until all channel peers answered within one boot.

**Cause.** An answer that could not take effect at once was kept only in memory: behind a pending list, a resume, a fence or another peer's answer.

**Fix.** S12 stores each in the commit that handles it.

- A relay stores that an incoming lock has no forward: after the next hop's release or end, its own refusal, an expiry in the queue, or a fence. That covers ledger channels, hub channels and funding locks.
  A payee stores the payer's abort in the same set. Nothing is written if the same commit signs the refund.
- A refusal and a commit name no boot, so handling the stored one is the same as a delayed delivery, which the fault model allows.
- A payee stores the boot in which a channel resumed with no lock for an invoice. With such a lock, a later copy of the store could settle it, and the image would show `expired`.
  For the same reason the channel then takes no recovered lock for those invoices.

Options that lost:

- Storing the queued release itself. It was built first. It needed a second mechanism for funding locks, and for a fence that precedes the upstream resume: an old copy may show a lock as open
  that was settled long ago, so a release must wait for that resume. The stored fact only replaces the fence, and a proof on the next channel still wins over it.
- Storing a payee's own timeout or cancellation. Another copy of its store may have settled the other parts of the set (L10b).
- Using the stored boot of the last resume for invoices, without looking at the locks. The model `stored-answer` shows the paid invoice as expired.

**Cost.** One small record while a refund waits for a list, in a commit that happens anyway in most cases. A refund after a boot reports `restarted`, not the next hop's cause.

**Still open.** A funder's answer (V13) counts only for its boot, and so do a frozen peer's final ranks. An accept of the lost boot may still be on its way to the funder, whose commit a later copy of the store would pay.
Storing that answer therefore needs a rule that refuses such a commit.

**Tests.** `lab/conformance/tests/conformance/stored_answers.rs`, and the models in `answer_catalog.rs` with the defects `ForgetRefundable` and `AnswerBesideOpenLock`.
