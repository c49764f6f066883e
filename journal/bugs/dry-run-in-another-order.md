# A dry run failed, and its batch was paid

**Found by** a tester of payments under load, with batches of 85 to 98% of the payable funds.

**Symptom:** `pay-all --dry-run` lists a row as `no_liquidity`, and the same batch then pays every row. No money is lost.

**Cause:** Each quote takes its best routes from what the earlier ones leave, in the order in which the recipients answer. A row with two routes can take the only route of a later row. The batch's own run has another order.

**Fix:** If some rows fail, all as `no_liquidity`, the forecast quotes the batch again with those rows first. If that passes, so does the dry run. A batch of about half the funds or more runs the same forecast before it pays,
and then pays those rows first.

**Result:** Two networks of 5 and 9 processes ran a dry run and its batch 40 times in all, 24 of them with a recipient paused for 1.5 s. The dry run failed wrongly 10 times before the fix, and once with it. Every batch was paid in both.

**Cost:** A second round of quotes for such a batch. The other rows wait for the first ones, at most for their timeout.

**Test:** `dry_run_passes_a_batch_whose_failed_row_fits_if_it_comes_first` in `tests/wallet/batch_order.rs`.

**A smaller batch** asks for no quotes when it pays, and so would not use the order that passed. Quoting every batch first would make each wait for its absent recipients, and paying in file order would pay one row at a time.
Its dry run now has the second round too. If that passes, the result depends on who answers first in a run that has not happened yet, so the dry run lists the row as `undecided` and exits with 4.
Test: `dry_run_of_a_smaller_batch_is_undecided_if_the_order_of_the_answers_decides_a_row`.

**What remains** is a limit of any forecast: it tries two orders, and locks nothing, so the real run can meet a third order or other balances.
