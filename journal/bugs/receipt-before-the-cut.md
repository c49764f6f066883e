# A test's set-up raced a receipt

**Found by** CI: `wiped_vendor_is_paid_on_both_reservations_although_one_has_ended` failed with "the cut came too late in each of 5 set-ups".

**Cause.** The test cut the payer's link once the vendor had ended the first reservation. That took either about 0.9 s or over 1.5 s, and the receipt reaches the payer after 1.4 s.
In 54 of 70 set-ups the payment was already `saved`, so the disk loss was never tried.

**Fix.** From the payer's decision on, that link drops what the kiosk sends. The fault, the assertions and the limits are unchanged.

**Test.** 8 of 24 concurrent runs failed before. Afterwards 48 of 48 passed, each in its first set-up.
