# The first working commit is a97a1bb

Later versions are measured against the first commit that meets three conditions:

1. The demo runs in about a minute, and `cargo test --workspace` passes, with end-to-end tests on real
   processes that `.ci/run` calls.
2. `village` on real processes has no violation and at least 80% of counter payments on time, and the
   simulator is within 3 points.
3. `port-halder` runs to its end in the simulator with no violation.

## Candidates

Seed 101, one run each. The shares are of counter payments on time, with remote ones in brackets. No
finished run had a violation. The real processes ran on a 4-vCPU virtual machine.

| commit | demo | `cargo test --workspace` | `village`, real | `village`, simulated | `port-halder`, simulated |
| --- | --- | --- | --- | --- | --- |
| 9b2c6a3 | passes | 1 failure; no end-to-end tests | interrupted in its drain | 93.69% (82.11%) | 90.01% (85.65%) |
| af57f29 | 43 s | 1 failure, and 1 timeout on a stalled disk | 93.69% (81.05%) | 93.69% (81.05%) | 89.98% (85.60%) |
| **a97a1bb** | 43 s | 444 pass, none fails | 93.24% (82.11%) | 93.24% (78.95%) | 89.64% (86.12%) |

9b2c6a3 was the first guess, since it is the first commit whose demo passed. The system has paid since
then, but three test failures followed one another without a gap:

| failing test | seen at | fixed by |
| --- | --- | --- |
| `both_ends_see_a_one_way_outage` | 9b2c6a3 | af57f29 |
| `ignoring_the_deadline_breaks_promise_4` | af57f29, 5bb60ac, be6aa52, 430414b, 84d4460 | 9441a66 |
| `every_fault_kind_is_applied_and_breaks_no_promise` | 9441a66 (with 7 others), and just before a97a1bb | a97a1bb |

The commits in between were not each tested. The last failure was the test's own: it expected version 0
on a stale disk, and since 9441a66 the first resume raises the version.
