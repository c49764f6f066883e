# Rows of totals in a roster got money

**Found by** a tester of the ledger's tools. A `Total` row with a filled-down peer or kind doubled the money, and German or Polish subtotals tripled it.

**Cause.** The check knew twelve words and one grand total of `funds`, and skipped any row with a kind or a channel.

**Fix.** `roster/totals.rs` tests all three amount columns, with sums below or above their rows. A row counts as computed if

- its name is a label such as `Total`, or contains part of one in one of many languages while its amount is the sum of the adjacent rows;
- it is the sum of all other rows: three or more if it has a kind or peer, which must then be those of the row above; or
- it is one of the sums that partition the whole column, with a grand total or a group of three. This needs no label.

`--wallet NAME` overrides it, since a kind no longer does.

Rejected: refusing every row that equals the sum of the rows before it. Any long roster of 10, 20 and 30 has many.

**What no rule can catch.** In `10, 10, 10, 30, 10, 10`, the fourth row is one operator's subtotal and another's household of three. The files and the commands are the same, and only the second must pass.
So a subtotal without a label, for only a part of the roster, is still funded. The run prints its totals first.

**Tried and undone.** Refusing an amount that occurs once and is the sum of adjacent rows. A tester of the clients' fixes found that it refused ordinary rosters, also the repeat of one that release 0.3 had applied.
Of 30 random rosters each, without any sum, it refused 8 with 30 households, 9 with 12 multiples of ten, 11 with 40 of them, and 21 with 300 log-normal amounts.
Exempting the wallets of earlier runs would not have helped a new roster.

**Tests.** `rosters::computed_rows_are_refused`, `rosters::ordinary_amounts_and_names_are_accepted`. **Cost.** A real 10, 20, 40, 70 needs `--wallet`.

**Expected to fail:** `rosters::unlabeled_subtotal_of_one_group_gets_no_money`, `rosters::subtotal_that_equals_an_ordinary_row_gets_no_money`.
