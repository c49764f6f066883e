# The checker dated a lock after the disk loss that erased it

**Found by** the fault search: seed 99004799, of the 20,000 from 99000000 at 209344f.

**Symptom.** `NothingForgotten` reported a lock of 7 cents that was signed and entered neither end's state. It was a false alarm, and no money moved.

**Cause.** The history had no record of the signature.

| time | event |
| --- | --- |
| 33.3 s | The offerer stores its list with the lock, and crashes before it emits that commit's events. |
| 38.4 s | Its resume sends the list. The receiver stores the lock, and crashes before its events too. |
| 38.7 s | The offerer boots from a disk that predates the list. |
| 60.6 s | The receiver's boot reports the lock, which is [its first mention](uncovered-relay-lock.md). |
| 119.4 s | The receiver loses its disk. No exchange has taken place, so no copy is left. |

A signed lock may vanish only if its offerer loses its disk after the signature. The checker took the first mention for the signature, and so missed the loss at 38.7 s.

**Fix.** A boot reports the locks of its pending list as `signed`, so a lock is on record before any peer can hold it. The checker is unchanged, and now also judges locks that it never saw before.

**Rejected.** Excusing every lock whose first mention is a loaded state would hide one that an intact offerer forgets.

**Cost.** One history record per pending lock and boot, in runs that record a history.

**Tests.** `boot_reports_each_lock_of_the_pending_list_as_signed` in `lab/conformance` fails without the fix. `lock_that_only_boots_report_may_vanish_only_with_its_offerers_disk` in `lab/checker`
has the sequence with and without the offerer's disk loss. The seed passes with the same faults.
