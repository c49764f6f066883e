//! The wallet commands.

pub mod agency;
pub mod batch_order;
pub mod books;
pub mod command_input;
pub mod commands;
pub mod failed_payments;
pub mod failures;
pub mod fee_verdicts;
pub mod funds;
mod omitted_warnings;
pub mod outcomes;
pub mod own_address;
pub mod owned;
pub mod quoted_fees;
pub mod quotes;
pub mod repeats;
pub mod request_effects;
pub mod short_sweep;
pub mod takings;
pub mod tutorial;
pub mod vendor;
pub mod warnings;
