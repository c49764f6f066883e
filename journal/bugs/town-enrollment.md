# Faults in planning and enrollment

An independent test found these by reading `ledger setup` against the planner and the ledger's recovery. Each ran on real processes, except the fifth, which ran on the virtual clock.

| Sequence | Result | Fix |
| --- | --- | --- |
| A second roster gives a resident another kiosk, or lists her under another name with a new address. | Her deposits were credited again. `--total` matched, and the guard counted only the homes that the run creates. | A wallet that the ledger does not know beside an omitted one needs `--additional`, and likewise a channel. |
| The ledger loses a roster whose planned channels have opened. The wallets return them, and the operator repeats the roster. | The run stopped with "have opened channel themselves", so the deposits were never credited again. | A channel with the row's id that was booked since the recovery's start counts as planned. |
| A town of 60 residents with 6,000.00 in all is planned and checked. | All 8 vendors had `will_run_full`, although they could receive 10,958.84. The plan sized for net takings, and wrote gross ones. | The roster gets the net takings. |
| A vendor sells 200.00 a day, its one buyer has 300.00, and its channels can receive 159.24. | The previous fix had spread the 300.00 over ten days. The check said "takes 30.00 a day: full on day 6", and named nobody with `--days 5`. | The roster gets the full daily figure, and the net sum as `max_takings`. |
| A resident proposes a private channel in which the vendor deposits nothing. | The vendor accepted by itself, and so took on the costs of a private channel unasked. | `Opening::to_answer` accepts a private opening only against an own private proposal. |
| A member's name is `=1+1`, or a row of subtotals has a `kind`. | The roster held a formula, and the plan printed the doubled sum as the `--total` to pass. | The name is escaped, and the text asks for the budget's total. |

## Options for the lost roster

Accepting any first channel with the row's deposits would fund a pair twice that had opened it from its `funds`. Requiring a debt would refuse a roster if one wallet had other money.
The chosen rule still credits a pair that opens exactly that channel by itself after a recovery. The run prints that money, and `--total` includes it.

## Wrong guesses

Dormant private channels gave no wrong answer. The history waits for every channel whether it is dormant or not, so an old disk shows `checking`, and a repeated id returns its receipt.
A close also restarts the resume. `private_channels.rs` in the test network has those sequences.
