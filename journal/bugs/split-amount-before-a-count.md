# An amount with a decimal comma was read as a whole amount and a count

**Found by** a tester of payout lists.

**Symptom.** The row `ADDRESS,12,5` paid 12.00 under the header `address,amount,size`, and also under `address,amount,`.
`12,50 for week 2` before a note did the same, and `USD 12` was accepted beside a column of `KES`. Release 0.4 refused all four.

**Cause.** To read household sizes and dates, the reader took any short integer in a column of integers for a count, and any text with a second number for a date.
A typed row that omits its last cell looks the same. The currencies of amounts and of columns were compared only among themselves.

**Fix.** A whole amount before a count is read only if a split would move a word into a column of counts, as in `15,4,Kitui`.
In a name or a note, only the first word counts. An amount's code or symbol must be that of a currency column's code.

**Cost.** A list that ends with a column of counts needs amounts such as `15.00`. The error says so.

**Tests.** `money_table::tests`, and `agency::invalid_list_names_the_cause_and_pays_nobody`.
