# A full disk under standard output turned an effect into exit code 1

**Found by** a tester of the command line, with `>> log` on a full disk. A script that repeated `reservation open` reserved twice, and a paid invoice's `status` exited with 1.

**Cause.** Only `pay`, `refund` and `pay-all` kept their exit code after an output error.

**Fix.** `Printer::print_outcome` warns instead, for every command whose exit code tells an effect or a payment's state. `init` and `invoice` still fail: their output,
the phrase or the code, is what the user needs, and neither moves money.

**Test.** `commands::output_on_a_full_disk_does_not_change_the_exit_code_of_an_effect`. **Cost.** None.
