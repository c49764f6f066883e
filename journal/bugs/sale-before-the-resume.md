# `sell_before_resume` showed `paid` with no money (V3)

**Found by** a review of the documented limits.

**Symptom.** With that option, a vendor and a customer on old disks saved a payment on a reservation that had closed.

**Cause.** The option skipped the wait for the last hop. Take a backup of both ends, and two executions: in one both merely reboot, and in the other the reservation closes and both are restored.
Until the last hop or the ledger answers, both ends are in the same state in each. So a rule that sells in the first sells in the second, where no lock is left. A lying customer needs only the vendor's old disk.

**Fix.** The option has no effect. A `config.toml` that has it still loads, and the node logs a warning if it is true.

**Rejected.** Selling unless the channel list counts as restored (S9) misses a disk image, and an old store beside a current list. The customer's resumed first hop shows the reservation as open until its end has travelled back.

**Cost.** None by default. A vendor that had set it now takes no voucher between a boot and its kiosk's answer, which [cost 3.5 points](../decisions/vouchers-after-a-boot.md) of one town's counter payments.

**Tests.** `old_vendor_that_sells_before_its_resume_takes_no_closed_reservation` in `lab/conformance`, and `restarted_vendor_sells_when_its_kiosk_returns_whatever_the_switch` in `tests/wallet`.

The on-time shares of three towns are in [the cost of the fixes](../measurements/cost-of-the-fixes.md).
