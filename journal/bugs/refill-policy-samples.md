# Two samples that misled the refill policy

**Found by** a code review, and by an unexplained refill of 10.01 in a test on real processes.

| sample | effect | fix |
| --- | --- | --- |
| A view from before the kiosk had an account has no time, so the averages started in 1970. | The observed period was 20,800 days and halves daily, so the outflow was far too low for two weeks. A channel that lost 100.00 got 10.01, not the limit of 40.00. | No sample without a time. |
| After a disk loss, a channel shows its opening until the peer answers. | All sales since the opening counted as one day's. A channel that sold 15.00 a day got 171.43. | A lost copy gives no sample, and its first known value no outflow. |

An old disk still counts the sales since its image as recent.

**Tests.** `kiosk_that_has_synced_before_it_had_an_account_refills_by_its_outflow` in `tests/wallet`, and `sales_before_a_disk_loss_are_no_outflow` in `lab/testnet`.
