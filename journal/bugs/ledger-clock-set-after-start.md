# A ledger that started before its clock was set stayed behind

**Found by** a tester of the operator's commands. After 20 days without power the ledger's machine booted at 1970, and got the time a second after the
ledger's start. The ledger stayed 20 days behind, and a kiosk that had visited it refused its peers' locks with `clock`.

**Cause.** The ledger follows the system clock forward only at its start, so that a step cannot end a dispute. Nothing bounded the lag afterwards.

**Fix.** If the system clock was over a day before the stored time at the start, its setting is treated as a start: followed up to 7 days, or further with
`--accept-clock-jump`. Any other lead of over 7 days stops the ledger with the error of a start. That covers a machine that boots with its last saved time.

Rejected: catching up at a bounded rate. A rate that protects dispute windows from a wrong clock needs weeks for 20 days.

**Tests.** `clocks::ledger_follows_a_clock_that_is_set_after_its_start`, `clocks::ledger_follows_no_other_step_and_stops_when_it_is_far_behind`.

**Cost.** A wrong step of over 7 days, which was ignored, now stops the ledger until the clock is corrected. A smaller step is still not followed; that lag is
within the nodes' tolerance.
