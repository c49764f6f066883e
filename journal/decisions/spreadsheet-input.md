# Reading tables that spreadsheets saved

## Problem

Planners edit scenarios in spreadsheets. Five scenario tables and three CSV traces were saved again in 438 ways, each
with one change: another delimiter, a title, another number format, a damaged cell. Each result was compared with the
clean file's. Every title row, `sep=` line, decimal comma and thousands separator was refused, and eight variants gave
a wrong scenario without a warning:

- The SocioPatterns reader split at quotes and commas alike, so `"32,520"` became two fields. It skipped the header,
  so reordered columns were misread.
- `Ana` and `ANA`, or the two Unicode forms of `é`, became two nodes.

## Options for numbers

Only `1.250` and `1,250` are valid with either decimal mark and differ in value. `10,5`, `0,125` and `1.234,5` have
one reading.

| Option | Result |
| --- | --- |
| Refuse every comma (before) | Safe, but refuses the normal export of most European locales |
| A semicolon delimiter implies a decimal comma | Not built: programs write `5.125` with semicolons too, and it would become 5125 |
| An option for the decimal mark | Not built: each of the commands that load a scenario would need it, for a fact that the file shows |
| Read each number by its only valid reading, and let those decide the two ambiguous forms | Chosen. With no such number, or conflicting ones, `1,250` is an error that gives both values, and so is `1.250` between semicolons |

A column of integers also rules out a reading with a fraction. Finding the decimal mark takes a second pass, which a
comma-separated file without quotes skips: `describe` of `port-halder` took 1.3 s before and 1.1 s after, within the
noise.

## Titles

The header is the row, among the first 100 and under any of the three delimiters, that names the most required
columns. Skipping everything above it would silently drop data when a sort has moved the header down, so a row with two
numbers above the header is an error.

## Result

| Variants | Before | After |
| --- | --- | --- |
| Same result as the clean file | 227 | 285 |
| Wrong result without a warning | 8 | 1 |

The remaining one is the id `Ana.` beside `Ana`, which is [now refused](../bugs/ambiguous-trace-ids.md). The other variants change the content
on purpose or are refused with their line and value: missing columns, `NaN`, units in cells, rows of totals. Text is
decoded as UTF-8 only, and an error says so.

## Real traces

Real traces broke four assumptions that the clean samples shared.

| case | before | options | choice |
| --- | --- | --- | --- |
| a header with unknown names | read as a title, and columns by position: 43,452 nodes instead of 86 | more aliases only; refuse every unknown header | aliases, and positions only if the header leaves no choice. A `t` that counts the rows is refused too |
| a few odd rows | the first one aborted | skip all; a flag | skip up to a tenth and say so. Beyond that the format is probably wrong. A number with two readings is never skipped, since it would drop only the large values |
| contacts of no length | dropped silently | a default length; infer it | infer the scan interval only if all lengths are its multiples; otherwise count them and name `--step-s` |
| vehicles outside their records | parked, and in contact with each other | always drop; a flag | drop if records come at a fixed step. BonnMotion's ns-2 files leave a pausing node without records, so "always" would lose real contacts |

The four public traces give the same figures as before.

## A unit in an unknown word

No list of words is complete: "Kwoty w groszach" and "Wypłaty w grudniu" are equal to the reader, and only the first changes the amounts. Refusing every title and further column would refuse most real lists.
So `pay-all` warns of the text that it has not read, with the sum, and `--total` checks that sum against the user's budget. Without that option, such a list is still paid as written.
