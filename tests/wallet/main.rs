//! The wallet commands, the API and the wallet page, over real processes that are linked by plain
//! UDP. The tests that need Chromium or strace run with `--include-ignored`.

#![cfg(target_os = "linux")]

mod api;
mod cli;
mod known_issues;
mod ledger;
mod links;
mod page;
mod payments;
mod recovery;
mod support;
mod town;
mod upgrade;
