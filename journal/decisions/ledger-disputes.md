# How the ledger decides a close

**Problem.** A lock is enforceable on its offerer's one signed message, so at a close the two
parties usually hold different things: each has the other's signature of some state, perhaps with a
list for the next version. The ledger must turn these into one payout that an honest party can
predict from its own evidence alone. These choices were reasoned, not measured; the tests in
`crates/ledger/tests` pin each one.

| question | options | choice and reason |
| --- | --- | --- |
| Two lists on one base | the later submission wins; merge | Merge. If one list won, a party could erase its own add, which the other has already forwarded, by submitting a concurrent list. |
| End the window once both have submitted | yes; no | No. It would save up to 30 days, but a party that lost its disk submits version 0 first and learns better evidence from a later resume. [Later](consent-to-close.md): yes, if both consent. |
| Close at once | on a final *submission*; on a final *decided state* | The decided state. A final submission of a lower version must not override a higher one that is already on file. |
| Where proofs live | with the lock at its close; one global table with filing times | Global. A relay can then file before any close, and a proof that takes its money downstream also pays it upstream, with no visit in between. It costs a table that only grows. |
| Is a dispute that ends after claim expiry too late? | compare the time of the close; compare the filing time | The filing time. Otherwise an upstream peer wins by closing late. |
| Trust a state that both parties signed | yes; validate it | Validate. Two colluding parties can sign any total. They can also sign a lock whose index is not below `next_lock_index`, which a later add overwrites, so that money disappears and the audit fails. |
| The server's clock | read the system clock per request; run from the start time on the monotonic clock | Monotonic. One wrong step of the system clock would end every dispute and expire every claim, and signed time can never go back. For the same reason a start more than 7 days after the stored time needs a flag. After a correction it runs at half speed until the system clock has caught up: stopping it would freeze every dispute on a host that boots at 1970. |
| Storage | replay a log of requests; store changed records | Records. A log ties old data to old rules and repeats every signature check at each start. |
