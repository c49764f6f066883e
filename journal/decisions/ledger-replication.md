# The ledger runs on Raft, and catches up after every boot

**Problem.** The ledger was one process on one disk. A restore from a backup had twelve known ways to lose or create money. The rules are in
[replication.md](../../docs/internals/replication.md).

**Plain Raft is not enough.** With the catch-up switched off, two replicas elect a leader that lacks confirmed commands once one of them boots from an old image or an empty disk.
Both cases are tests that must fail.

## Decisions

- **Changes, not requests.** Quotas and merged proposals depend on unstored state, and followers would have to verify every signature again. Records also make the database its own snapshot and backup.
- **A parent id in each batch.** `with_leader` checks only the term. With two batches in flight, nothing promises that Raft refuses the second if it has refused the first. The chain makes that harmless.
- **Followers forward.** A redirect needs addresses that every client can reach. With forwarding, a wallet that knows one address keeps working after the cluster grows.
- **One port, one secret.** All replicas hold the signing key anyway, so it also authenticates them. TLS would add certificates to distribute, and no protection.
- **An empty replica learns its id from the first peer that connects**, so `--join` needs no list of addresses.
- **One declarative command**, `set-replicas`, grows, replaces, shrinks and renames, and can be repeated after any failure.
- **The copy marker belongs to the replica**, not to the replicated records. One rule (R9) then covers a copied single directory, a backup and a majority of lost disks.

## What went wrong

- **A disk from before the growth elected itself.** The floor filters vote requests, and a sole voter sends none. It served beside the real cluster, and the first test took that for health.
  Such a disk now stops the replica. Erasing it automatically was rejected: it may have served alone, and then holds the only record of that.
- **A deposed leader outlived its successors' disks.** The loss travelled only with votes, and this leader resumed without an election. A code review found it, and the test then paid a withdrawal on the stale state.
  The replica that finds the loss now votes in the next term. The first fix named the old leader in that vote, on which openraft panics; it names itself instead.
- **`--accept-clock-jump` stopped working on a machine that boots with an unset clock**, because it was limited to a stored time before the boot's. It now also holds while nothing was committed since the boot.

## Speed

`cargo bench --bench ledger -- COUNT 250000` on an idle machine with 32 cores, three runs each, with all replicas and clients on it and one disk. The first two rows ran alternately, and the third on a fresh machine of the same kind.

| Server | 250,000 opens | Syncs/s | Opens/s | Closes/s | Restart | Memory |
| --- | --- | --- | --- | --- | --- | --- |
| The single process of 79fe7d01, after its move to a crate | 30 to 31 s | 3,190 to 3,265 | 949 to 1,006 | 1,071 to 1,136 | 2.4 to 2.8 s | 871 MB |
| Three replicas, records written with each batch | 45 to 49 s | 4,245 to 4,510 | 750 to 809 | 737 to 877 | 3.4 to 3.5 s | 620 MB |
| Three replicas, records written in checkpoints | 33 to 35 s | 4,411 to 4,514 | 832 to 877 | 921 to 1,096 | 3.5 to 3.6 s | 646 MB |

Failover took 1.4 to 1.6 s in all 18 trials. The replicas also decrypt each request and log each movement, which the single process did not.

Checkpoints were expected to give about 1.7 times the opens, and gave 1.05. Opens and closes stay about 15% below the single process, and no profile says why yet.
One guess is that a checkpoint holds the database's only write lock, so appends wait for it; a log in a file of its own would test that.
