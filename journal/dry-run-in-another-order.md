# A dry run fails, and its batch is paid (open)

**Found by** a tester of payments under load, with batches of 85 to 98% of the payable funds.

**Symptom:** `pay-all --dry-run` lists a row as `no_liquidity`, and the same batch then pays every row. No money is lost.

**Cause:** Each quote takes its best routes from what the earlier ones leave, in the order in which the recipients answer. A row with two routes can take the only route of a later row. The batch's own run has another order.

**Not fixed; these options were not tried:** Quoting and paying in file order would agree, but pays one row at a time. Quoting the failed rows first in a second pass would pass dry runs whose batch
then fails, which is worse. A whole fix plans all rows together, and binds each payment to that plan.

**Test:** `tests/wallet/known_issues/batch_order.rs`, which is expected to panic.
