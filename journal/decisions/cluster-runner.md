# Where the clients and the faults run

## Problem

One runner must serve a laptop, 6,300 processes on one machine, and several machines that lose power
or are cut off, and its history must not accuse a correct node.

## Options

| option | verdict |
| --- | --- |
| The coordinator drives every client and fault over the network | Rejected. A partition then separates a client from its own running payer, the answer arrives after the deadline, and the checker reports a violation that no user would see. |
| Each machine follows the scenario by its own clock | Chosen. Only an invoice crosses machines during the storm, as the scan does in real life. |
| A separate code path for one machine | Rejected. The local share runs inside the coordinator but is called over TCP like any other, so every test covers the protocol. |

A share keeps one append-only log, and its state is a fold over that log. Resuming after a power loss
is the same fold. The time of the loss comes from the log's modification time, which the share renews
every 25 ms; a later event of a node moves that node's fault record behind it.

## No process left behind

Killing children from a signal handler fails when the runner gets SIGKILL, and a closed pipe does not
end a child that is stopped by SIGSTOP. Each child therefore asks the kernel for SIGKILL on its
parent's death. The child does so itself, at start-up, which keeps `posix_spawn` and needs no unsafe
code. The signal fires when the spawning *thread* ends, so no child is spawned from a blocking pool.

## What went wrong

- **The drain took half an hour.** A remote payment without liquidity retries until its deadline, which
  costs the simulator nothing. The first `village` run on real processes spent 21 minutes in the storm
  and then waited, with idle channels, for 11 such payments. The drain now ends when nothing has been
  saved for 30 s, and a payer without channels gives up at once. A 6,300-node drain and close then took
  about 50 s. Payments that the drain answers are never on time, so no share changes; the time to a
  definite answer of those payments is shorter than in the simulator.
- **Payment bytes were five times the simulator's** (5,555 against 1,098 a hop) in a short run. The
  nodes' counters included the resumes of 11,000 channels before the storm. With a baseline sample the
  figure was 989.
- **A saturated machine ended the run.** Saving the payees' addresses started 3 s before the storm, took
  longer than that, and reached a node that a fault had just stopped. The refresh now skips such nodes,
  which keep the address saved at the start, and it no longer delays cutting off the ledger.
- **One 8-vCPU machine seemed enough for 6,300 processes.** An early node used a quarter of its
  processors in the steady state. The limits are the gossip before the storm, the burst at time 0 and
  the drain; see below and `emulator-process.md`.
- **The pre-storm resumes stalled the disk.** On a 32-core machine that also ran other work, a run ended
  with "the ledger did not answer within 30s". All 11,404 channels resumed at once, 4,228 threads waited
  in the block layer's `rq_qos_wait`, and writes fell from 120 MB/s (16 nodes starting at a time) to
  about 10 MB/s.

  | option | verdict |
  | --- | --- |
  | A lock that limits concurrent commits across processes | Rejected. A node that is stopped while it holds the lock blocks others. |
  | Homes on tmpfs | Rejected as the default, since it takes the fsync out of every latency. |
  | The nodes join 4 ms apart | Chosen. The last node has 35 s of gossip where the simulator gives it 60 s. |

  On a quiet 32-core machine, three alternating runs each: the peak of blocked threads was 5,079, 5,521
  and 5,966 before and 1, 899 and 2 after. The payments saved in the first 40 s were 211, 207 and 213
  before and 213, 214 and 213 after. The newer commit also has the scheduling changes of
  `emulator-process.md`.
- **The drain broke promise 3's time limit.** It started 11,404 contacts at once, which saturated 8 vCPUs.
  The checker allows 13.6 s for one exchange over a direct link, and reported 12 that took longer; in
  the four that were traced the ends agreed after 14 to 28 s. The checker was left as it is. With 400
  contacts a second the same scenario had no violation. `islands` still had 3,195, because its drain
  releases about 2,000 waiting payments (66 s of the simulator's 103 s). The drain therefore also waits
  while a machine has more than 8 runnable or blocked threads per core.
  The same stretch then had no violation (one run, with a newer node as well), and its contacts took
  88 s to start.
- **The first full hour did not close.** A payer signed a lock, and its channel learned of it 55 minutes
  later, when the payment had long failed. The payee still held the last lock and waited for the
  payer's abort, which the mesh did not deliver in the 9 minutes that the drain and close were given.
  The lock bound needs one exchange between payer and payee. The simulator's drain provides it, but the
  cluster's counted only payments without a final status as open. Both now use `OpenAttempts`. None of
  the shorter runs had shown it. The run was interrupted, so it has no report.
- **A node that restarted during a partition had no `partition` record.** The records covered only
  nodes with a session at the start, behind a gateway that came back. A run on four machines (seed 101)
  therefore reported 6 exchanges as overdue "over a direct link" that did not exist: in each, one end had
  just restarted on a machine that was cut off. Outages are now kept per node, and end when the node has
  a session again. The checker, the seed and the fault schedule were not changed.
