# Rows of totals in a roster got money

**Found by** a tester of the ledger's tools. A `Total` row with a filled-down peer or kind doubled the money, and German or Polish subtotals tripled it.

**Cause.** The check knew twelve words and one grand total of `funds`, and skipped any row with a kind or a channel.

**Fix.** `roster/totals.rs` tests all three amount columns, with sums below or above their rows. A row counts as computed if

- its name is a label such as `Total`, or contains part of one in one of many languages while its amount is the sum of the adjacent rows;
- it is the sum of all other rows: three or more if it has a kind or peer, which must then be those of the row above;
- it is one of the sums that partition the whole column, with a grand total or a group of three. This needs no label; or
- no other row has its amount, which is the sum of adjacent rows: two or more unequal ones, or four or more equal ones. They must not split a run of equal amounts: without that condition, one 50 beside many rows of 5 was refused.

`--wallet NAME` overrides it, since a kind no longer does.

Rejected: refusing every row that equals the sum of the rows before it. Any long roster of 10, 20 and 30 has many.

**What no rule can catch.** In `10, 10, 10, 30, 10, 10`, the fourth row is one operator's subtotal and another's household of three. The files and the commands are the same, and only the second must pass.
So a subtotal without a label is still funded if it adds up two or three equal amounts or part of a run, or equals another row's amount. The run prints its totals first.

**Tests.** `rosters::computed_rows_are_refused`, `rosters::ordinary_amounts_and_names_are_accepted`, `rosters::unlabeled_subtotal_of_one_group_gets_no_money`.
**Cost.** A real 10, 20, 30 needs `--wallet`, and so does a single 200 beside exactly four rows of 50.
