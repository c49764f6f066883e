# "You own" counts a paid lock after a disk loss

**Found by** the tester of the [final record](../measurements/final-record.md), in one run, and shown with the conformance harness.

**Symptom.** A payer had deducted a payment of 4.12, with its fee, whose lock was still open. It lost its store. Once its peers had answered, "You own" was 4.12 higher and not marked as estimated,
until the lock settled 2 s later. No money was lost.

**Cause**, as read from the record. The lock returned in the resume, but the payment's record did not, so the wallet counted the lock as its own money.

**Not fixed.** It was found too late for a fix to be tested independently. The figure could stay estimated while the wallet has a recovered lock without its payment.

**Expected to fail:** `wiped_payer_does_not_own_the_open_part_of_its_saved_payment` in `lab/conformance`. Its control only reboots the payer.
