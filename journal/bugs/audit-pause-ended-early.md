# The short audit recorded a pause that did not hold

**Found by** the audit itself, in one run of six: a node answered calls within a recorded pause, so the check of an isolated payer failed.

**Cause.** When a process group with a stopped member is orphaned, Linux sends SIGHUP and SIGCONT to the whole group. That happens once if the audit runs as a background job that
ignores SIGHUP, and its shell exits while a node is paused. A stand-alone program showed it: its stopped child ran again after the shell's exit, and stayed stopped when the shell waited.
How the failed run was started is not recorded, so this is the only known cause and not a proven one.

**Fix.** The audit asks `waitid` again at the end of a pause. Only the audit stops a node, so one that is still stopped was stopped throughout. Otherwise it injects the pause again,
and fails if that one ends early too. A first fix only printed a line, so a run could pass without its pause or its delayed clock. A process group for each node would prevent the signal, but Ctrl-C would then leave the nodes running.

**Tests.** `pause_that_ends_early_is_injected_again` and `pause_that_never_holds_fails_the_audit` in `tests/audit/process.rs`. The mutation that adds an isolation still makes the check fail.
