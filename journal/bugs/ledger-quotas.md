# One cent bought unbounded memory and disk at the ledger

**Found by** a tester of the mesh and the ledger's socket. The documents listed it as a limit.

**Symptom.** An account with 0.01 and no channel filed proofs for invented conditions. After 48 visits the ledger held 260 MiB, and its database 544 MiB.

**Cause.** The ledger kept every filing, since it cannot see the locks of an open channel. The same cent could also open and close channels between ever new keys.

**Fix.** An account adds at most three filings a day for each lock that its channels can hold at once, and 256 more if the operator funded it. A lock holds at least a cent, so that needs locked money.
The quota cannot cost an honest node a payment:

- One day's quota covers all the locks that the node has at one time, and it repeats a refused filing.
- A peer that delays its signatures could still use the quota up. So the locks in a disputed or filed state have a second one, and a filing for a pending lock needs none.
  A node forces a close before a lock's claim expiry (L4), which puts the lock there.
- A submission is never refused.

The ledger opens at most 256 channels a day of which the operator funded neither party. All others count against a funded account's 4,096.

**Rejected.** Deleting old filings: a channel may close at any later time. A quota for life: a busy kiosk would reach it. Accepting only filings for locks that the ledger has seen: a relay that has lost its disk depends on others.

**Cost.** The quota bounds the rate of growth, not the total. An account with a channel of 84.48 or more can add 25,600 filings a day, or [three times that](quota-dropped-needed-filings.md) in a dispute, and each closed channel keeps up to 16,896 locks.
A restart of the ledger resets the day's counts.

**Tests.** `crates/ledger/tests/ledger/quotas.rs`.

**Why no filing is deleted.** Take a proof that was filed in time, and a channel that is still open years later. In one execution that channel holds a lock with this condition, and its receiver is a relay that lost its disk;
in the other it holds none. The ledger sees no open channel's state, so the two look alike, and in the first the filing is the relay's only way to be paid (L1). It could go only once every channel that was open before its claim expiry has closed,
which one kiosk's channel prevents. Handing the filer a signed confirmation instead would make the relay depend on another node's disk.

**Expected to fail:** `filing_is_deleted_long_after_its_claim_expiry`.
