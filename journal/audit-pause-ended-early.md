# The short audit recorded a pause that did not hold

**Found by** the audit itself, in one run of six: a node answered calls within a recorded pause, so the check of an isolated payer failed.

**Cause.** When a process group with a stopped member is orphaned, Linux sends SIGHUP and SIGCONT to the whole group. That happens once if the audit runs as a background job that
ignores SIGHUP, and its shell exits while a node is paused. A stand-alone program showed it: its stopped child ran again after the shell's exit, and stayed stopped when the shell waited.
How the failed run was started is not recorded, so this is the only known cause and not a proven one.

**Fix.** The audit asks `waitid` again at the end of a pause. Only the audit stops a node, so one that is still stopped was stopped throughout. Otherwise it records no isolation,
holds no clock back, and prints a line. A process group for each node would prevent the signal, but Ctrl-C would then leave the nodes running.

**Test.** None: the fault is in the test's harness. The mutation that adds an isolation still makes the check fail.
