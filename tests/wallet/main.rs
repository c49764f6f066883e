//! The wallet commands, the API and the wallet page, over real processes that are linked by plain
//! UDP. The tests that need Chromium or strace run with `--include-ignored`.

#![cfg(target_os = "linux")]

mod agency;
mod api;
mod books;
mod browser;
mod clocks;
mod closes;
mod commands;
mod committed_payment;
mod compatibility;
mod discovery;
mod embedding;
mod failures;
mod filings;
mod funds;
mod homes;
mod impersonation;
mod key_file;
mod known_issues;
mod ledger;
mod ledger_exit_codes;
mod ledger_fence;
mod ledger_limits;
mod ledger_proxy;
mod ledger_replay;
mod link;
mod network;
mod old_disks;
mod old_ledger;
mod operator;
mod outcomes;
mod page;
mod page_faults;
mod page_outage;
mod privacy;
mod process;
mod proposals;
mod quoted_fees;
mod quotes;
mod recovery;
mod repeats;
mod request_effects;
mod reservations;
mod rosters;
mod routes;
mod runtime;
mod secrets;
mod split;
mod storage;
mod stuck_locks;
mod tutorial;
mod upgraded_close;
mod vendor;
mod vouchers;
