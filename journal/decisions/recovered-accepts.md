# A recovered accept asks for no commit

## Problem

Two rules of the first design met badly. A payee takes no *new* lock for an invoice from before its boot,
because its disk may have forgotten that the invoice is paid. And a payee treats every *recovered* lock as
accepted, because an earlier boot may have accepted it and the payer may have committed.

A lock is recovered if it is open after the resume, and that includes a lock in the peer's pending list
which no boot of the payee ever saw:

1. Wallet 1 pays the invoice. The settled lock is dropped from the channel.
2. The payee is restored from a backup that predates the payment.
3. Wallet 2 pays the same invoice. Its lock waits in the last relay's pending list.
4. The payee resumes, finds the lock "recovered", and sends an accept. Wallet 2 commits. Paid twice.

This was found by reading, while deciding what `track_lock` should do with each kind of lock.

## Options

- Release recovered invoice locks. Safe, but a vendor's reboot between accept and secret would turn
  `committed` into `failed`, which is the one thing that `committed` should not do.
- Stay silent about them. A committed payer repeats its secret anyway, but an uncommitted one never learns
  that the lock is there, and it would stay until claim expiry.
- Send the accept with a signed `is_recovered` flag. A committed payer answers with the secret. Any other
  payer aborts. Chosen: one byte, and no extra message.

The flag is enough only if at most one payment per invoice can ever be committed. So the payee also refuses
a lock while it holds an accepted lock of another payment for that invoice. Without that, two payers could
both commit, the first be paid and forgotten, and the second's recovered lock be honoured.

The old behaviour is `Defect::CommitOnRecoveredAccept`, for the model check to catch.
