# Rows of totals in a roster got money

**Found by** a tester of the ledger's tools. A `Total` row with a filled-down peer or kind doubled the money, and German or Polish subtotals tripled it.

**Cause.** The check knew twelve words and one grand total of `funds`, and skipped any row with a kind or a channel.

**Fix.** `roster/totals.rs` tests all three amount columns, with sums below or above their rows. A row counts as computed if

- its name is a label such as `Total`, or contains part of one in one of many languages while its amount is the sum of the adjacent rows;
- it is the sum of all other rows: three or more if it has a kind or peer, which must then be those of the row above; or
- it is one of the sums that partition the whole column, with a grand total or a group of three. This needs no label.

`--wallet NAME` overrides it, since a kind no longer does.

Rejected: refusing every row that equals the sum of the rows before it. Any long roster of 10, 20 and 30 has many. So an unlabeled subtotal for only a part of
the roster still passes: nothing distinguishes it from a wallet. The run prints its totals first.

**Tests.** `rosters::computed_rows_are_refused`, `rosters::ordinary_amounts_and_names_are_accepted`. **Cost.** A real 10, 20, 40, 70 needs `--wallet`.

**Expected to fail:** `rosters::unlabeled_subtotal_of_one_group_gets_no_money`.
