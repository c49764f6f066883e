# A replayed visit opened a withdrawn channel

**Found by** a tester of the mesh and the ledger's socket. A code review found the same fault in withdrawals.

**Symptom.** A recorded visit, sent again after `channel close`, renewed the proposal, and 80.00 went into the channel. A `ledger withdraw` that was rejected for lack of money
took effect when it was replayed after a deposit.

**Cause.** The requests were idempotent, but not ordered. That suffices for closes and filings, which only move forward. A proposal can be undone, and a rejection left no record.

**Fix.** A visit has a sequence, which the node raises and stores whenever the visit changes a proposal. The ledger keeps each account's highest sequence, and rejects such actions
at or below it. A view shows that number, so a node that has lost its store continues from it. A second delivery of the newest such visit gets no view, since its sender may still wait for the first.
An adjustment command has a nonce, and the ledger stores those that it has rejected. The operator can still repeat an `--id`.

**Rejected.** A record of withdrawn proposals: it grows without bound, and bars the owner from proposing the same channel again. An expiry: it leaves a window, and needs the node's clock.

**Cost.** Wire format 4, and one record for each account. After a disk loss, a command in the node's first successful visit can be rejected once.
The sequences of keys without an account stay in memory only, 65,536 at most, so such a node [signs no proposal](proposal-without-an-account.md).

**Tests.** `tests/wallet/ledger_replay.rs`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).

A replay also [disclosed the current answer](replayed-ledger-query.md).
