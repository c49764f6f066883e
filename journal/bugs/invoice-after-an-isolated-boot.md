# An invoice waited for a closed channel after a boot without its peer

**Found by** a tester of recent fixes, on real processes.

**Symptom.** A restored vendor knew from its peer that a channel had closed, and issued an invoice. After one boot without that peer, the invoice stayed `checking` until a ledger visit. That showed in 20 of 28 networks.

**Cause.** A close notice is not stored, so each boot took the channel for one in use and deleted `SupersededBoot`. Only a notice in the same boot wrote it back with the old boot.
By the code, the other networks had a failed ledger visit after the notice, which stores a consent.

**Fix.** The record is deleted only when the channel resumes or its outcome is known. Keeping it gives no wrong answer: every boot that loads it refuses locks and offers for invoices on that channel.

**Cost.** If a peer resumes a channel after its notice, the channel takes no payment for an invoice until the restart after that resume. Before, a boot without the peer also ended that.

**Test.** `frozen_channels::invoice_is_final_after_a_boot_without_the_peer_of_a_closed_channel` in `tests/wallet`.
