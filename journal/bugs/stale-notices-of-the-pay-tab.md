# Three misleading notices on the Pay tab

**Found by:** a tester of the page and the command line.

**Symptom:** "Your last payment was not made" followed a later, saved refund. "Still running" stayed after that payment was saved. A remedy named `--first`.

**Cause:** A stored refusal did not name its payment, the warnings were drawn once, and the node's remedy is for clients that choose their ids.

**Fix:** The refusal names its amount, payee and time. The warnings follow a running payment or an opening reservation until it ends. The remedy of an interrupted payment is "Pay again."

**Rejected:** Dropping the refusal at the next payment: the user would never learn of it.

**Test:** `warning_follows_a_running_payment_and_a_refusal_names_its_payment` and `remedy_after_a_restore_names_no_command_line_option` in `tests/wallet/page_updates.rs`.

**Cost:** A poll while such a warning is shown.
