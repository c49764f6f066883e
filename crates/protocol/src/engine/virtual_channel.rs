//! Virtual channels: a path of funding locks, over which its funder pays its beneficiary by vouchers.
//! The wallet calls one a reservation. The rules are in `docs/internals/virtual-channels.md`.

mod beneficiary;
mod filed_commits;
mod funder;
mod lock_index;
mod locks;
mod path;
mod relay;
mod table;

pub(super) use beneficiary::Beneficiary;
pub(super) use filed_commits::{MAX_QUERY_COUNT, QueryCursor};
pub(super) use funder::Funder;
pub(super) use lock_index::FundingIndex;
pub(super) use locks::find_funding_queue_time;
pub use path::FundingHop;
pub(super) use table::prune_reservations;
