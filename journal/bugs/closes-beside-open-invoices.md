# Open invoices multiplied the cost of `channel close --all`

**Found by** a code review, and measured on real processes. Closing 1,024 channels took 0.7 s of the node's CPU time, and 9.9 s with 500 open invoices, in a development build.

**Cause.** Each close calls `expire_unpayable`, which searched the channels for an open one once for each invoice. The time grew with the invoices times the square of the channels.

**Fix.** The verdict depends only on the number of channels that the node knew at the invoice's creation, so it is computed once for each such number. The two closes then took 0.5 s and 0.7 s.
Each close still passes once over the invoices.

**Test.** `open_invoices_do_not_multiply_the_cost_of_closing_all_channels` in `tests/wallet/many_closes.rs`. **Cost.** None.
