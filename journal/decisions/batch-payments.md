# Paying a spreadsheet without paying twice

## Problem

An aid agency's run is interrupted, or some recipients are out of reach. It corrects the file, sorts it, saves it under
another name, perhaps loses the result file, and runs again. Nobody may be paid twice, and next week the same file must
pay everyone again.

## Options

None but the last was built.

| What identifies a payment | Fails when |
| --- | --- |
| A random id, recorded in the result file | The result file is lost, or is open in a spreadsheet |
| A hash of the file and the row number | One cell is corrected, or the rows are sorted |
| The file's name | The file is saved as `list (1).csv` |
| A batch name that the user gives, the recipient's key, and the number of failures so far | The name is mistyped |

The last keeps no state outside the node. A failure is final, so the next id is safe to use, and concurrent runs derive
the same ids. The amount is left out: a changed amount is reported, not paid. A mistyped name is caught by a check for
equal payments in the last 24 hours. Refunds use the same derivation, from the receipt.

A wallet that has lost its history does not know the number of failures. Asking the payee about the first id proves
nothing about the second, so the command refuses instead of guessing. At first it went ahead after 10 s if a
channel had not resumed yet. A backup restored with its peer off then paid a batch and a refund twice, each of which had
failed once before it was paid. Such a wallet now asks for `--force` too. An unredeemed voucher shows in no resume,
and a batch was paid twice that way as well. A reservation leaves the history unverified for up to 14 days, so only one at
a recipient counts.

## Files

The reader is that of the scenarios. Of 62 variants of one file, 43 gave the same plan, 7 changed only the name column,
and 12 were refused with the cause. None was misread. `1.2505E+03` is refused, since that format drops digits. The
reader takes rows above the header for titles, which would silently drop recipients after a sort, so the addresses in
the file are counted too.

## One implementation for the command, the API and the bindings

The logic was in the command, and an app could not pay a list. Only the last option was built.

| Option | Why not |
| --- | --- |
| The command sends the list to a new route | The run would end with the node. Today it outlives a restart, writes its result file before the first payment, and knows every row's status at Ctrl-C. |
| A job in the node, with an id and a stored state | It would be a second record of who is paid, which a restore could set back. |
| The logic is generic over eight calls to a node | Chosen. The command makes them over HTTP as before, and the route and the bindings make them on the wallet handle. |

Inside the node's process a run has its own thread. Its checks parse every address, derive up to 1,000 legacy ids for each
recovered payment, and use files, none of which may hold up the thread that forwards frames. Runs of all three interfaces
share the lock and the lists of planned rows in the home, so a mistyped name is refused across them. An app's home has no
token file to lock, and gets `pay-all.lock`.
