# A labeled subtotal of one row got money

**Found by** a tester of the fix for [rows of totals](setup-rows-of-totals.md), with "Subtotal north" below a group of one.

**Cause.** A label needed two summands, since equal amounts are ordinary and parts of labels occur in names.

**Fix.** One summand suffices if a whole word of the name is a label, and the kind and peer may be filled down. "Sum" counts only as the first word: Dara Sum is a person.

**Test.** `rosters::computed_rows_are_refused`. **Cost.** A shop named "Total Fuel" beside an equal amount needs `--wallet`.
