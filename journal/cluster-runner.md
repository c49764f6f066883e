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
  saved for 30 s, and a payer without channels gives up at once. A 6,300-node drain and close takes
  about 50 s. Payments that the drain answers are never on time, so no share changes; the time to a
  definite answer of those payments is shorter than in the simulator.
- **Payment bytes were five times the simulator's** (5,555 against 1,098 a hop) in a short run. The
  nodes' counters included the resumes of 11,000 channels before the storm. With a baseline sample the
  figure was 989.
- **A saturated machine ended the run.** Saving the payees' addresses started 3 s before the storm, took
  longer than that, and reached a node that a fault had just stopped. The refresh now skips such nodes,
  which keep the address saved at the start, and it no longer delays cutting off the ledger.
- **More machines were expected to be needed for 6,300 processes.** One 8-vCPU machine holds them at a
  quarter of its processors in the steady state. The limit is the gossip before the storm and the
  burst at time 0, and there a machine on a busy host is about half as fast as one on a quiet host.
