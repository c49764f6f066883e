//! Judges a history against the five promises. It shares no logic with the protocol: it rebuilds
//! payments, locks and channels from the records alone. `docs/reference/results.md` has the lock bound.
//!
//! Time is `O(n log n)` in the number of records, plus the square of the number of locks that
//! share one hash. Memory is linear in the number of payments, locks and channel versions.

mod checker;
mod exchange;
mod funding;
mod guarantee;
mod lock;
mod payment;
mod receipt;
mod rules;
mod run;
mod states;
mod verdict;

pub use checker::{Checker, InvalidRecord, MAX_NODE_COUNT};
pub use funding::{FundingLock, Reservation, Voucher};
pub use lock::{Lock, LockEnd, Outcome};
pub use payment::{Answer, Attempt, Payment, Request};
pub use rules::lock_bound::{OverdueAttempt, list_overdue_attempts};
pub use run::{Channel, Run, View};
pub use verdict::{Finding, LockFigures, PromiseVerdict, Rule, Verdict};
