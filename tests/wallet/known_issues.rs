//! One test for each entry of `docs/known-issues.md`. Each passes only while its bug exists.

mod closed_channels;
mod commands;
mod filings;
mod first_requests;
mod invoices;
mod ledger_clock;
mod lost_records;
mod old_ledger;
mod page;
mod parts;
mod takings;
mod town;
mod upgrades;
