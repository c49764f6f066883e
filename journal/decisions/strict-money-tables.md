# One strict reader for rosters and payout lists

The lenient reader of scenarios also read the files that move money. `12,50` before another column paid 12.00, `25¢` paid 25.00, a `Total` row doubled
the money, and renamed columns were ignored.

| option | result |
| --- | --- |
| Require every row to have the header's length | Refuses hand-written rosters that omit empty cells, and still pays `12,50` under `amount,name` as 12.00 to "50". Rejected. |
| Refuse every integer that a number follows | Refuses each ordinary `deposit,peer_deposit`. Rejected. |
| Refuse it unless the next column is an amount too and no row is short | Chosen. A numeric column after the amount needs `12.00`. |

The CSV parser repairs unmatched quotes silently, so each parsed cell is compared with the file's bytes. An unknown column is an error only while a
column that changes the result is missing: `name` in a payout list is a label. Of 65 mechanical variants of a roster, one was misread at first: a footer became a wallet.

**A repeated setup.** Deposit ids by name would need a change of the ledger, and would not cover towns that exist. Instead `addresses.csv` maps names to keys,
and the ledger's statements show what rosters gave. A run that would create wallets while an earlier roster's wallet has no name stops. That also catches a corrected spelling.

**Batch names.** Ids of release 0.2 follow the name as typed. That text is also the payments' memo, so the old spellings are found there, and no id changes.

**Units in words.** A title or an unread cell that names a fraction or a multiple, such as "cents" or "'000", is refused, and plural names of currencies count like their codes.
That is a list of words, so another language passes. Refusing every title and extra column, or requiring a control total with them, would close the gap, but stops most ordinary lists. It was not built.
