//! Each rule against a history that breaks it, and against the nearest history that does not.

mod channels;
mod funding;
mod history;
mod hubs;
mod input;
mod lock_bound;
mod payments;
mod refills;
mod splits;
