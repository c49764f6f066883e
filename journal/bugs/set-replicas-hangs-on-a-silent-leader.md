# `set-replicas` waited for a silent leader for ever

**Found by** a tester of the operator's tools.

**Symptom.** The leader was paused while a new replica caught up. Another one took over, but the command still ran after 90 s, so the runbook's loop never repeated it.

**Cause.** The call had no timeout, since the transfer of the records can take any time, and a paused process closes no connection.

**Fix.** The command asks that replica for its role each second, and fails after 10 s in which it has not led. It is safe to repeat.

**Rejected.** TCP keepalives: the kernel of a paused process answers them.

**Cost.** None measured. **Test.** `growth::set_replicas_fails_when_its_leader_is_paused`.
