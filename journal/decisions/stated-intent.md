# The operator states what the product used to guess

## Problem

Two commands guessed intent from their input, and each guess had expected-to-fail tests.

- `ledger setup` looked for rows of totals by labels and sums, in 167 lines. It funded [unlabeled subtotals](../bugs/setup-rows-of-totals.md),
  and refused a real 10, 20, 40, 70. A stricter rule had refused 8 to 21 of 30 ordinary rosters.
- `pay-all` looked for equal payments in 24 hours and for names one typo apart. [Any other mistyped name](../bugs/mistyped-batch-name.md) paid twice.

In both, two users with equal input need opposite answers, so no rule on that input can be right. The input has to grow.

## Decision

`ledger setup --total` is a control total. The error for a missing total does not print the sum, since the operator would copy it.
A dry run and a roster without money need none. `--wallet` and the check for rows of notes went with the heuristics: a note gets a home, but no money.

`pay-all --after` names the predecessor. A mistyped rerun keeps the old `--after`, and is refused because a newer batch exists.

## Options for "the newest batch"

These were reasoned on histories of two batches, and the unit tests of `batch/repeats.rs` hold the deciding ones.

| Rule | Fails when |
| --- | --- |
| The batch of the newest equal payment | A late retry of week 1 follows week 2. A mistyped rerun of week 2, `--after "Week 1"`, then passes |
| The batch that started last | The same history, and a mistyped rerun of that retry |
| Each row's own newest batch | Safe, but one failed row in week 2 makes week 3 name two batches, which breaks scripts |
| **Each row's newest equal payment is of a named batch, or precedes that batch's start** | Only interleaved batches need two names |

The check applies to every run, not only to a new batch: a mistyped name can be that of an old batch with other recipients.
`--force` does not override it, because a wallet that has lost history passes `--force` in every run.
A single equal payment counts like a batch, and is named by its id. Dropping that case would have paid a row that was settled by hand, which the 24 hours used to catch.
A tester later showed that [every equal payment must count](../bugs/batch-repeats-that-the-check-missed.md), not only the newest.

## Cost

Scripts for `ledger setup`, and for regular payouts of equal amounts, need one more option. An operator who takes `--total` from the file's own sum gains nothing.
