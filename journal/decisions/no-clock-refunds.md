# No clock refunds a lock

## Problem

A lock holds money until somebody resolves it, and in a storm the somebody may be out of reach for
hours. Lightning's answer is an expiry per hop. The first question was whether to keep it.

## Options

**Expiring locks, as in Lightning.** It rests on a chain: a relay that learns the secret late claims its
incoming lock on chain before the expiry. Take the chain away and this sequence loses money:

1. P, R1, R2 and V hold locks on c0, c1 and c2.
2. V learns the secret and settles c2. R2 has paid.
3. R2 cannot reach R1 until c1 has expired. R1 takes its refund.

R2 is poorer and did nothing wrong. Staggering the expiries only moves the needed partition from minutes
to hours, and a ten-day storm supplies any length. Wrong clocks make it worse: a phone that boots at 1970
or a year ahead would refund or claim at will.

**The payee decides alone** (it holds the secret, as with a Lightning invoice). Then a payer that has
heard nothing at the deadline cannot say `failed`, since the payee may have settled. Every slow payment
would hang.

**The payer commits, the payee arbitrates, and only a receiver resolves a lock.** The deadline bounds only
the payer's decision, which it times on its own monotonic clock. This was chosen.

## What it costs

- Two more one-way messages between payer and payee (accept and secret). At a counter they cross one link.
- A lock can stay for as long as its receiver is away. The backstop is the ledger's claim expiry, 90 days
  after the deadline and equal on all hops. Stuck locks must therefore be prevented, not cured: see the
  admission policy in `crates/node/src/admission.rs`.

## Evidence

The rejected design is kept as `Defect::RefundOnClock`, which only debug builds have. The regression case
for the sequence above and the fault search both catch it.
