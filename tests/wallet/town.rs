//! A town of self-made wallets: joining its roster, `town check`, `town status` and the runbook.

mod check;
pub mod fixture;
mod join;
mod members;
mod page;
mod plan;
mod recovery;
mod remedies;
mod runbook;
pub mod status;
