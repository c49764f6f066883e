# The checker overlooked a disk loss that a funder detects late

**Found by** the fault search: seed 6000000069 at 69f29e55, as `FinalInvoice`.

**Symptom.** A payee with an intact disk rebooted, and then showed an unpaid invoice as `unknown`.

**Cause.** The node was right. A funder lost its disk at 71 s, opened reservations at the payee at 151 s and 241 s, and rebooted at 256 s.
One of its channels first resumed at 316 s, and showed a state that the store lacked. So the funder marked its messages (V15h).
The checker allowed the mark only for a loss after the opening.

Every node has the same store if both ends boot from images, and the lost copies have paid the invoice. So `expired` could be false.

**Fix.** The checker also accepts `unknown` from a restarted payee if, in a boot after the opening, a channel of the funder has resumed for the first time since a disk loss and has advanced its state.
Accepting every earlier loss would hide a funder that sets the mark for good.

**Cost.** None for the nodes. The checker would still report a late detection by the ledger, a frozen channel or a hub channel. No seed has shown one.

**Tests.** `loss_that_a_later_boot_of_the_funder_detects_makes_an_invoice_unknown` runs both executions. `disk_loss_before_a_reservation_allows_unknown_only_if_a_later_boot_detects_it` varies each condition of the checker.
