# The page dropped results, and refused thousands

**Found by** a tester of the page. The tests are in `tests/wallet/page/results.rs`, and the last in `till.rs`.

| symptom | cause | fix |
| --- | --- | --- |
| `1,250.00` and `1 000` were "not an amount". | The page's pattern had no groups. | It takes the commands' groups, and still refuses `1.250`. |
| After a restart, an old purchase "came first". | The node then counts old entries as recent. | Only entries after the confirmation's newest one are new. If the node lacks that entry, all count. |
| A failed reservation, a kept request and another tab's payment vanished. | Only undecided payments and sales were tracked. | Each stays until it is dismissed. Pending payments are not tracked while more than three run. |
| History omitted a running payment. | It read only the entries. | It lists the running ones on top. |
| A refill above the account "takes effect". | Nothing compared the two. | The tab warns. A refusal lost, because the account may have been funded since the last sync. |
| "Latest +8.00" stayed after that sale's refund. | It ignored `refunded_by`. | It says "Refunded". |
| A channel showed more than its reservation, and 0 offered "Pay now". | Nothing named the fee, and a refused quote was ignored. | Each has a note. |
| A revoked till was sent to the owner's link, which can spend. | Both had one text. | The till has its own. |

**Cost.** One more request in each poll of the History tab.

The test of the old purchase does not wait five minutes: it removes the purchase from the node's first answer.
